#!/usr/bin/env python3
"""Measures what one total rate of queries costs the servers, through few gateways and through many.

    scripts/many_gateways.py --gateways 12 400

Each number of gateways gets a new cluster. Figures are for one query, and CPU is in microseconds.
It needs about 30 quiet cores.
"""

import argparse
import json
import time

import lab

COUNTED = (
    *("queries_per_second", "fanout", "servers_waited_for", "requests_per_query", "keyless_messages_per_query"),
    *("p50_ms", "p99_ms", "errors", "wrong_answers"),
)


def measure(options: argparse.Namespace, gateways: int) -> dict[str, float]:
    """Gathers the trace's sets through one gateway, raises the rate, and then measures."""
    threads = f"--gateway-arg=--threads={options.threads}"
    with lab.Huddle(options.program, options.servers, "--gateways", gateways, threads) as cluster:
        first = "--gateway", cluster.gateways[0]["address"], "--clients", 8
        gathered = lab.bench(options.program, options.trace, *first, "--load", "read", "--seconds", options.warmup)
        marks: list[list[float]] = []

        def mark(line: str) -> None:
            if line.startswith("measuring") and int(line.split()[1]) - options.warmup in (1, options.seconds - 1):
                groups = cluster.servers.values(), cluster.gateways
                marks.append([time.monotonic(), *(sum(map(lab.cpu_seconds, group)) for group in groups)])

        target = "--gateway", cluster.addresses, "--load", "none", "--clients", options.clients
        times = "--ramp", options.warmup // 2, "--warmup", options.warmup, "--seconds", options.seconds
        pace = "--rate", options.rate, "--from", gathered["next_query"]
        result = lab.bench(options.program, options.trace, *target, *pace, *times, on_line=mark)
    seconds, *cpu = (after - before for before, after in zip(*marks, strict=True))
    servers, front = (round(1e6 * it / seconds / max(1, result["queries_per_second"])) for it in cpu)
    figures = {name: round(result[name] or 0, 2) for name in COUNTED}
    return {"gateways": gateways, "servers_cpu": servers, "gateways_cpu": front, **figures}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--trace", default="builtin:tallow,scale=0.3,hours=3")
    parser.add_argument("--servers", type=int, default=48)
    parser.add_argument("--gateways", type=int, nargs="+", default=[12, 400])
    parser.add_argument("--threads", type=int, default=2, help="of each gateway")
    parser.add_argument("--clients", type=int, default=800, help="at least one for each thread of each gateway")
    parser.add_argument("--rate", type=int, default=8000)
    parser.add_argument("--warmup", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=8)
    options = parser.parse_args()
    lab.prepare()
    for gateways in options.gateways:
        print(json.dumps(measure(options, gateways)), flush=True)


if __name__ == "__main__":
    main()
