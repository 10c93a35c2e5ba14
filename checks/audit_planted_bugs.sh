#!/usr/bin/env bash
# Runs `huddle audit` once with each planted bug, under the faults that expose it, and prints the
# promises that it found broken. Timing varies, so a bug that needs a rare race can slip through.
#
#     checks/audit_planted_bugs.sh [BUG...]
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A options=(
    [AcknowledgeBeforeSync]="--seconds 60 --faults kill-all,kill-cell"
    [ReadOnExpiredLease]="--seconds 30 --faults strand,pause"
    [ReleaseChangedItem]="--seconds 15 --faults slow"
    [DropStagedOnTimeout]="--seconds 40 --faults kill-cell,two-down,slow"
    [VoteFromOldDisk]="--seconds 30 --faults forget"
    [ReusePermitEarly]="--seconds 50 --faults slow --move-budget 100"
    [OmitKey]="--seconds 5 --faults two-down"
    [UncountedRedirect]="--seconds 12 --faults stale-hints"
    [ReadPastPendingWrite]="--seconds 20 --faults slow"
    [IgnoreLeaseHolders]="--seconds 20 --faults slow,strand"
    [SkipRevocation]="--seconds 30 --faults cut-feeds,cut-gateway"
    [StageBeyondCapacity]="--seconds 40 --faults slow --capacity 200000"
    [ScanSkipsPointers]="--seconds 10 --faults slow"
    [RepeatUnknownWrite]="--seconds 40 --faults kill,kill-cell"
)

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
# Bugs can be planted only in a debug build.
cargo build --quiet -p huddle
cp "${CARGO_TARGET_DIR:-target}/debug/huddle" "$scratch"

(($#)) || set -- "${!options[@]}"
missed=0
for bug in "$@"; do
    read -ra words <<<"${options[$bug]}"
    report=$(HUDDLE_PLANTED_BUG=$bug TMPDIR=$scratch "$scratch/huddle" audit \
        --seed 1 --servers 9 --clients 12 "${words[@]}" 2>/dev/null) || true
    printf '%s\n' "$bug"
    grep '^broken' <<<"$report" | cut -c1-57 | sed 's/^/    /' || { echo "    MISSED"; missed=1; }
done
exit $missed
