#!/usr/bin/env python3
"""Checks, on real clusters, the three things that every version of Huddle must show.

  gather   30 servers, 20 sets of 100 items read 70 at a time by a stock Redis client:
           the fan-out falls from about 10 to 1.2 or less within 40 s.
  tallow   39 servers, the tallow workload at a tenth of its size, one move for six queries:
           a fan-out of 3.0 or less over the second half, and no wrong answer.
  kill     the same load, with a leader and then a follower killed: nothing that was
           acknowledged is lost, and both rejoin.

Run `cargo build --release` and `pip install redis` first. It takes about three minutes.
"""

import argparse
import random
import signal
import sys
import time

import lab

TALLOW_QUERIES = 216_000


def verdict(name, passed, figures):
    print(f"{name}: {'passed' if passed else 'FAILED'}: {figures}", flush=True)
    return passed


def gather(options):
    import redis

    with lab.Huddle(options.program, 30, "--move-budget", 60_000) as cluster:
        host, port = cluster.addresses.split(":")
        client = redis.Redis(host, int(port))
        sets = [[f"set{number}:{item}" for item in range(100)] for number in range(20)]
        value = lambda key: key.encode().ljust(2048, b".")
        for members in sets:
            client.mset({key: value(key) for key in members})
        fanouts, wrong, reached, start = [], 0, None, time.monotonic()
        while reached is None and time.monotonic() - start < 40:
            keys = random.sample(random.choice(sets), 70)
            fanout, values = client.execute_command("HUDDLE.FETCH", *keys)
            wrong += values != [value(key) for key in keys]
            fanouts.append(fanout)
            if len(fanouts) >= 500 and sum(fanouts[-500:]) <= 1.2 * 500:
                reached = time.monotonic() - start
        figures = (
            f"fan-out {sum(fanouts[:50]) / 50:.2f} at first, {sum(fanouts[-500:]) / 500:.2f} after "
            f"{reached or 40:.1f} s and {len(fanouts)} queries; {cluster.status()['moves']} moves, {wrong} wrong"
        )
        return verdict("gather", reached is not None and wrong == 0, figures)


def tallow(options, cluster, load):
    half = TALLOW_QUERIES / 2 / options.rate
    run = lab.bench(options.program, *load, "--warmup", half, "--seconds", half)
    figures = (
        f"fan-out {run['timeline'][0]['fanout']:.1f} at first, {run['fanout']:.2f} in the second half; "
        f"{run['moves_per_query']:.3f} moves a query; p99 {run['p99_ms']:.1f} ms; "
        f"{run['errors']} errors, {run['wrong_answers']} wrong"
    )
    return verdict("tallow", run["fanout"] <= 3.0 and run["errors"] + run["wrong_answers"] == 0, figures)


def kill(options, cluster, load, leads):
    victim = cluster.busiest(leads)
    strike = lab.at_second(4, lambda: cluster.signal(victim, signal.SIGKILL))
    revive = lab.at_second(8, lambda: cluster.restart(victim))
    timing = ["--warmup", 0, "--seconds", 14, "--load", "none", "--read-back"]
    run = lab.bench(options.program, *load, *timing, on_line=lambda line: (strike(line), revive(line)))
    try:
        lab.wait_until(cluster.is_whole, "it to rejoin", 30)
        rejoined = True
    except TimeoutError:
        rejoined = False
    figures = (
        f"{run['writes']} writes acknowledged, {run['write_errors']} not; {run['read_errors']} failed reads, "
        f"longest {run['max_ms']:.0f} ms; {run['wrong_answers']} wrong; {'' if rejoined else 'NOT '}rejoined"
    )
    passed = rejoined and run["wrong_answers"] + run["read_back_errors"] == 0
    return verdict(f"kill a {'leader' if leads else 'follower'}", passed, figures)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--checks", default="gather,tallow,kill")
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--trace", default="builtin:tallow,scale=0.1", help="tallow at scale 0.1")
    parser.add_argument("--rate", type=int, default=2000, help="queries a second")
    options = parser.parse_args()
    lab.prepare()
    checks = options.checks.split(",")
    results = [gather(options)] if "gather" in checks else []
    if "tallow" in checks or "kill" in checks:
        with lab.Huddle(options.program, 39, "--move-budget", options.rate * 60 // 6) as cluster:
            load = [options.trace, "--gateway", cluster.addresses, "--rate", options.rate]
            if "tallow" in checks:
                results.append(tallow(options, cluster, load))
            else:
                lab.bench(options.program, *load, "--load-only")
            if "kill" in checks:
                results += [kill(options, cluster, load, leads) for leads in (True, False)]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
