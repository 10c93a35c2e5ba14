"""Scenarios about backup, restore and import."""

import json
import os
import re
import subprocess
import time

import cuts
import faults
from beside import beside
from catalogue import Catalogue, entries_of
from check_structures import REDIS_PORT, redis
from cluster import Cluster, wait_for
from expectations import admin
from load import CONTENDED, ITEMS, SHARED
from harness.disks import make_disk, mount_again, shut_down
from record import Client, name_of
from scenarios.power import LAZY
from structures import Session, is_error

KEYS = ITEMS + SHARED + CONTENDED

UNMOVED = ["--placement", "hash"]


def saver_of(run, catalogue):
    """A step for `beside`: makes a backup, or kills one, and checks the file."""
    path, client = run.folder / "shop.backup", Client(run.record, "backup")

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

    return saver


def backups(run):
    """Backups follow one another, and some are killed, while items move, cells are drained and everything fails."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    catalogue = Catalogue(run, 3000)
    run.start_load("--clients", "4", "--write-once", "0.01", census=False)

    def drain(cluster, rng):
        if len(cluster.cells()) == 4:
            cluster.call("HUDDLE.ADMIN", "DRAIN", rng.choice(list(cluster.cells())))

    with beside(run, saver_of(run, catalogue), catalogue.mover(), client_type=Session):
        run.inflict_all(faults.ALL + cuts.ALL[:5] + [drain] * 2)


def spoil(catalogue, session, gateway, rng):
    """Deletes or changes some items."""
    for database, key in rng.sample(list(catalogue.items), 40):
        [reply] = session.send(gateway(), database, [rng.choice([["DEL", key], ["SET", key, "changed", "EX", 999]])])
        if is_error(reply):  # it may yet be applied
            del catalogue.items[database, key]
            break


def expect_only_doubts_to_differ(run, catalogue, message):
    """The message counts the keys in doubt, and names the first few."""
    count, found = int(re.search(r"(\d+) keys \(", message)[1]), catalogue.read()
    named = re.findall(r'"(.*?)" in database (\d+)', message)
    wrong = [place for place, item in catalogue.items.items() if found.get(place) != item]
    unnamed = [(n, key) for n, key in wrong if (key.encode("unicode_escape").decode(), str(n)) not in named]
    run.expect("a load writes every key that isn't in doubt", len(unnamed) <= count - len(named), str(unnamed[:5]))


def load(run, catalogue, has_mover, *words):
    """Restores or imports. If it names keys that moved while their writes were in doubt, it is run again."""
    for _ in range(3):
        result = run.huddle(*words, "--json")
        if not has_mover or result.returncode != 1 or "may or may not have been written" not in result.stderr:
            break
        run.count("runs that left keys in doubt")
        expect_only_doubts_to_differ(run, catalogue, result.stderr)
    return result


def restores(run, has_mover=True):
    """A backup is restored again and again over changed keys, while items move and everything fails."""
    run.start("--servers", 12, *[] if has_mover else UNMOVED)
    catalogue, path = Catalogue(run, 3000, size=3000), run.folder / "shop.backup"
    run.huddle("backup", "--gateway", run.any_gateway(), "--to", path)
    whole, damaged = path.read_bytes(), run.folder / "damaged.backup"
    run.start_load("--clients", "3", "--write-once", "0.01", census=False)

    def restorer(session, gateway, rng):
        spoil(catalogue, session, gateway, rng)
        result = load(run, catalogue, has_mover, "restore", "--replace", "--gateway", gateway(), "--from", path)
        run.expect("a restore goes on through faults", result.returncode == 0, result.stderr[-300:])
        catalogue.expect("a restore brings back every item, with its type and expiry")
        run.count("restores")
        run.count("restored items sent again", json.loads(result.stdout or "{}").get("sent_again", 0))

    with beside(run, restorer, *[catalogue.mover()] * has_mover, client_type=Session):
        run.inflict_all(faults.ALL + cuts.ALL[:5])
    catalogue.ask(lambda place: [["DEL", place[1]]])
    for at in 0, 13, 30, len(whole) // 2, len(whole) - 30, len(whole) - 1:
        for content in whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]:
            damaged.write_bytes(content)
            result = run.huddle("restore", "--gateway", run.any_gateway(), "--from", damaged)
            run.expect("a damaged backup is refused, and writes nothing", result.returncode == 1, f"{at}: {result}")
    run.expect("a damaged backup is refused, and writes nothing", not catalogue.read(), "keys were written")


def imports(run, has_mover=True):
    """A real Redis is imported again and again over changed keys, while items move and everything fails."""
    run.start("--servers", 12, *[] if has_mover else UNMOVED)
    catalogue, url = Catalogue(run, 3000, size=3000), f"redis://127.0.0.1:{REDIS_PORT}"
    run.start_load("--clients", "3", "--write-once", "0.01", census=False)
    unfit = [
        ["XADD", "stream", "*", "a", "1"],
        ["SET", "k" * 481, "v"],
        ["SET", "big", "v" * (2**24 + 1)],
    ]

    def importer(session, gateway, rng):
        spoil(catalogue, session, gateway, rng)
        result = load(run, catalogue, has_mover, "import", "--replace", "--allow-skipped", "--gateway", gateway(), "--from", url)
        run.expect("an import goes on through faults", result.returncode == 0, result.stderr[-300:])
        catalogue.expect("an import brings every item, with its type and expiry")
        counts = [json.loads(result.stdout or "{}").get(field) for field in ("written", "skipped")]
        run.expect("an import counts what it wrote and skipped", counts == [3000, len(unfit)], result.stdout)
        run.count("imports")

    with redis() as source:
        for place in catalogue.items:
            for words in [["SELECT", place[0]], *catalogue.writes_of(place)]:
                source.call(list(map(str, words)))
        for words in unfit:
            source.call(words)
        with beside(run, importer, *[catalogue.mover()] * has_mover, client_type=Session):
            run.inflict_all(faults.ALL + cuts.ALL[:5])


def unmoved_restores(run):
    """As `restores`, but the backup's items stay where they are, so every restore must succeed at once."""
    restores(run, has_mover=False)


