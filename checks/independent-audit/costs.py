#!/usr/bin/env python3
"""Shows what each fault cost clients in time and errors. It only means much on an idle machine."""

import argparse
import bisect
import json
from collections import Counter

from check import READS, WRITES
from record import lines_of


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", help="the record's folder")
    parser.add_argument("faults", type=open, help='lines of {"fault": NAME, "start": MONOTONIC_TIME}')
    options = parser.parse_args()
    faults = [{"fault": "(before)", "start": 0}, *map(json.loads, options.faults)]
    starts = [fault["start"] for fault in faults]
    slowest, outcomes = [Counter() for _ in faults], [Counter() for _ in faults]
    for line in lines_of(options.record):
        verb = line["command"][0]
        if verb in READS + WRITES:
            at, kind = bisect.bisect(starts, line["end"]) - 1, "read" if verb in READS else "write"
            slowest[at][kind] = max(slowest[at][kind], line["end"] - line["start"])
            word = "broken" if "broken" in line else line.get("error", "ok").split()[0]
            outcomes[at]["ok" if word in ("ok", "MISSING") else f"{kind} {word}"] += 1
    for fault, times, counts in zip(faults, slowest, outcomes):
        print(f"{fault['fault']:36} slowest read {times['read']:.2f} s, write {times['write']:.2f} s", dict(counts))


if __name__ == "__main__":
    main()
