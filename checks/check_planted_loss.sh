#!/usr/bin/env bash
# Shows that a lost write fails CI: runs one known bug's case through the queue, with a bug planted in the debug
# build that lets an old disk vote at once. Usage: checks/check_planted_loss.sh XTASK
set -euo pipefail
cd "$(dirname "$0")/.."

case=known-bugs/1-old_disk_beside_a_server_that_is_behind
export CARGO_MANIFEST_DIR=xtask HUDDLE_PLANTED_BUG=VoteFromOldDisk
status=0
output=$("$1" ci "$case" --program target/debug/huddle --logs target/ci/planted-loss 2>&1) || status=$?
echo "$output"

[[ $output != *"NOT RUN"* ]] || exit 77
((status != 0)) || { echo "CI passed with a planted lost write" && exit 1; }
[[ $output == *"FAILED  $case"*"THE BUG SHOWS"*"was confirmed, and GET gave"* ]] ||
    { echo "CI failed, but not for the lost write" && exit 1; }
echo "CI failed for the planted lost write, as it must"