def unmoved_imports(run):
    """The same for `imports`."""
    imports(run, has_mover=False)


def backup_files(run):
    """The backup's own disk fills up and loses power. The file then fills a smaller cluster, which first lacks room."""
    run.start("--servers", 12)
    catalogue, disk = Catalogue(run, 3000, size=3000), run.folder / "disk"
    catalogue.scatter(range(4))
    path, promise = disk / "shop.backup", "the path always has the earlier backup, or the whole new one"
    make_disk(disk, "32M", LAZY)
    words = [run.options.program, "backup", "--gateway", run.any_gateway(), "--to", path]
    for turn in range(20):
        before = dict(catalogue.items)
        catalogue.items[4, "fixed:1"] = f"turn {turn}", -1
        catalogue.session.insist(run.any_gateway, 4, catalogue.writes_of((4, "fixed:1")))
        backups = [subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for _ in range(2)]
        wait_for(lambda: all(one.poll() is not None for one in backups), run.rng.choice([60, 0.01]) if turn else 60)
        shut_down(disk)
        is_done = 0 in [one.wait() for one in backups]
        mount_again(disk, LAZY)
        run.count("faults")
        found = dict(entries_of(path)) if run.huddle("restore", "--from", path, "--check").returncode == 0 else {}
        run.expect(promise, found == catalogue.items or not is_done and found == before, f"turn {turn}, {is_done}")
        catalogue.items = found or catalogue.items
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=64K"], capture_output=True, check=False)
    os.truncate(disk / "filler", (disk / "filler").stat().st_size - 2**20)
    whole, result = path.read_bytes(), run.huddle(*words[1:])
    run.expect(promise, result.returncode == 1 and path.read_bytes() == whole, f"on a full disk: {result}")

    run.cluster.close()
    run.cluster = Cluster(run.options.program, run.folder / "small", 0, ["--servers", 6, "--capacity", 1_000_000])
    result = run.huddle("restore", "--gateway", run.any_gateway(), "--from", path)
    run.expect("a restore without room stops with FULL", result.returncode and "FULL" in result.stderr, str(result))
    admin(run, "capacity", "1GB")
    result = run.huddle("restore", "--gateway", run.any_gateway(), "--from", path, "--only-missing")
    run.expect("a restore can be run again", result.returncode == 0, result.stderr[-300:])
    run.inflict(faults.kill_everything)
    catalogue.expect("a backup fills a cluster of another size")


ALL = [backups, restores, imports, unmoved_restores, unmoved_imports, backup_files]
