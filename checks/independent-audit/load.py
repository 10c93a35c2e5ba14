#!/usr/bin/env python3
"""Loads a new, empty cluster with recording clients. Break the cluster meanwhile, by any means.

It runs for --seconds, or until a file named `stop` appears in the record's folder. Then, with the
cluster mended, it pauses moves and reads every key back through every gateway. `check.py` judges.
"""

import argparse
import json
import multiprocessing
import random
import time
from pathlib import Path

from check import READS, WRITES
from record import Client, keys_of, lines_of

SETS, SET_SIZE, QUERY_SIZE = 40, 30, 24
READ_BACK_BATCH = 40  # keys; derived: one command's values must fit a gateway thread's 4 MiB in `overload`
ITEMS = [f"item:{n}" for n in range(SETS * SET_SIZE)]
SHARED = [f"shared:{n}" for n in range(6)]  # in most queries and seldom written: worth copying
CONTENDED = [f"contended:{n}" for n in range(8)]  # written, deleted and moved all the time


def query(rng):
    """Most of one set, which overlaps the next and drifts by a key every 5 s, and shared keys."""
    first = rng.randrange(SETS) * SET_SIZE + int(time.monotonic() / 5)
    members = [ITEMS[(first + n) % len(ITEMS)] for n in range(SET_SIZE + 2)]
    return rng.sample(members, QUERY_SIZE) + rng.sample(SHARED, 3)


def update(client, gateway, rng, options, key):
    """One write of any kind, and often a read straight after it."""
    value, dice = client.fresh(rng.choice(options.sizes)), rng.random()
    if dice < 0.45:
        client.call(gateway(), "SET", key, value)
    elif dice < 0.65:
        seen = client.call(gateway(), "GET", key).get("reply")
        if seen and not seen.startswith("DAMAGED"):
            client.call(gateway(), "SET", key, value, "IFEQ", seen)
    elif dice < 0.80:
        client.call(gateway(), "SET", key, value, "NX")
    elif dice < 0.92:
        client.call(gateway(), "SET", key, value, "XX")
    else:
        client.call(gateway(), "DEL", key)
    if rng.random() < 0.5:
        client.call(gateway(), rng.choice(["GET", "GET", "EXISTS"]), key)


def reader(client, gateway, rng, _options):
    keys = query(rng) if rng.random() < 0.85 else rng.sample(CONTENDED + SHARED, 4)
    client.call(gateway(), rng.choice(["MGET", "MGET", "HUDDLE.FETCH"]), *keys)


def single_reader(client, gateway, rng, _options):
    """Reads one key, so that it goes on asking while the others wait for a broken cell."""
    client.call(gateway(), "GET", rng.choice(SHARED + SHARED + CONTENDED))


def writer(client, gateway, rng, options):
    dice = rng.random()
    if dice < options.write_once:
        client.call(gateway(), "SET", f"once:{client.name}:{client.serial}", client.fresh(40))
    elif dice < 0.25:
        pairs = [(key, client.fresh(rng.choice(options.sizes))) for key in rng.sample(ITEMS, 4)]
        client.call(gateway(), "MSET", *[word for pair in pairs for word in pair])
    else:
        keys = SHARED if dice < 0.26 else CONTENDED if dice < 0.5 else ITEMS
        update(client, gateway, rng, options, rng.choice(keys))


def pipeliner(client, gateway, rng, options):
    """Sends up to 40 commands at once: most on keys that only it writes, whose order can be checked."""
    own, sizes = [f"piped:{client.name}:{n}" for n in range(12)], options.sizes

    def command():
        key, other = rng.sample(own, 2)
        return rng.choice([
            ["GET", key], ["GET", key], ["EXISTS", key], ["MGET", *rng.sample(own, 4)],
            ["HUDDLE.FETCH", key, other], ["MGET", *query(rng)], ["DEL", key],
            ["SET", key, client.fresh(rng.choice(sizes)), *rng.choice([[], [], ["NX"], ["XX"]])],
            ["SET", key, client.fresh(rng.choice(sizes))],
            ["MSET", key, client.fresh(40), other, client.fresh(40)],
        ])  # fmt: skip

    commands = [command() for _ in range(rng.choice([3, 12, 38]))]
    if rng.random() < 0.3:
        commands.insert(rng.randrange(3), ["SET", rng.choice(CONTENDED), client.fresh(40)])
    if rng.random() < 0.1:
        commands.insert(rng.randrange(3), ["HUDDLE.MOVE", str(rng.randrange(options.cells)), *rng.sample(own, 6)])
    client.pipeline(gateway(), commands)
    time.sleep(0.02)


def mover(client, gateway, rng, options):
    keys = rng.sample(ITEMS, 4) + rng.sample(CONTENDED, 2)
    if rng.random() < 0.1:
        keys.append(rng.choice(SHARED))
    client.call(gateway(), "HUDDLE.MOVE", rng.randrange(options.cells), *keys)
    time.sleep(0.1)


