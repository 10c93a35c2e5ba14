#!/bin/bash
# One round of the runs behind journal/runs/0.6-writes.md.
#
#   write_figures.sh SYSTEM...
#
# Each system is a build of Huddle, or the word `redis`.
set -eu
scripts=$(dirname "$0")

for items in 50000 500000; do
    "$scripts/full_cell.py" --items $items --seconds 4 --steps steady writers bulk rebuild -- "$@"
done
for system in "$@"; do
    if [ "$system" != redis ]; then
        "$scripts/writes.py" rates --program "$system"
        "$scripts/backup_speed.py" "$system" --items 500000
    fi
done
