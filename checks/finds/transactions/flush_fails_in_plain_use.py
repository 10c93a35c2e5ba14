#!/usr/bin/env python3
"""A FLUSHDB that takes over 2.5 s, whose client waits, ends with UNKNOWN and leaves old keys.

By default nobody writes, and another client only reads groups of keys, which are therefore gathered.
With `--gateway` there is no other client, and the gateway is paused for 2.2 s, 0.9 s into the flush.
With `--kill` or `--pause` one leader fails then instead, which does no harm.
With `--writer` another client sets 100 new keys a second. With `--counter` it increments old ones, each of which
must then end at 1 or absent. `--control` has none of these.
"""

import random
import signal
import sys
import threading
import time

import case_rig
import rig

MODE = next((it[2:] for it in sys.argv if it.startswith("--")), "reader")


def flush(cluster, client, count):
    """None if it was right, but too quick to show anything."""
    keys = [f"k{i}" for i in range(count)]
    client.fill(keys, "v" * 100)
    counters, sums = [f"n{i}" for i in range(2000)], {}
    client.fill(counters, "5")
    other, done, leader = case_rig.Client(client.port), threading.Event(), rig.roles(client, 1)[0]

    def disturb():
        if MODE in ("kill", "pause"):
            time.sleep(0.9)
            cluster.processes[leader].send_signal(signal.SIGKILL if MODE == "kill" else signal.SIGSTOP)
        if MODE == "gateway":
            time.sleep(0.9)
            cluster.processes["gateway-1"].send_signal(signal.SIGSTOP)
            time.sleep(2.2)
            cluster.processes["gateway-1"].send_signal(signal.SIGCONT)
        while MODE == "reader" and not done.is_set():
            group = random.sample(keys, 20)
            for _ in range(100):
                other("MGET", *group)
        while MODE == "writer" and not done.wait(0.01):
            other("SET", f"new{random.random()}", 1)
        for counter in counters if MODE == "counter" else []:
            if not done.wait(0.01):
                sums[counter] = other("INCR", counter)

    thread = threading.Thread(target=disturb)
    thread.start()
    began = time.monotonic()
    reply = client("FLUSHDB")
    took = time.monotonic() - began
    done.set()
    thread.join()
    left = case_rig.existing(client, keys)
    judged = [it for it in counters if isinstance(sums.get(it, 0), int)]
    expected = [b"1" if sums.get(it) == 1 else None for it in judged]
    left += sum(found != wanted for found, wanted in zip(client("MGET", *judged), expected, strict=True))
    is_conclusive = took > 2.5 and (MODE != "counter" or list(sums.values()).count(1) >= 10)
    if reply != "OK" or left or is_conclusive:
        return reply != "OK" or left, f"after {took:.1f} s: {reply}; {left} old keys are left"
    return None


def case(cluster):
    client = cluster.found(6)
    # A leader can fail only once.
    for count in [1_200_000] if MODE in ("kill", "pause") else [400_000, 1_200_000, 3_600_000]:
        if result := flush(cluster, client, count):
            return result
    raise AssertionError("every flush was too quick")


case_rig.main(case)
