#!/bin/bash
# Times "smalti put", "get" and "rm" on a directory of photos, against "smalti dev" with 12 volume servers.
# Each photo is the start of docs/photo.jpg with its own number appended. Needs bin/smalti and perl.
#
# usage: benchmarks/directory.sh [COUNT [BYTES [PORT]]]
set -euo pipefail
count=${1:-100000} size=${2:-50000} port=${3:-9333}
directory=$(mktemp -d)
bin/smalti dev --dir "$directory/cluster" --volume-servers 12 --base-port "$port" >/dev/null &
cluster=$!
trap 'kill $cluster; wait; rm -rf "$directory"' EXIT

perl -e '($root, $count, $size) = @ARGV; read STDIN, $photo, $size; mkdir $root;
	for (1 .. $count) { mkdir $album = "$root/" . int $_ / 1000; open FILE, ">$album/$_.jpg" or die; print FILE $photo, $_ }' \
	"$directory/photos" "$count" "$size" <docs/photo.jpg
sync --file-system "$directory"
until [ -f "$directory/cluster/cluster.json" ]; do kill -0 $cluster && sleep 0.1; done

export SMALTI_METADATA=127.0.0.1:$port
TIMEFORMAT='put: %R s, %U s user, %S s system'
time bin/smalti put "$directory/photos" >"$directory/ids.tsv"
[ "$(cut -f1 "$directory/ids.tsv" | sort -u | wc -l)" = "$count" ]
TIMEFORMAT='get: %R s, %U s user, %S s system'
time bin/smalti get - -o "$directory/restored" <"$directory/ids.tsv"
diff -rq "$directory/photos" "$directory/restored/$directory/photos"
TIMEFORMAT='rm: %R s, %U s user, %S s system'
time bin/smalti rm - <"$directory/ids.tsv"
