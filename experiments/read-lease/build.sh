#!/bin/sh
# Builds bin/smalti-read-lease from a temporary copy of release 0.1.0 with the experiment applied, and runs its tests.
set -eu
cd "$(dirname "$0")/../.."
root=$PWD
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git archive a0913eb | tar -x -C "$copy"
cd "$copy"
cp -R "$root/experiments/read-lease/_source/." .
git apply "$root/experiments/read-lease/hooks.patch"
make generate
go build -o "$root/bin/smalti-read-lease" ./cmd/smalti
packages='./internal/replica ./internal/volumeserver ./internal/metaserver/changefeed ./test/acceptance'
# shellcheck disable=SC2086
go tool -modfile=tools/lint.mod golangci-lint run $packages
# shellcheck disable=SC2086
go test -run 'ReadLease|PendingVolume' $packages
