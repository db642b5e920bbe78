#!/bin/bash
# Writes the volumes in this directory with SeaweedFS 4.18, and records its answers in answers.tsv.
#
# Needs weed, curl and gzip. Usage: unshare --map-root-user --net ./generate.sh
set -euo pipefail
cd "$(dirname "$0")"
ip link set lo up
scratch=$(mktemp -d)
trap 'kill -KILL $(jobs -p); rm -rf "$scratch"' EXIT
mkdir "$scratch"/{master,a,b}
master=127.0.0.1:9333 a=127.0.0.1:8080 b=127.0.0.1:8081

send() { curl --silent --show-error --fail --noproxy '*' --output /dev/null "$@"; }
run_shell() { printf 'lock\n%s\nunlock\n' "$1" | weed shell -master $master &>>"$scratch/shell.log"; }

# make_noise SIZE SEED prints bytes that do not compress.
make_noise() { for ((index = 0; index * 32 < $1; index++)); do echo "$2 $index" | sha256sum | xxd -r -p; done | head -c "$1"; }
make_text() { for index in $(seq "$1"); do echo "line $index of a text that compresses well"; done; }

# upload ID FORM_OPTIONS [CURL_ARGUMENT...] sends standard input in a form.
upload() { send --form "file=@-;$2" "${@:3}" "$a/$1" && echo "${1%%\?*}" >>"$scratch/ids"; }
delete() { send -X DELETE "$a/$1"; }

# SeaweedFS 4.18 creates only version 3, but it appends in version 2 to a volume with that superblock.
printf '\x02\0\0\0\0\0\0\0' >"$scratch/a/1.dat" && touch "$scratch/a/1.idx"

weed master -ip 127.0.0.1 -mdir "$scratch/master" -peers none -telemetry=false &>"$scratch/master.log" &
for server in a b; do
	weed volume -ip 127.0.0.1 -port "${!server##*:}" -dir "$scratch/$server" -master $master -max 20 &>"$scratch/$server.log" &
done
until [ "$(curl -s --noproxy '*' $master/dir/status | grep -o PublicUrl | wc -l)" = 2 ]; do sleep 1; done
for parameters in replication=001 'replication=001&collection=my_pics' replication=001 'replication=001&ttl=3y' replication=001 'replication=001&collection=cold'; do
	send "$master/vol/grow?count=1&$parameters"
done

# Volume 1 has version 2, volume 2 version 3, and both have every kind of file.
for volume in 1 2; do
	make_noise 3000 photo | upload $volume,01aaaaaaa1?ts=1600000000 'filename=photo.jpg;type=image/jpeg'
	make_text 200 | upload $volume,02aaaaaaa2 'filename=notes.txt;type=text/plain'
	make_text 300 | gzip -n | upload $volume,03aaaaaaa3 'filename=sent-compressed.json;headers="Content-Encoding: gzip"'
	make_text 50 | gzip -n | upload $volume,04aaaaaaa4 'filename=archive.gz;type=application/gzip'
	echo flagged but plain | upload $volume,05aaaaaaa5 'filename=plain.bin;headers="Content-Encoding: gzip"'
	upload $volume,06aaaaaaa6 filename=empty </dev/null
	echo first | upload $volume,07aaaaaaa7 filename=first.txt
	echo second | upload $volume,07aaaaaaa7 filename=second.txt
	echo deleted | upload $volume,08aaaaaaa8 filename=deleted.txt
	delete $volume,08aaaaaaa8
	echo before | upload $volume,09aaaaaaa9 filename=before.txt
	delete $volume,09aaaaaaa9
	echo rewritten | upload $volume,09aaaaaaa9 filename=rewritten.txt
	make_noise 100 snowflake | upload $volume,1234567890abcdef0000000a 'filename=été 写真.webp;type=image/webp'
	make_noise 64 raw | send -T - "$a/$volume,0baaaaaaab" && echo $volume,0baaaaaaab >>"$scratch/ids"
done

# Volume 3 has manifests, whose chunks are also in volumes 2 and 4.
make_noise 2000 chunk1 | upload 3,10bbbbbbb0 filename=chunk1
make_text 100 | upload 2,11bbbbbbb1 'filename=chunk2;type=text/plain'
make_noise 500 chunk3 | upload 4,12bbbbbbb2 filename=chunk3
chunks='[{"fid":"4,12bbbbbbb2","offset":5892,"size":500},{"fid":"3,10bbbbbbb0","size":2000},{"fid":"2,10bbbbbbb1_1","offset":2000,"size":3892}]'
echo "{\"name\":\"video.mp4\",\"mime\":\"video/mp4\",\"size\":6392,\"chunks\":$chunks}" | upload 3,13bbbbbbb3?cm=true 'filename=video.mp4;type=application/json'
echo "{\"size\":1,\"chunks\":$chunks}" | gzip -n | upload 3,14bbbbbbb4?cm=true 'filename=compressed.mov;headers="Content-Encoding: gzip"'

# Volume 4 is vacuumed, and has later uploads and deletes.
for key in 25 24 23 22 21; do make_noise 300 $key | upload 4,${key}cccccccc "filename=$key.png;type=image/png"; done
delete 4,22cccccccc
delete 4,24cccccccc
mkdir "$scratch/before-vacuum" && cp "$scratch"/a/4.* "$scratch/before-vacuum"
run_shell "volume.vacuum -garbageThreshold 0.01 -volumeId 4"
make_noise 300 26 | upload 4,26cccccccc filename=26.png
delete 4,21cccccccc

# Volumes 5 to 7 have what Smalti cannot keep.
echo expires | upload 5,30dddddddd?ttl=3y filename=expires.txt
echo kept | upload 6,31dddddddd filename=kept.txt
echo expires | upload 6,32dddddddd?ttl=3y filename=expires.txt
echo owned | upload 6,33dddddddd filename=owned.txt --header 'Seaweed-Owner: alice'
echo encoded | upload 7,34dddddddd filename=encoded.txt

for id in $(grep '^[1-4],' "$scratch/ids" | sort -u); do
	: >"$scratch/body"
	curl --silent --noproxy '*' --output "$scratch/body" "$a/$id" \
		--write-out "$id\t%{http_code}\t%header{content-type}\t%header{content-disposition}\t%header{last-modified}\t"
	sha256sum <"$scratch/body" | cut -c -64
done >answers.tsv

run_shell "ec.encode -force -volumeId 7 -collection cold"
rm -rf a b before-vacuum refused && mkdir a b refused
for server in a b; do cp "$scratch/$server"/*[1-4].{dat,idx,vif} $server; done
cp -r "$scratch/before-vacuum" .
cp "$scratch"/a/[56].{dat,idx,vif} refused
# The shards have 1 MiB each, and only their names matter.
for path in "$scratch"/[ab]/cold_7.{ec00,ecx,vif}; do [ ! -f "$path" ] || head -c 1024 "$path" >"refused/${path##*/}"; done
chmod 644 {a,b,before-vacuum,refused}/*
