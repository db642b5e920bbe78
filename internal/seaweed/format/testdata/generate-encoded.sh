#!/bin/bash
# Writes encoded.tar.gz with SeaweedFS 4.18: volume 1 before its encoding, its shards on three servers, and the answers for its ids.
#
# Needs weed, curl and tar. Usage: unshare --map-root-user --net ./generate-encoded.sh
set -euo pipefail
cd "$(dirname "$0")"
ip link set lo up
scratch=$(mktemp -d)
trap 'kill -KILL $(jobs -p); rm -rf "$scratch"' EXIT
mkdir "$scratch"/{master,a,b,c,before-encoding}
master=127.0.0.1:9333 a=127.0.0.1:8080 b=127.0.0.1:8081 c=127.0.0.1:8082

send() { curl --silent --show-error --fail --location --noproxy '*' --output /dev/null "$@"; }
start_server() { weed volume -ip 127.0.0.1 -port "${!1##*:}" -dir "$scratch/$1" -master $master -max 20 &>"$scratch/$1.log" & }
wait_for_servers() { until [ "$(curl -s --noproxy '*' $master/dir/status | grep -o PublicUrl | wc -l)" = "$1" ]; do sleep 1; done; }

# upload KEY SIZE TEXT repeats the text, so that the archive stays small. SeaweedFS does not compress that type.
upload() {
	head -c "$2" <(yes "$3") | send --form "file=@-;filename=$1.jpg;type=image/jpeg" "$a/1,$1eeeeeeee"
	echo "1,$1eeeeeeee" >>"$scratch/ids"
}
delete() { send -X DELETE "$a/1,$1eeeeeeee"; }

weed master -ip 127.0.0.1 -mdir "$scratch/master" -peers none -telemetry=false &>"$scratch/master.log" &
start_server a
wait_for_servers 1
send "$master/vol/grow?count=1&collection=cold"
start_server b
start_server c
wait_for_servers 3

# The files fill every data shard, and continue in a second row of blocks.
upload 09 300 small
upload 01 2500000 photo-1
upload 02 1000 replaced
upload 03 900000 deleted
upload 04 0 empty
upload 05 7000000 video-5
upload 02 700000 photo-2
upload 06 1200000 photo-6
upload 07 5000 thumb-7
upload 08 400 thumb-8
cp "$scratch"/a/cold_1.* "$scratch/before-encoding"
delete 03
printf 'lock\nec.encode -force -volumeId 1 -collection cold\nunlock\n' | weed shell -master $master &>"$scratch/shell.log"
sleep 6 # The servers report their shards.
delete 01
delete 08

for id in $(sort -u "$scratch/ids"); do
	: >"$scratch/body"
	curl --silent --location --noproxy '*' --output "$scratch/body" "$a/$id" --write-out "$id\t%{http_code}\t"
	sha256sum <"$scratch/body" | cut -c -64
done >"$scratch/answers.tsv"
(cd "$scratch" && tar --create answers.tsv {a,b,c,before-encoding}/cold_1.*) | gzip -9 >encoded.tar.gz
