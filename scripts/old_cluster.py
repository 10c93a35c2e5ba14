#!/usr/bin/env python3
"""What finding items costs in an old cluster, where nearly every item has left its home.

It scatters all items, gathers 9% of them in sets of 110, and pauses moves. The gateways' memory for hints and
signs is scaled down from 2 billion items. One gateway reads each set a few times. Every figure is then for
another gateway's first sight of a query: one that was running meanwhile, or one that has just been started.

Set TMPDIR to say where the data goes.
"""

import argparse
import collections
import os
import random
import re
import signal
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import lab

SET_ITEMS = 110
LIVE_SHARE = 0.09
TARGET_ITEMS = 2_000_000_000
QUERIES = 200


def metric(gateway: dict[str, Any], name: str) -> int:
    with urllib.request.urlopen(f"http://{gateway['http']}/metrics") as page:
        found = re.search(rf"^huddle_{name} (\d+)", page.read().decode(), re.MULTILINE)
    return int(found[1]) if found else 0


def move(gateway: dict[str, Any], cells: int, groups: Sequence[Sequence[int]]) -> None:
    def order(number: int) -> None:
        lab.call(gateway["address"], "HUDDLE.MOVE", number % cells, *groups[number])

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(order, range(len(groups))))


def measure(name: str, gateway: dict[str, Any], queries: Sequence[Sequence[int]]) -> None:
    connection, fanouts = lab.Connection(gateway["address"]), []
    trips: collections.Counter[int] = collections.Counter()
    before = metric(gateway, "round_trips_total")
    for keys in queries[:QUERIES]:
        fanouts.append(int(connection.call("HUDDLE.FETCH", *keys)[0]))
        after = metric(gateway, "round_trips_total")
        trips[after - before] += 1
        before = after
    print(f"{name:32} fan-out {statistics.mean(fanouts):6.2f}; queries by round trips {dict(sorted(trips.items()))}")


def restart(cluster: Any, gateway: dict[str, Any]) -> None:
    os.kill(gateway["pid"], signal.SIGKILL)
    time.sleep(0.5)
    process = subprocess.Popen(gateway["command"], stderr=subprocess.DEVNULL)
    cluster.restarted[process.pid], gateway["pid"] = process, process.pid
    for _ in range(10_000):
        try:
            urllib.request.urlopen(f"http://{gateway['http']}/ready").close()
            return
        except OSError:
            time.sleep(0.002)
    raise TimeoutError("the gateway didn't become ready")


def run(options: argparse.Namespace, cluster: Any) -> None:
    (first, running, fresh), cells = cluster.gateways, options.servers // 3
    items = random.sample(range(options.items), options.items)
    batches = [items[at : at + 1000] for at in range(0, len(items), 1000)]
    for batch in batches:
        cluster.call("MSET", *(word for item in batch for word in (item, item)))
    move(first, cells, batches)

    def feed() -> int:
        time.sleep(1)
        return metric(running, "feed_items_total") + metric(running, "feed_signs_total")

    random.shuffle(items)
    count, fed = int(options.items * LIVE_SHARE) // SET_ITEMS, feed()
    groups = [items[at : at + SET_ITEMS] for at in range(0, len(items), SET_ITEMS)]
    sets, unread, cold = groups[:count], groups[count : count + 50], groups[count + 50 :]
    move(first, cells, sets + unread)
    cluster.call("HUDDLE.ADMIN", "PAUSE")
    connection = lab.Connection(first["address"])
    for keys in sets * options.reads:
        connection.call("MGET", *random.sample(keys, 88))
    print(f"{cluster.status()['moves']} moves; the feed had {(feed() - fed) / count:.1f} entries for each set")
    print("a gateway holds", {name: metric(running, name) for name in ("hints", "hint_bytes", "signs", "sign_bytes")})

    measure("four fifths of a set", running, [random.sample(keys, 88) for keys in sets[0::3]])
    measure("a set and one stray", running, [keys + [cold.pop()[0]] for keys in sets[1::3]])
    measure("20 keys of a set", running, [random.sample(keys, 20) for keys in sets[2::3]])
    measure("a set that nobody has read", running, unread)
    measure("a new set", running, cold)
    restart(cluster, fresh)
    measure("just started: four fifths", fresh, [random.sample(keys, 88) for keys in sets])

    cluster.call("HUDDLE.ADMIN", "RESUME")
    for lap in range(1, options.laps + 1):
        time.sleep(1)
        measure(f"new sets with placement, read {lap}", running, [random.sample(keys, 88) for keys in cold[-100:]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--servers", type=int, default=132)
    parser.add_argument("--items", type=int, default=440_000)
    parser.add_argument("--reads", type=int, default=10, help="of each set, before any is measured")
    parser.add_argument("--laps", type=int, default=10, help="reads of new sets at the end, with moves resumed")
    parser.add_argument("--hint-mib", type=int, default=64, help="at 2 billion items")
    parser.add_argument("--sign-mib", type=int, default=128, help="likewise; negative for a program without signs")
    parser.add_argument("--program", default=lab.PROGRAM)
    options = parser.parse_args()
    lab.prepare()
    settings = ["--gateways", "3", "--gateway-arg=--threads=1", "--move-budget", "10000000"]
    for name, mib in ("hint", options.hint_mib), ("sign", options.sign_mib):
        if mib >= 0:
            settings.append(f"--gateway-arg=--{name}-bytes={(mib << 20) * options.items // TARGET_ITEMS}")
    with lab.Huddle(options.program, options.servers, *settings) as cluster:
        run(options, cluster)


if __name__ == "__main__":
    main()
