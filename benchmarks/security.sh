#!/bin/bash
# Measures what TLS and tokens cost: it runs the same workloads on the same cluster (5 metadata nodes,
# 12 volume servers, on loopback) without and with credentials. Needs Linux, jq and bin/smalti.
#
# usage: benchmarks/security.sh [DURATION] [plain|secure]...
set -euo pipefail
smalti=$PWD/bin/smalti duration=${1:-10s} modes=${*:2}
directory=$(mktemp -d) pids=()

stop_cluster() {
	[ ${#pids[@]} = 0 ] || kill -KILL "${pids[@]}"
	wait 2>/dev/null
	pids=()
	rm -rf "$directory"
}
trap stop_cluster EXIT

start_cluster() {
	"$smalti" init --setup-dir "$directory/setup" --data-root data \
		--metadata "$(seq -s, -f 127.3.0.%g 5)" --volume "$(seq -s, -f 127.3.1.%g 12)" >/dev/null
	[ "$1" = secure ] || sed -i '/-file = /d' "$directory"/setup/*.toml "$directory"/setup/hosts/*/*.toml
	for file in "$directory"/setup/hosts/*/*.toml; do
		role=$(basename "$file" .toml)
		[ "$role" = volume ] || "$smalti" bootstrap --config "$file"
		"$smalti" "$role" --config "$file" --threads 4 2>/dev/null &
		pids+=($!)
	done
	until "$smalti" status --check 2>/dev/null | grep -c '127.3.1.*ready' | grep -qx 12; do sleep 0.2; done
}

count_ticks() { for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }

# measure prints the rate, and the servers' CPU time per operation, which includes the preload.
measure() {
	local name=$1 before report
	shift
	before=$(count_ticks)
	report=$("$smalti" bench --json --warmup 0s --duration "$duration" "$@")
	jq -r --arg name "$name" --argjson ticks $(($(count_ticks) - before)) \
		'.results[0] | "\($name): \(.perSecond | round)/s, \($ticks * 10000 / .succeeded | round) us"' <<<"$report"
}

export SMALTI_CONFIG=$directory/setup/api.toml
for mode in ${modes:-plain secure}; do
	start_cluster "$mode"
	measure "$mode upload 4KiB" --concurrency 1024
	measure "$mode read 4KiB" --mix read --concurrency 512
	measure "$mode upload 4KiB, HTTP" --protocol http --concurrency 1024
	measure "$mode upload 1MiB" --sizes 1MiB --concurrency 48
	stop_cluster
done
