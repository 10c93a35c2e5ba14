#!/usr/bin/env python3
"""Compares routers and gateways on one cluster, in a closed loop, with runs that alternate.

Each way of connecting is PROGRAM:direct for the client library, PROGRAM:N for one gateway with N
threads, or PROGRAM:redis for Redis placed by hand. The first program runs the servers.
"""

import argparse
import contextlib
import subprocess

import lab


@contextlib.contextmanager
def gateway(program, threads, cluster):
    address = f"127.0.0.1:{next(lab.free_ports(1))}"
    seed = cluster.servers[0]["peer_address"]
    command = [program, "gateway", "--seeds", seed, "--listen", address, "--threads", threads]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            lab.wait_until(lambda: is_listening(address), "the gateway")
            yield address
        finally:
            process.kill()


def is_listening(address):
    with contextlib.suppress(OSError):
        return bool(lab.call(address, "PING"))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ways", nargs="+", type=lambda text: text.rsplit(":", 1))
    parser.add_argument("--trace", default="builtin:steady,scale=0.3,hours=1")
    parser.add_argument("--servers", type=int, default=399)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--settle", type=int, default=30)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    lab.prepare()
    first, trace = options.ways[0][0], [options.trace, "--clients", options.clients]
    loading = ["--load", "read", "--warmup", 0, "--seconds", 1]
    results = {tuple(way): [] for way in options.ways}

    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(lab.Huddle(first, options.servers, "--move-budget", 600_000, "--gateway-arg=--threads=1"))
        targets = {"direct": ["--gateway", cluster.addresses, "--direct"]}
        position = lab.bench(first, *trace, *targets["direct"], *loading, "--settle", options.settle)["next_query"]
        if any(way == "redis" for _, way in options.ways):
            targets["redis"] = ["--redis", stack.enter_context(lab.Redis(options.servers)).addresses, "--pre-placed"]
            lab.bench(first, *trace, *targets["redis"], *loading)
        for _ in range(options.rounds):
            for program, way in options.ways:
                with contextlib.ExitStack() as run_stack:
                    target = targets.get(way) or ["--gateway", run_stack.enter_context(gateway(program, way, cluster))]
                    timing = ["--load", "none", "--from", position, "--warmup", 2, "--seconds", options.seconds]
                    run = lab.bench(program, *trace, *target, *timing)
                position = run["next_query"]
                results[program, way].append(run)

    for (program, way), runs in results.items():
        each = "; ".join(f"{it['queries_per_second']:.0f}/s {it['p99_ms']:.1f} ms {it['fanout']:.3f}" for it in runs)
        print(f"{program[-12:]}:{way} {each}; {sum(it['errors'] + it['wrong_answers'] for it in runs)} failed")


if __name__ == "__main__":
    main()
