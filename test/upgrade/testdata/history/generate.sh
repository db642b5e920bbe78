#!/bin/bash
# Usage: generate.sh OUTPUT.tar.gz
#
# Stores a crashed cluster whose history has an import, recorded deletes, a move, and a rebuild with a declared loss.
# Volume 4 has a recorded delete, and is not imported. "files.tsv" is as in ../generate.sh, and "lost-disk" is the disk
# that was declared lost. PATH must have the release's smalti, SeaweedFS 4.18, curl and jq. Ports 29000 to 29499 must be free.
set -euo pipefail
volumes=$(git rev-parse --show-toplevel)/internal/seaweed/format/testdata/a
work=$(mktemp -d)
cluster=$work/cluster
export SMALTI_METADATA=127.0.0.1:29333
trap 'kill -KILL $(jobs -p) 2>/dev/null; rm -rf "$work"' EXIT

retry_until_success() { until "$@"; do sleep 1; done; }

save_files() {
	for size in "$@"; do
		id=$(head -c "$size" <(yes "$size") | smalti put -)
		state=saved
		if ((size % 3 == 1)); then
			smalti rm "$id" >/dev/null
			state=deleted
		fi
		printf '%s\t%s\t%s\n' "$id" "$size" "$state" >>"$cluster/files.tsv"
	done
}

cp -r "$volumes" "$work/seaweedfs"
weed master -ip 127.0.0.1 -port 29000 -port.grpc 29001 -mdir "$work" -peers none -telemetry=false &>"$work/master.log" &
weed volume -ip 127.0.0.1 -port 29002 -port.grpc 29003 -dir "$work/seaweedfs" -master 127.0.0.1:29000.29001 &>"$work/volume.log" &
smalti dev --dir "$cluster" --base-port 29333 --gateways 0 --metadata-nodes 3 --volume-servers 5 --volume-size 16MiB --disk-size 256MiB --first-volume-id 10 &
supervisor=$!
retry_until_success test -e "$cluster/cluster.json"
retry_until_success curl --silent --fail --noproxy '*' '127.0.0.1:29000/dir/lookup?volumeId=4'
cp "$cluster/cluster.json" "$work"

save_files $(seq 1 100 3000)
retry_until_success smalti admin forward 127.0.0.1:29000
sleep 2
smalti rm 2,07aaaaaaa7 4,23cccccccc
# The directory that is imported still has both files. The status 6 reports files that are refused.
smalti import --switch --volumes 1-3 --drop ttl,headers "$volumes" || (($? == 6))
smalti rm 1,02aaaaaaa2
smalti admin forward --stop --force

moved=$(grep -m 1 saved "$cluster/files.tsv" | cut -d, -f1)
smalti admin seal "$moved" --immediate
smalti admin move "$moved" "$(curl --silent --noproxy '*' "$SMALTI_METADATA/dir/lookup?volumeId=$moved" | jq -r '.locations[0].url')"
is_settled() { smalti status --check >/dev/null && smalti status --json | jq -e '.moves | length == 0' >/dev/null; }
retry_until_success is_settled

kill "$supervisor" && wait "$supervisor"
rm -r "$cluster"/metadata-?
mv "$cluster/volume-4" "$cluster/lost-disk"
pids=()
while read -r command; do
	eval "exec $command" &>>"$work/nodes.log" &
	pids+=($!)
done < <(jq -r '.nodes[:-1][].command | @sh' "$work/cluster.json")
sleep 5
retry_until_success smalti admin recover --yes
retry_until_success smalti admin recover --declare-loss
smalti admin drain 127.0.0.1:29404
smalti admin remove-server 127.0.0.1:29404
smalti admin resume compaction
retry_until_success is_settled
save_files $(seq 7 100 2000)

kill -KILL "${pids[@]}"
jq '.volume_servers = 4' "$cluster/layout.json" >"$work/layout.json" && mv "$work/layout.json" "$cluster"
tar -C "$cluster" --exclude logs --owner 0 --group 0 -c . | gzip -9 >"$1"
