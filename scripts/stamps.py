#!/usr/bin/env python3
"""What stamps cost a write and the counter, and whether any query fails at half of the peak.

    scripts/stamps.py target/release/huddle

The writes go to six cells and a spare, which has the counter. It needs redis-benchmark. CPU is in µs a write.
"""

import argparse
import re
import subprocess
import time
import urllib.request
from pathlib import Path

import lab

CELL_SERVERS = 18


def writes(cluster: lab.Huddle, name: str, count: int, words: str) -> None:
    def cpu() -> list[float]:
        return [lab.cpu_seconds(server) for _, server in sorted(cluster.servers.items())]

    port, before = cluster.addresses.split(":")[1], cpu()
    command = f"redis-benchmark -p {port} -r 1000000 -n {count} --csv {words}"
    row = subprocess.check_output(command.split(), text=True).splitlines()[-1].replace('"', "").split(",")
    *seated, spare = ((after - earlier) * 1e6 / count for earlier, after in zip(before, cpu(), strict=True))
    status = (Path(f"/proc/{it['pid']}/status").read_text() for it in cluster.servers.values())
    memory = max(int(it.split("RssAnon:")[1].split()[0]) for it in status) >> 10
    print(
        f"{name}: {float(row[1]):.0f}/s, p50 {row[4]} p99 {row[6]} ms,",
        f"cells {sum(seated):.1f}, spare {spare:.1f}, {memory} MiB",
    )


def counted(cluster: lab.Huddle, name: str) -> int:
    with urllib.request.urlopen(f"http://{cluster.gateways[0]['http']}/metrics") as reply:
        return sum(int(it) for it in re.findall(rf"^huddle_\w*{name}\w* (\d+)$", reply.read().decode(), re.MULTILINE))


def queries(options: argparse.Namespace, workload: str) -> None:
    with lab.Huddle(options.program, options.servers) as cluster:
        words = [f"builtin:{workload},scale={options.scale},hours=5", "--gateway", cluster.addresses, "--clients", 128]
        words += ["--seconds", options.seconds]
        peak = lab.bench(options.program, *words, "--load", "read", "--warmup", 2 * options.seconds)
        before = [counted(cluster, name) for name in ("queries_repeated", "queries_held")]
        words += ["--load", "none", "--from", peak["next_query"], "--warmup", 0]
        half = lab.bench(options.program, *words, "--rate", round(peak["queries_per_second"] / 2))
        again = counted(cluster, "queries_repeated") - before[0], counted(cluster, "queries_held") - before[1]
    for name, run in ("peak", peak), ("half", half):
        waits = " ".join(f"{run[it]:.2f}" for it in ("p50_ms", "p99_ms", "write_p50_ms", "write_p99_ms"))
        print(
            f"{workload} {name}: {run['queries_per_second']:.0f}/s, {waits} ms,",
            f"{run['errors']} errors, {run['wrong_answers']} wrong",
        )
    print(f"{workload} half: {again[0]} repeated, {again[1]} locked")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--writes", type=int, default=2000, help="how many one client sends; many send more")
    parser.add_argument("--servers", type=int, default=48, help="for the queries")
    parser.add_argument("--scale", type=float, default=0.2)
    parser.add_argument("--seconds", type=int, default=5)
    options = parser.parse_args()
    lab.prepare()
    with lab.Huddle(options.program, CELL_SERVERS + 1) as cluster:
        time.sleep(1)
        writes(cluster, "SET alone", options.writes, "-t set -d 100 -c 1")
        writes(cluster, "MSET alone", options.writes // 4, "-t mset -d 100 -c 1")
        writes(cluster, "SET by 50", 20 * options.writes, "-t set -d 100 -c 50")
        writes(cluster, "2 KB piped", 100 * options.writes, "-t set -d 2048 -c 20 -P 50")
    for workload in "tallow", "bazaar":
        queries(options, workload)


if __name__ == "__main__":
    main()
