#!/bin/bash
# The runs behind docs/runs/0.4-benchmarks.md. Each call makes one round, in which the builds take turns.
#
#   release_figures.sh large SEED WORKLOADS    399 servers on disk
#   release_figures.sh small SEED WORKLOADS    12 servers on disk, with a quarter of the catalogue
#   release_figures.sh real SEED FILES         real traces on 120 servers; the seed only names the round
#   release_figures.sh gateway                 one gateway's peak, with 1, 4 and 8 threads
#
# HUDDLE_0_1 and HUDDLE_0_3 are the programs of those releases. The first three parts append to results.jsonl.
set -eu
scripts=$(dirname "$0")
program=$scripts/../target/release/huddle

compare() {
    "$scripts/compare.py" --rows defaults --as-shipped --rounds 1 --clients 64 --seed "$1" --workloads "$2" \
        --earlier "0.1 $HUDDLE_0_1" --earlier "0.3 $HUDDLE_0_3" --earlier "0.3-ample $HUDDLE_0_3 --move-budget 3000000" \
        --systems huddle,hash,0.3,0.1 "${@:3}"
}

case $1 in
large)
    # 0.3's default budget is too small for this size, so it also runs with about 0.4's.
    compare "$2" "$3" --servers 399 --hours 2 --seconds 5 --systems huddle,hash,0.3,0.3-ample,0.1
    ;;
small)
    compare "$2" "$3" --servers 12 --scale 0.25 --hours 4 --fresh-warmup 6 --seconds 4
    ;;
real)
    compare "$2" "$3" --servers 120 --fresh-warmup 6 --seconds 4
    ;;
gateway)
    for build in "$program" "$HUDDLE_0_3" "$HUDDLE_0_1"; do
        echo "$build"
        for cases in "tallow:1 steady:1 tallow:4" tallow:8; do
            # shellcheck disable=SC2086
            TMPDIR=/dev/shm "$scripts/gateway_peak.py" --program "$build" --bench "$program" --warmup 6 --seconds 5 $cases
        done
    done
    ;;
*)
    echo "no such part: $1" >&2
    exit 2
    ;;
esac
