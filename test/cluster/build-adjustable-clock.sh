#!/bin/sh
# Builds ./cmd/smalti with a wall clock that a test can step for one process.
# The only difference from a normal build is one line of time.Now.
# Usage, from the repository root: test/cluster/build-adjustable-clock.sh OUTPUT
set -eu

package=$(go env GOROOT)/src/time
overlay=$(mktemp -d)
trap 'rm -r "$overlay"' EXIT

sed '/^func Now() Time {$/,/^}$/s/runtimeNow()$/&; sec += *clockOffset/' "$package/time.go" >"$overlay/time.go"
grep -q clockOffset "$overlay/time.go" || { echo "time.Now in $package/time.go has changed" >&2; exit 1; }
cat >"$overlay/overlay.json" <<JSON
{"Replace": {
	"$package/time.go": "$overlay/time.go",
	"$package/clock_offset.go": "$PWD/test/cluster/testdata/clock_offset.go"
}}
JSON
go build -overlay "$overlay/overlay.json" -o "$1" ./cmd/smalti
