#!/bin/bash
# The runs behind journal/runs/0.4-benchmarks.md. Each call makes one round, in which the builds take turns.
#
#   release_figures.sh large SEED WORKLOADS    399 servers on disk
#   release_figures.sh small SEED WORKLOADS    12 servers on disk, with a quarter of the catalogue
#   release_figures.sh real SEED FILES         real traces on 120 servers; the seed only names the round
#
# HUDDLE_0_1 and HUDDLE_0_3 are the programs of those releases. Runs are appended to results.jsonl. Further words go to compare.py.
set -eu
scripts=$(dirname "$0")

compare() {
    "$scripts/compare.py" --rows defaults --as-shipped --rounds 1 --clients 64 --seed "$1" --workloads "$2" \
        --earlier "0.1 $HUDDLE_0_1" --earlier "0.3 $HUDDLE_0_3" --earlier "0.3-ample $HUDDLE_0_3 --move-budget 3000000" \
        --earlier "0.1-ample $HUDDLE_0_1 --move-budget 3000000 --gateways 16" --systems huddle,hash,0.3,0.1 "${@:3}"
}

case $1 in
large)
    # The earlier default budgets are too small for this size, so those builds also run with about 0.4's.
    # A gateway of 0.1 has one thread, so it then gets as many gateways as the others have threads.
    compare "$2" "$3" --servers 399 --hours 2 --seconds 5 --systems huddle,hash,0.3,0.3-ample,0.1,0.1-ample "${@:4}"
    ;;
small)
    compare "$2" "$3" --servers 12 --scale 0.25 --hours 4 --fresh-warmup 6 --seconds 4 "${@:4}"
    ;;
real)
    compare "$2" "$3" --servers 120 --fresh-warmup 6 --seconds 4 "${@:4}"
    ;;
*)
    echo "no such part: $1" >&2
    exit 2
    ;;
esac
