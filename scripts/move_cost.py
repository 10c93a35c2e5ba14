#!/usr/bin/env python3
"""Measures what moving one 2 KB item costs, in visits. Needs redis-py, and Linux for CPU times.

A visit costs the extra CPU of reading four keys from four cells rather than from one, over three.
A move costs the CPU of `HUDDLE.MOVE`, per item. Both count every server and the gateway, less what
they use when idle, and both come from eight clients at once.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis

import lab

CELLS, CLIENTS, KEYS, QUERIES = 4, 8, 16_384, 40_000


def cpu_seconds(cluster):
    processes = [*cluster.servers.values(), *cluster.gateways]
    threads = [path for each in processes for path in Path(f"/proc/{each['pid']}/task").iterdir()]
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def cost(cluster, client, idle_rate, commands):
    """Microseconds of CPU for each command."""
    before, began = cpu_seconds(cluster), time.monotonic()
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(lambda command: client.execute_command(*command), commands))
    # Homes are repointed, and moves closed, after the reply.
    time.sleep(1)
    used = cpu_seconds(cluster) - before - idle_rate * (time.monotonic() - began)
    return used / len(commands) * 1e6


def keys_by_cell(client, keys):
    cells = [[] for _ in range(CELLS)]
    for start in range(0, len(keys), 512):
        page = keys[start : start + 512]
        for key, cell in zip(page, client.execute_command("HUDDLE.LOCATE", *page)):
            cells[int(cell)].append(key)
    return cells


def main():
    lab.prepare()
    program = sys.argv[1] if len(sys.argv) > 1 else lab.PROGRAM
    with lab.Huddle(program, 3 * CELLS, "--placement", "hash", "--move-budget", 10**7) as cluster:
        host, port = cluster.gateways[0]["address"].rsplit(":", 1)
        client = redis.Redis(host, int(port))
        keys = [f"key{number}" for number in range(KEYS)]
        for start in range(0, KEYS, 128):
            client.mset({key: b"v" * 2048 for key in keys[start : start + 128]})
        time.sleep(3)
        before = cpu_seconds(cluster)
        time.sleep(3)
        idle_rate = (cpu_seconds(cluster) - before) / 3

        cells = keys_by_cell(client, keys)
        together = [["MGET", *cells[n % CELLS][n % 999 :][:4]] for n in range(QUERIES)]
        apart = [["MGET", *(cell[n % 999] for cell in cells)] for n in range(QUERIES)]
        one, four = (cost(cluster, client, idle_rate, queries) for queries in (together, apart))
        visit = (four - one) / (CELLS - 1)
        print(f"a visit: {visit:.0f} us ({one:.0f} us for one cell, {four:.0f} us for four)")

        for batch in (1, 2, 8, 32, 128):
            cells = keys_by_cell(client, keys)
            starts = range(0, min(min(map(len, cells)) - batch, 250 * batch), batch)
            moves = [
                ["HUDDLE.MOVE", (cell + 1) % CELLS, *cells[cell][start : start + batch]]
                for start in starts
                for cell in range(CELLS)
            ]
            item = cost(cluster, client, idle_rate, moves) / batch
            print(f"moves of {batch:3} items: {item:5.0f} us an item, or {item / visit:.1f} visits")


if __name__ == "__main__":
    main()
