#!/bin/bash
# Checks each model exhaustively, then checks that each variant without one rule violates an
# assertion. Needs spin and a C compiler.
set -euo pipefail

spec_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# check_model EXPECTED MODEL [MACRO...] fails unless the outcome is EXPECTED: "holds" or "violated".
check_model() {
	local expected=$1 model=$2 outcome=incomplete
	shift 2
	cp "$spec_directory/$model" .
	spin "${@/#/-D}" -a "$model"
	cc -O2 -w -DSAFETY -DNOREDUCE -DCOLLAPSE -DMEMLIM=8192 -o pan pan.c
	./pan -n -w26 >report
	if grep -q 'assertion violated' report && ! grep -q 'invalid array index' report; then
		outcome=violated
	elif grep -q 'errors: 0' report && ! grep -qE 'not completed|depth too small' report; then
		outcome=holds
	fi
	printf '%-9s %9d states  %s\n' "$outcome" "$(awk '/states, stored/ { print $1 + 0 }' report)" "$model $*"
	if [[ $outcome != "$expected" ]]; then
		cat report
		echo "expected: $expected" >&2
		return 1
	fi
}

check_model holds lane.pml
check_model holds lane.pml DISK_LOSS SLOTS=1
check_model holds lane.pml PROXY DISK_LOSS SLOTS=1
check_model holds window.pml

for bug in IGNORE_PROMISE IGNORE_ACCEPTED PREFER_BATCH IGNORE_PREFIX COMMIT_WITHOUT_BALLOT; do
	check_model violated lane.pml "BUG_$bug"
done
for bug in VOTE_AFTER_DISK_LOSS FORGET_PROMISES COUNT_SUPERSEDED_VOTE REPLY_WITHOUT_INCARNATION; do
	check_model violated lane.pml DISK_LOSS SLOTS=1 "BUG_$bug"
done
for bug in PROXY_WITHOUT_CONSENT PROXY_WITHOUT_MAJORITY PROXY_WITH_LEADER_BALLOT PROXY_IN_RECOVERED_SLOT; do
	check_model violated lane.pml PROXY SLOTS=1 "BUG_$bug"
done
check_model violated lane.pml PROXY DISK_LOSS SLOTS=1 BUG_COUNT_SUPERSEDED_SKIP_VOTE
for bug in NO_WINDOW WINDOW_FROM_APPLIED_INDEX EARLY_FINALITY COMMIT_READS_STATE; do
	check_model violated window.pml "BUG_$bug"
done
