#!/usr/bin/env python3
"""Measures the router on a real cluster, once `steady` has gathered.

hints     fan-out with room for all, a quarter and none of the hints in use.
cold      fan-out in the first seconds of routers that have just started.
moving    fan-out of 40 routers while whole sets are moved, one item for six queries.
replicas  reads from leaders alone against reads from any replica, in a closed loop.
faults    reads from any replica, while a follower or a leader is killed or paused.
"""

import argparse
import signal
import time

import lab

HINT_BYTES = 4.6
FAULT_SECOND, PAUSE_SECONDS = 5, 2


def show(name, run):
    print(
        f"{name:28} fan-out {run['fanout']:6.3f}, {lab.costs(run)}  {run['queries_per_second']:7.0f} queries/s  "
        f"p99 {run['p99_ms']:6.2f} ms  {run['errors']} errors  {run['wrong_answers']} wrong",
        flush=True,
    )


def hints(options, cluster, bench):
    items = sum(server["bytes"] for server in cluster.status()["servers"]) / 3 / options.value_bytes
    for percent in (100, 25, 0):
        room = round(items * HINT_BYTES * percent / 100)
        show(f"hints {percent}% ({room} bytes)", bench("--rate", options.rate, "--hint-bytes", room))


def cold(options, cluster, bench):
    run = bench("--rate", options.rate, warmup=0)
    print("cold, each second:", *(f"{second['fanout']:.3f}" for second in run["timeline"]))


def moving(options, cluster, bench):
    for moves in (0, options.rate // 6):
        run = bench("--rate", options.rate, *["--force-moves", moves] * (moves > 0), clients=40)
        show(f"{run['moves_per_query']:.3f} moves a query", run)


def replicas(options, cluster, bench):
    for reads in ["leader", "any"] * 3:
        run = bench(reads=reads)
        show(f"{reads}, busiest {run['busiest_server_reads'] / run['mean_server_reads']:.1f}x mean", run)


def faults(options, cluster, bench):
    for leads, kills in [(False, True), (False, False), (True, True), (True, False)]:
        victim = cluster.busiest(leads)

        def strike():
            cluster.signal(victim, signal.SIGKILL if kills else signal.SIGSTOP)
            if not kills:
                time.sleep(PAUSE_SECONDS)
                cluster.signal(victim, signal.SIGCONT)

        run = bench("--rate", options.rate, on_line=lab.at_second(FAULT_SECOND, strike))
        show(f"{'leader' if leads else 'follower'} {'killed' if kills else 'paused'}", run)
        p99s = " ".join(f"{second['p99_ms']:.1f}" for second in run["timeline"])
        print(f"  longest read {run['max_ms']:.0f} ms; p99 each second: {p99s}")
        if kills:
            cluster.restart(victim)
        lab.wait_until(cluster.is_whole, f"server {victim} to rejoin")


def main():
    rows = {row.__name__: row for row in (hints, cold, moving, replicas, faults)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", default=",".join(rows))
    parser.add_argument("--servers", type=int, default=120)
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--rate", type=int, default=3000, help="queries a second, where not a closed loop")
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=7)
    parser.add_argument("--value-bytes", type=int, default=2048)
    parser.add_argument("--program", default=lab.PROGRAM)
    options = parser.parse_args()
    lab.prepare()

    with lab.Huddle(options.program, options.servers, "--move-budget", 600_000) as cluster:

        def bench(*more, reads="any", clients=options.clients, warmup=2, load="none", on_line=None):
            return lab.bench(
                options.program,
                *[f"builtin:steady,scale={options.scale}", "--gateway", cluster.addresses, "--direct"],
                *["--reads", reads, "--clients", clients, "--load", load, "--warmup", warmup],
                *["--seconds", options.seconds, "--value-bytes", options.value_bytes, *more],
                on_line=on_line,
            )

        show("gathered", bench("--settle", 120, load="read"))
        for row in options.rows.split(","):
            rows[row](options, cluster, bench)


if __name__ == "__main__":
    main()
