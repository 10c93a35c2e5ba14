#!/usr/bin/env python3
"""Moves at full speed.

  rate    orders sets of 100 items from cell to cell as fast as they go, for longer than a permit
          cools. With --scattered each order is of 100 items from all over the cluster. Also gives
          the CPU of a gateway that does nothing but follow the feeds.
  beside  times the reads of `steady` at 70% of their peak, in turn with and without one scattered
          item moving for every six queries. The items that move are not among those read.
  storm   aims every item at one cell while that cell serves reads. Give --gateway to use a new
          cluster that is running elsewhere, founded with the same --inbound-rate. On one machine,
          run it under taskset, and give the target and its reader other cores.
  herd    displaces every item, then restarts all gateways at once while a bystander reads.
          Only --read-percent of the sets are ever read.

Set TMPDIR to say where the data goes. It prints one JSON object.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import re
import signal
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request

import lab

SET_ITEMS = 100
BUDGET = 10_000_000
READ_SETS = 20
# The storm fills its target in this long, at the inbound rate.
FILL_SECONDS = 12
# A busy cell is a query's anchor only if it holds most of it. So many may lie elsewhere.
DRAWN_ITEMS = 90
# The checkpoints of the loading are over by then.
SETTLE_SECONDS = 6
EARLIER_READS, EARLIER_RATE = 60, 5000


def status(gateway):
    return json.loads(lab.call(gateway, "HUDDLE.STATUS"))


def keys_of(number):
    return range(number * SET_ITEMS, (number + 1) * SET_ITEMS)


@contextlib.contextmanager
def trace_of(options, queries):
    with tempfile.NamedTemporaryFile("w", suffix=".trace") as trace:
        print(f"# items={options.items}", file=trace)
        for keys in queries:
            print(*keys, file=trace)
        trace.flush()
        yield trace.name


def bench(options, queries, gateways, *more, load="none", on_line=None):
    with trace_of(options, queries) as trace:
        common = ["--gateway", ",".join(gateways), "--value-bytes", options.value_bytes, "--load", load]
        return lab.bench(options.program, trace, *common, *more, on_line=on_line)


@contextlib.contextmanager
def ordering(gateways, sets, choose_cell, movers, laps=10**9, keys_of=keys_of):
    """Threads order `sets` to move, each its own share, lap after lap. Yields the threads."""
    stop = threading.Event()

    def order(mover):
        connection = lab.Connection(gateways[mover % len(gateways)])
        for _ in range(laps):
            for number in sets[mover::movers]:
                if stop.is_set():
                    return
                with contextlib.suppress(ConnectionError):
                    connection.call("HUDDLE.MOVE", choose_cell(), *keys_of(number))

    threads = [threading.Thread(target=order, args=(mover,)) for mover in range(min(movers, len(sets)))]
    for thread in threads:
        thread.start()
    try:
        yield threads
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def rate(options, cluster, gateways):
    sets, cells = range(options.items // SET_ITEMS), options.servers // 3
    watched = [cluster.gateways[-1], *cluster.servers.values()]

    def sample():
        return time.monotonic(), cluster.status()["moves"], [lab.cpu_seconds(process) for process in watched]

    keys = (lambda _: random.sample(range(options.items), SET_ITEMS)) if options.scattered else keys_of
    with ordering(gateways[:-1], sets, lambda: random.randrange(cells), options.movers, keys_of=keys):
        time.sleep(5)
        began, moves_before, cpu_before = sample()
        load = ["--rate", 100, "--clients", 4, "--warmup", 0, "--seconds", options.seconds]
        reads = bench(options, map(keys_of, sets), gateways[:-1], *load)
        ended, moves_after, cpu_after = sample()
    seconds, moves = ended - began, moves_after - moves_before
    feed, *servers = [after - before for before, after in zip(cpu_before, cpu_after)]
    hosts = cluster.status()["coordinator"]["servers"]
    return {
        "moves_per_second": round(moves / seconds),
        "moves_per_second_per_cell": round(moves / seconds / cells),
        "server_cpu_us_per_move": round(sum(servers) / moves * 1e6, 1),
        "feed_cpu_percent": round(100 * feed / seconds, 1),
        "coordinator_cpu_percent": round(100 * max(servers[host] for host in hosts) / seconds, 1),
        "median_server_cpu_percent": round(100 * statistics.median(servers) / seconds, 1),
    } | {name: reads[name] for name in ("fanout", *lab.COSTS, "errors", "wrong_answers")}


def beside(options, cluster, gateways):
    names, cells = [f"moved:{item}" for item in range(options.items)], options.servers // 3
    connection, value = lab.Connection(gateways[0]), "v" * options.value_bytes
    for first in range(0, len(names), 500):
        connection.call("MSET", *(word for name in names[first : first + 500] for word in (name, value)))

    def read(*more):
        trace = f"builtin:steady,scale={options.servers / 399:.2f},hours=1"
        return lab.bench(options.program, trace, "--gateway", gateways[0], "--direct", *more)

    peak = read("--load", "read", "--settle", 40, "--find-peak", "--seconds", 3)["queries_per_second"]
    timing = ["--load", "none", "--settle", 1, "--rate", round(0.7 * peak), "--warmup", 2, "--seconds", 8]
    order_interval, turns = SET_ITEMS / (0.7 * peak / 6), itertools.count()

    def keys_in_turn(_):
        time.sleep(max(0, began + next(turns) * order_interval - time.monotonic()))
        return random.sample(names, SET_ITEMS)

    runs = {"still": [], "moving": []}
    for _ in range(3):
        runs["still"].append(read(*timing))
        began, turns = time.monotonic(), itertools.count()
        with ordering(gateways, range(128), lambda: random.randrange(cells), 128, keys_of=keys_in_turn):
            runs["moving"].append(read(*timing))
        time.sleep(4)
    figures = ("p99_ms", "machine_cpu_us_per_query", "moves_per_query", "errors", "wrong_answers")
    return {"peak": round(peak)} | {f"{way}_{name}": [round(run[name], 3) for run in runs[way]] for way in runs for name in figures}


def storm(options, cluster, gateways):
    sets = range(options.items // SET_ITEMS)
    if options.target_cores:
        pin_target(cluster, options.target_cores)
    for number in sets[:READ_SETS]:
        lab.call(gateways[0], "HUDDLE.MOVE", 0, *keys_of(number))
    held = max(cell["bytes"] for cell in status(gateways[0])["cells"])
    capacity = held + options.inbound_rate * FILL_SECONDS
    lab.call(gateways[0], "HUDDLE.ADMIN", "CAPACITY", capacity)
    samples, stop = [], threading.Event()

    def watch():
        while not stop.wait(0.1):
            asked = time.monotonic()
            held = max(server["bytes"] for server in status(gateways[-1])["servers"] if server["cell"] == 0)
            samples.append((asked, time.monotonic(), held))

    def read():
        load = ["--direct", "--clients", 4, "--rate", options.rate, "--warmup", 1, "--seconds", 9]
        first = samples[-1]
        with on_cores(options.reader_cores):
            run = bench(options, map(keys_of, sets[:READ_SETS]), gateways, *load)
        taken_in = (samples[-1][2] - first[2]) / (samples[-1][1] - first[0])
        figures = {name: run[name] for name in ("p50_ms", "p99_ms", "fanout", *lab.COSTS, "errors", "wrong_answers")}
        return figures | {"share_of_inbound_rate": round(taken_in / options.inbound_rate, 3)}

    watcher = threading.Thread(target=watch, daemon=True)
    watcher.start()
    aiming = ledgers_aiming if options.by == "ledgers" else orders_aiming
    with aiming(options, gateways, sets[READ_SETS:]) as begin:
        time.sleep(SETTLE_SECONDS)
        runs = {"before": read()}
        begin()
        runs["filling"] = read()
        time.sleep(FILL_SECONDS)
        runs["full"] = read()
    runs["after"] = read()
    stop.set()
    watcher.join()
    pairs = [(first, last) for first in samples for last in samples if 2 <= last[1] - first[0] <= 4]
    fastest = max((last[2] - first[2]) / (last[1] - first[0]) for first, last in pairs)
    fullest = max(held for _, _, held in samples)
    return runs | {"most_of_capacity": fullest / capacity, "most_of_inbound_rate": fastest / options.inbound_rate}


@contextlib.contextmanager
def orders_aiming(options, gateways, sets):
    """Yields a function that has operators order `sets` to cell 0, over and over."""
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(ordering(gateways, sets, lambda: 0, options.movers))


@contextlib.contextmanager
def ledgers_aiming(options, gateways, sets):
    """Reads each of `sets` together with items of cell 0, while moves are paused, until every ledger
    wants it there. Those reads go on gently throughout. Yields a function that lets the moves go."""
    queries = [[*keys_of(number % READ_SETS), *keys_of(number)[:DRAWN_ITEMS]] for number in sets]
    lab.call(gateways[0], "HUDDLE.ADMIN", "PAUSE")
    bench(options, queries, gateways, "--clients", 8, "--rate", 2 * len(sets), "--warmup", 0, "--seconds", 20)
    stop = threading.Event()

    def keep_reading():
        start = 0
        while not stop.is_set():
            load = ["--clients", 2, "--rate", 200, "--warmup", 0, "--seconds", 5, "--from", start]
            start = bench(options, queries, gateways, *load)["next_query"]

    reader = threading.Thread(target=keep_reading)
    reader.start()
    try:
        yield lambda: lab.call(gateways[0], "HUDDLE.ADMIN", "RESUME")
    finally:
        lab.call(gateways[0], "HUDDLE.ADMIN", "PAUSE")
        stop.set()
        reader.join()


def pin_target(cluster, cores):
    """Gives each event loop a core of its own, as separate machines would. Their disks share the rest."""
    pids = [server["pid"] for server in cluster.servers.values() if server["cell"] == 0]
    for pid, core in zip(pids, cores):
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            os.sched_setaffinity(thread, [core] if thread == pid else cores[len(pids) :])


@contextlib.contextmanager
def on_cores(cores):
    """What this thread starts meanwhile runs on `cores`, if there are any."""
    if not cores:
        yield
        return
    usual = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, usual)


def core_range(text):
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def herd(options, cluster, gateways):
    sets, cells = range(options.items // SET_ITEMS), options.servers // 3
    with ordering(gateways[:5], sets, lambda: random.randrange(cells), options.movers, laps=1) as threads:
        for thread in threads:
            thread.join()
    displaced = cluster.status()["moves"]
    lab.note(f"{displaced} items are displaced")
    living = [keys_of(number) for number in random.sample(sets, round(len(sets) * options.read_percent / 100))]
    # Each set is first read about as often as Tallow's average set is in two minutes.
    seconds = max(5, len(living) * EARLIER_READS // EARLIER_RATE)
    bench(options, living, gateways[:4], "--clients", 4, "--rate", EARLIER_RATE, "--warmup", 0, "--seconds", seconds)
    cpu, found = [], {}
    queries = random.choices(living, k=50_000)

    def restart_and_read():
        for gateway in cluster.gateways[1:]:
            os.kill(gateway["pid"], signal.SIGKILL)
        time.sleep(0.5)
        for gateway in cluster.gateways[1:]:
            restarted = subprocess.Popen(gateway["command"], stderr=subprocess.DEVNULL)
            cluster.restarted[gateway["address"]], gateway["pid"] = restarted, restarted.pid
        # The last gateway gets no queries, so all that it does is load hints.
        readers = gateways[1:-1]
        watcher = threading.Thread(target=lambda: found.update(idle=watch_loading(cluster.gateways[-1])))
        watcher.start()
        lab.wait_until(lambda: all(map(answers, readers)), "the gateways")
        load = ["--clients", len(readers), "--rate", 200, "--warmup", 0, "--seconds", 30]
        found.update(bench(options, queries, readers, *load))
        watcher.join()

    restarter = threading.Thread(target=restart_and_read)
    start = lab.at_second(5, restarter.start)

    def on_line(line):
        cpu.append((time.monotonic(), [lab.cpu_seconds(server) for server in cluster.servers.values()]))
        start(line)

    load = ["--clients", 2, "--rate", options.rate, "--warmup", 0, "--seconds", 40]
    bystander = bench(options, queries[::-1], gateways[:1], *load, on_line=on_line)
    restarter.join()
    busiest = [max(b - a for a, b in zip(old, new)) / (t1 - t0) for (t0, old), (t1, new) in zip(cpu, cpu[1:])]
    return {
        "displaced": displaced,
        "busiest_server_cpu_percent": [round(100 * share) for share in busiest],
        "bystander_longest_ms": [round(second["max_ms"]) for second in bystander["timeline"]],
        "bystander_fanout": round(bystander["fanout"], 2),
        "restarted_fanout": [round(second["fanout"], 2) for second in found["timeline"]],
        "idle_gateway": found["idle"],
    } | {name: bystander[name] + found[name] for name in ("errors", "wrong_answers")}


def watch_loading(gateway):
    """What a gateway that has just been started does in 20 s."""
    began, samples = time.monotonic(), []
    while time.monotonic() - began < 20:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{gateway['http']}/metrics") as page:
            hints = int(re.search(r"^huddle_\w*hints (\d+)", page.read().decode(), re.MULTILINE)[1])
            samples.append((round(time.monotonic() - began, 1), hints))
        time.sleep(0.1)
    held = samples[-1][1]
    return {
        "hints": held,
        "seconds_to_99_percent": next(seconds for seconds, hints in samples if hints >= 0.99 * held),
        "bytes_received": bytes_received(gateway),
        "cpu_seconds": round(lab.cpu_seconds(gateway), 2),
    }


def bytes_received(process):
    """On the connections that it has open. It needs `ss`."""
    sockets = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    return sum(map(int, re.findall(rf"pid={process['pid']},.* bytes_received:(\d+)", sockets)))


def answers(gateway):
    with contextlib.suppress(OSError):
        return lab.call(gateway, "EXISTS", 0) == "1"


def main():
    rows = {row.__name__: row for row in (rate, beside, storm, herd)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("row", choices=rows)
    parser.add_argument("--servers", type=int, default=30)
    parser.add_argument("--gateways", type=int, default=5)
    parser.add_argument("--gateway", help="HOST:PORT,...")
    parser.add_argument("--items", type=int, default=200_000)
    parser.add_argument("--value-bytes", type=int, default=2048)
    parser.add_argument("--scattered", action="store_true", help="for rate: order items from all over")
    parser.add_argument("--movers", type=int, default=256, help="orders under way at once")
    parser.add_argument("--rate", type=int, default=1000, help="queries a second beside a storm or a herd")
    parser.add_argument("--read-percent", type=float, default=100)
    parser.add_argument("--hint-bytes", type=int, default=64 << 20, help="for each gateway")
    parser.add_argument("--inbound-rate", type=int, default=16 << 20)
    parser.add_argument("--seconds", type=int, default=70, help="how long a rate is measured")
    parser.add_argument("--by", choices=("orders", "ledgers"), default="orders", help="who makes the storm")
    parser.add_argument("--target-cores", type=core_range, help="FIRST-LAST: four or more, for the storm's target")
    parser.add_argument("--reader-cores", type=core_range, help="FIRST-LAST, for the client that times it")
    parser.add_argument("--program", default=lab.PROGRAM)
    options = parser.parse_args()
    lab.prepare()

    settings = ["--inbound-rate", options.inbound_rate, "--gateways", options.gateways, "--gateway-arg=--threads=1"]
    settings.append(f"--gateway-arg=--hint-bytes={options.hint_bytes}")
    if options.by == "ledgers":
        # So that a ledger can want every item of its cell to move.
        settings += ["--evidence-bytes", 16 << 20]
    local = contextlib.nullcontext() if options.gateway else lab.Huddle(options.program, options.servers, *settings)
    with local as cluster:
        gateways = (options.gateway or cluster.addresses).split(",")
        lab.call(gateways[0], "HUDDLE.ADMIN", "BUDGET", BUDGET)
        if options.row != "beside":
            bench(options, [keys_of(0)], gateways, "--load-only", load="all")
        print(json.dumps(rows[options.row](options, cluster, gateways)))


if __name__ == "__main__":
    main()
