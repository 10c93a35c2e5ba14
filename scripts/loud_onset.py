#!/usr/bin/env python3
"""Measures reads while a gathered set suddenly turns loud, and while a gateway that holds copies stops.

The set is written too, and its cell's three servers get links that carry only a part of its reads.
It shapes the loopback device, so run it in a network namespace of its own:

    unshare --net --map-root-user scripts/loud_onset.py target/release/huddle ./older-huddle

Nothing is loud while the servers' CPUs are nearly idle, so builds differ here only with the patch in journal/loud-onset.md.
"""

import argparse
import concurrent.futures
import os
import random
import signal
import subprocess
import tempfile
import time

import lab
from machines_report import add_up, quantile_ms

SET_KEYS = [f"loud:{number}" for number in range(140)]
VALUE_BYTES = 256
# Seconds from the start of the usual traffic.
STOP_AT, LOUD_AT, END_AT = 12, 16, 21


def tc(words):
    subprocess.run(["tc", *words.split()], check=True, stderr=subprocess.DEVNULL)


def limit_links(servers, megabits):
    """Each server's replies and notices share one queue, as they would on its own machine."""
    tc("qdisc replace dev lo root handle 1: htb")
    for number, server in enumerate(servers, 1):
        tc(f"class add dev lo parent 1: classid 1:{number} htb rate {megabits}mbit burst 256k")
        for option in ("--listen", "--peer-listen"):
            port = server["command"][server["command"].index(option) + 1].rsplit(":", 1)[1]
            tc(f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{number}")


def write_loud_trace(file):
    """Each query reads half of the set or more, as those of `tallow` do. One in ten comes with a write."""
    for number in range(20_000):
        print(*random.sample(SET_KEYS, random.randrange(len(SET_KEYS) // 2, len(SET_KEYS))), file=file)
        if number % 10 == 0:
            print("!set", random.choice(SET_KEYS), file=file)
    file.flush()


def describe(seconds):
    waits, failed = add_up(second["read_waits"] for second in seconds), sum(it["read_errors"] for it in seconds)
    return f"p50 {quantile_ms(waits, 0.5):6.1f}, p99 of the answered {quantile_ms(waits, 0.99):6.1f}, {failed:6} failed"


def measure(options, program, loud_trace):
    shape = ["--gateways", options.gateways + 1, "--gateway-arg=--threads=2"]
    with lab.Huddle(program, options.servers, *shape) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        *steady, stopped = (gateway["address"] for gateway in cluster.gateways)

        def bench(trace, gateways, *words):
            words = ["--gateway", ",".join(gateways), "--clients", len(gateways), "--value-bytes", VALUE_BYTES, *words]
            return pool.submit(lab.bench, options.bench, trace, "--histograms", "--warmup", 0, *words)

        def play(trace, gateways, rate, start, end):
            timing = ["--rate", rate, "--start-at", began + start, "--seconds", end - start]
            return bench(trace, gateways, "--load", "none", *timing, *["--ramp", 5] * (start == 0))

        shop = f"builtin:tallow,scale=0.3,hours=2,seed={random.randrange(1000)}"
        for trace in (shop, loud_trace):
            bench(trace, steady, "--load", "read", "--load-only").result()
        cluster.call("HUDDLE.MOVE", 0, *SET_KEYS)
        limit_links([cluster.servers[id] for id in range(3)], options.megabits)
        began = int(time.time()) + 4
        usual = play(shop, steady, options.rate, 0, END_AT)
        loud = play(loud_trace, steady, options.loud_rate, LOUD_AT, END_AT)
        # The same best-sellers, and no writes. Its own figures don't matter.
        play(shop.replace("tallow", "popular"), [stopped], options.rate / options.gateways, 0, STOP_AT)
        time.sleep(began + STOP_AT - time.time())
        os.kill(cluster.gateways[-1]["pid"], signal.SIGSTOP)
        time.sleep(2)
        os.kill(cluster.gateways[-1]["pid"], signal.SIGCONT)
        usual, loud = usual.result(), loud.result()
        tc("qdisc del dev lo root")
    assert usual["wrong_answers"] == loud["wrong_answers"] == 0
    print(f"{program}\n  before:                    {describe(usual['timeline'][STOP_AT - 3 : STOP_AT])}")
    print(f"  a gateway stops:           {describe(usual['timeline'][STOP_AT : STOP_AT + 1])}")
    print(f"  beside the loud set:       {describe(usual['timeline'][LOUD_AT:])}")
    print(f"  the loud set, first 2 s:   {describe(loud['timeline'][:2])}")
    print(f"  the loud set, afterwards:  {describe(loud['timeline'][2:])}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--bench", default=lab.PROGRAM, help="the program that makes the load")
    for name, default in {"servers": 30, "gateways": 24, "rate": 10_000, "loud-rate": 24_000, "megabits": 500}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    lab.prepare()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.NamedTemporaryFile("w") as trace:
        write_loud_trace(trace)
        for program in options.programs:
            measure(options, program, trace.name)


if __name__ == "__main__":
    main()
