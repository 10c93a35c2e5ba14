"""Scenarios about backup and restore."""

import json
import subprocess
import time

import cuts
import faults
from beside import beside
from catalogue import Catalogue, entries_of
from load import CONTENDED, ITEMS, SHARED
from record import Client, name_of
from structures import Session, is_error

KEYS = ITEMS + SHARED + CONTENDED


def backups(run):
    """Backups follow one another, and some are killed, while items move, cells are drained and everything fails."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    catalogue, path, client = Catalogue(run, 3000), run.folder / "shop.backup", Client(run.record, "backup")
    run.start_load("--clients", "4", "--write-once", "0.01", census=False)

    def saver(_session, gateway, rng):
        start, words = (
            time.monotonic(),
            ["backup", "--gateway", gateway(), "--to", path, "--connections", rng.choice([1, 8])],
        )
        try:
            result = run.huddle(*words, timeout=rng.choice([150, 150, rng.uniform(0.01, 0.3)]))
        except subprocess.TimeoutExpired:
            run.count("backups killed")
            is_whole = not path.exists() or run.huddle("restore", "--from", path, "--check").returncode == 0
            return run.expect("an interrupted backup leaves a whole file", is_whole, "damaged")
        run.expect("a backup goes on through faults", result.returncode == 0, result.stderr[-300:])
        end, entries = time.monotonic(), list(entries_of(path))
        found = dict(entries)
        run.expect("a backup has each key once", len(found) == len(entries), f"{len(entries) - len(found)} repeats")
        catalogue.expect("a backup has every lasting item", found)
        if result.returncode == 0:  # to the checker, it is one long read of every key
            names = [name_of(key, found.get((0, key), [None])[0]) for key in KEYS]
            print(json.dumps({"start": start, "end": end, "command": ["MGET", *KEYS], "reply": names}), file=client.log)
            run.count("backups made")
        time.sleep(0.3)

    def drain(cluster, rng):
        if len(cluster.cells()) == 4:
            cluster.call("HUDDLE.ADMIN", "DRAIN", rng.choice(list(cluster.cells())))

    with beside(run, saver, catalogue.mover(), client_type=Session):
        run.inflict_all(faults.ALL + cuts.ALL[:5] + [drain] * 2)


def restores(run):
    """A backup is restored again and again over changed keys, while items move and everything fails."""
    run.start("--servers", 12)
    catalogue, path = Catalogue(run, 3000, size=3000), run.folder / "shop.backup"
    run.huddle("backup", "--gateway", run.any_gateway(), "--to", path)
    whole, damaged = path.read_bytes(), run.folder / "damaged.backup"
    run.start_load("--clients", "3", "--write-once", "0.01", census=False)

    def restorer(session, gateway, rng):
        for database, key in rng.sample(list(catalogue.items), 40):
            [reply] = session.send(
                gateway(), database, [rng.choice([["DEL", key], ["SET", key, "changed", "EX", 999]])]
            )
            if is_error(reply):  # it may yet be applied
                del catalogue.items[database, key]
                break
        result = run.huddle("restore", "--gateway", gateway(), "--from", path, "--json")
        run.expect("a restore goes on through faults", result.returncode == 0, result.stderr[-300:])
        catalogue.expect("a restore brings back every item, with its type and expiry")
        run.count("restores")
        run.count("restored items sent again", json.loads(result.stdout or "{}").get("sent_again", 0))

    with beside(run, restorer, catalogue.mover(), client_type=Session):
        run.inflict_all(faults.ALL + cuts.ALL[:5])
    catalogue.ask(lambda place: [["DEL", place[1]]])
    for at in 0, 13, 30, len(whole) // 2, len(whole) - 30, len(whole) - 1:
        for content in whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]:
            damaged.write_bytes(content)
            result = run.huddle("restore", "--gateway", run.any_gateway(), "--from", damaged)
            run.expect("a damaged backup is refused, and writes nothing", result.returncode == 1, f"{at}: {result}")
    run.expect("a damaged backup is refused, and writes nothing", not catalogue.read(), "keys were written")


ALL = [backups, restores]