def watcher(client, gateway, _rng, _options):
    client.call(gateway(), "HUDDLE.STATUS")
    time.sleep(0.3)


def locator(client, gateway, _rng, _options):
    """Sees items change owner, without relying on the cluster's own count of moves."""
    for at in range(0, len(ITEMS), 200):
        client.call(gateway(), "HUDDLE.LOCATE", *ITEMS[at : at + 200])
    time.sleep(1)


def run_client(step, number, options):
    client = Client(options.record, f"{step.__name__}{number}".replace("_", ""))
    rng = random.Random(f"{options.seed} {client.name}")
    stop, end = options.record / "stop", time.monotonic() + options.seconds
    while time.monotonic() < end and not stop.exists():
        step(client, lambda: rng.choice(options.gateways), rng, options)
        time.sleep(options.think)


def insist(client, gateway, *command, **notes):
    """Repeats a read or an order until it is answered, for up to 30 s."""
    end = time.monotonic() + 30
    while True:
        line = client.call(gateway, *command, **notes)
        if "reply" in line or time.monotonic() > end:
            return line
        time.sleep(0.2)


def keys_used(record):
    """Also those that were only read: a client that couldn't connect may have skipped their first write."""
    commands = (line["command"] for line in lines_of(record))
    return sorted({key for command in commands if command[0] in READS + WRITES for key in keys_of(command)})


def take_census(gateway, record):
    """Makes every key exist, so that no tombstone is left. Each cell must then count just its own."""
    client, keys = Client(record, "census"), keys_used(record)
    insist(client, gateway, "HUDDLE.ADMIN", "CAPACITY", 1 << 32)
    time.sleep(3)
    for at in range(0, len(keys), READ_BACK_BATCH):
        batch = keys[at : at + READ_BACK_BATCH]
        for key, name in zip(batch, insist(client, gateway, "MGET", *batch)["reply"]):
            if name is None:
                insist(client, gateway, "SET", key, client.fresh(40), "NX")
        insist(client, gateway, "HUDDLE.LOCATE", *batch, census=True)
    time.sleep(3)
    insist(client, gateway, "HUDDLE.STATUS", census=True)


def read_back(options):
    """With moves paused and finished: every key's value and owner, from every gateway."""
    client, first = Client(options.record, "final"), options.gateways[0]
    keys = keys_used(options.record)
    insist(client, first, "HUDDLE.ADMIN", "PAUSE")
    for _ in range(15):
        time.sleep(2)
        servers = insist(client, first, "HUDDLE.STATUS")["reply"]["servers"]
        if not any(server["up"] and server["open_moves"] for server in servers):
            break
    for gateway in options.gateways:
        for at in range(0, len(keys), READ_BACK_BATCH):
            for verb in ("MGET", "HUDDLE.LOCATE"):
                if "reply" not in insist(client, gateway, verb, *keys[at : at + READ_BACK_BATCH], final=True):
                    return
    time.sleep(2)
    insist(client, first, "HUDDLE.STATUS", final=True)
    if not options.no_census:
        take_census(first, options.record)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", required=True, type=lambda text: text.split(","))
    parser.add_argument("--record", required=True, type=Path, help="a new folder for the record")
    parser.add_argument("--cells", type=int, default=4, help="forced moves go to cells below this")
    parser.add_argument("--seconds", type=float, default=3600)
    parser.add_argument("--clients", type=int, default=12, help="readers, and as many writers")
    parser.add_argument("--pipeliners", type=int, default=0, help="clients that send many commands at once")
    parser.add_argument("--think", type=float, default=0.01, help="a client's rest between steps")
    parser.add_argument("--write-once", type=float, default=0.1, help="share of writes to new keys")
    parser.add_argument("--sizes", type=int, nargs="+", default=[40, 200, 600, 2000], help="of values")
    parser.add_argument("--no-census", action="store_true", help="the cluster has other keys too")
    parser.add_argument("--seed", default="1")
    options = parser.parse_args()
    options.record.mkdir(parents=True, exist_ok=True)
    clock = {"unix_minus_monotonic": time.time() - time.monotonic()}
    (options.record / "clock.json").write_text(json.dumps(clock))

    loader = Client(options.record, "loader")
    keys = ITEMS + SHARED + CONTENDED
    for at in range(0, len(keys), 50):
        pairs = [word for key in keys[at : at + 50] for word in (key, loader.fresh(200))]
        loader.call(options.gateways[0], "MSET", *pairs)

    steps = [reader, writer] * options.clients + [single_reader] * 4 + [mover, mover, watcher, locator]
    steps += [pipeliner] * options.pipeliners
    clients = [
        multiprocessing.Process(target=run_client, args=(step, number, options)) for number, step in enumerate(steps)
    ]
    for process in clients:
        process.start()
    for process in clients:
        process.join()
    read_back(options)
    if any(process.exitcode for process in clients):
        raise SystemExit("a client crashed, so the record is incomplete")


if __name__ == "__main__":
    main()
