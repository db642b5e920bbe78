#!/bin/sh
# Usage: generate.sh COMMIT OUTPUT.tar.gz
#
# Stores the directory of a small cluster of the release at COMMIT, as a crash leaves it. Its file
# "files.tsv" has the id, the size and the state of each file. The content repeats the size and a newline.
set -eu
work=$(mktemp -d)
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$work"
# Lower limits give a snapshot and a truncated log from little data. They change no format.
sed -i 's/Bytes, 4<<20)/Bytes, 32<<10)/' "$work/internal/log/replog/config.go"
go build -C "$work" -o smalti ./cmd/smalti
PATH=$work:$PATH
cluster=$work/cluster

smalti dev --dir "$cluster" --metadata-nodes 3 --volume-servers 3 --volume-size 16MiB --disk-size 1GiB &
until [ -e "$cluster/cluster.json" ]; do sleep 1; done

save_files() {
	for size in "$@"; do
		id=$(yes "$size" | head -c "$size" | smalti put -)
		state=saved
		if [ $((size % 3)) = 1 ]; then
			smalti rm "$id" >/dev/null
			state=deleted
		fi
		printf '%s\t%s\t%s\n' "$id" "$size" "$state" >>"$cluster/files.tsv"
	done
}

save_files 0 $(seq 1 100 6000) 262144 262145 300001 1048577 2500002 3000001
for volume in $(cut -d, -f1 "$cluster/files.tsv" | sort -u); do smalti admin seal "$volume" --immediate; done
sleep 5
smalti admin compact --min-garbage 0.001
save_files $(seq 7 100 4000) 400001 500002 1400000

# shellcheck disable=SC2046
kill -KILL $! $(sed -n 's/.*"pid": \([0-9]*\).*/\1/p' "$cluster/cluster.json")
tar -C "$cluster" --exclude cluster.json --exclude logs --owner 0 --group 0 -c . | gzip -9 >"$2"
rm -r "$work"
