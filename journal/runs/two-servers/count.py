#!/usr/bin/env python3
"""Counts the kernel's data segments for a gathered read and for a SET, beyond the idle ones and the client's two.

    PYTHONPATH=scripts unshare --net sh -c 'ip link set lo up; journal/runs/two-servers/count.py PROGRAM'

The namespace keeps other programs out of the count.
"""

import itertools
import random
import statistics
import sys
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

import lab

SERVERS, GATEWAYS, GROUPS, RATE, SECONDS = 48, 70, 60, 100, 12
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
PAGES = [[f"product:{group}:{item}" for item in range(100)] for group in range(GROUPS)]


def segments() -> int:
    names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index("TCPOrigDataSent")])


def totals(processes: list[dict[str, str]], *names: str) -> list[float]:
    lines = [
        line.split()
        for it in processes
        for line in HTTP.open(f"http://{it['http']}/metrics").read().decode().splitlines()
    ]
    return [sum(float(line[-1]) for line in lines if line[0] == f"huddle_{name}_total") for name in names]


def rate_of_segments(act: Callable[[], object] | None) -> tuple[float, float]:
    """Segments and acts, each a second."""
    began, before, count = time.monotonic(), segments(), 0
    while (passed := time.monotonic() - began) < SECONDS:
        if act:
            act()
            count += 1
        time.sleep(max(0, began + (count + 1) / RATE - time.monotonic()) if act else 0.1)
    return (segments() - before) / passed, count / passed


lab.prepare()
with lab.Huddle(sys.argv[1], SERVERS, "--gateways", GATEWAYS, "--gateway-arg=--threads=1") as cluster:
    clients = [lab.Connection(it["address"]) for it in cluster.gateways]

    def fanout(client: lab.Connection) -> int:
        client.call("MGET", *random.choice(PAGES))
        return int(client.call("HUDDLE.LAST"))

    def counted() -> dict[str, float]:
        of_servers, of_gateways = ("server_pings", "server_check_messages"), ("queries_repeated",)
        sums = totals(list(cluster.servers.values()), *of_servers) + totals(cluster.gateways, *of_gateways)
        return dict(zip(of_servers + of_gateways, sums, strict=True))

    for page in PAGES:
        clients[0].call("MSET", *(word for key in page for word in (key, "x" * 32)))
    for _ in range(40):
        if (mean := statistics.fmean(fanout(random.choice(clients)) for _ in range(500))) < 1.01:
            break
    print(f"the fan-out is {mean:.2f}")
    # This opens the connections, and shows each gateway the leaders.
    for client, page in itertools.product(clients, PAGES):
        client.call("MGET", *page)
        client.call("SET", f"lone:{random.randrange(10**6)}", "x")
    acts: dict[str, Callable[[], object]] = {
        "a gathered read": lambda: random.choice(clients).call("MGET", *random.choice(PAGES)),
        "a SET": lambda: random.choice(clients).call("SET", f"lone:{random.randrange(10**6)}", "x" * 32),
    }
    for name, act in acts.items():
        time.sleep(3)
        idle, before = rate_of_segments(None)[0], counted()
        busy, rate = rate_of_segments(act)
        kinds = {kind: round((after - before[kind]) / rate / SECONDS, 2) for kind, after in counted().items()}
        idle_again = rate_of_segments(None)[0]
        each = (busy - (idle + idle_again) / 2) / rate - 2
        print(
            f"{name}: {each:.2f} messages, at {rate:.0f} a second; idle, {idle:.0f} and {idle_again:.0f} a second",
            kinds,
        )
