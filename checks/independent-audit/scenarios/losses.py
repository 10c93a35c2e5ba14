"""Scenarios that follow the guide after a whole cell, or the coordinator, is lost."""

import json
import time

import faults
from catalogue import DATABASES, Catalogue, entries_of
from cluster import wait_for
from expectations import admin, await_mend, recover
from load import CONTENDED, ITEMS, SHARED
from structures import is_error

KEYS = ITEMS + SHARED + CONTENDED


def allow_loss(run):
    """Lets each key of the load be lost once, as if by a delete of unknown outcome. The catalogue is checked exactly."""
    with open(run.record / "loss.jsonl", "a") as log:
        for key in KEYS:
            now = time.monotonic()
            print(json.dumps({"start": now, "end": now, "command": ["DEL", key], "broken": "made up"}), file=log)


def lose_cell(run, catalogue, number, path, with_coordinator):
    """Follows the guide. Items move until the cell is lost, except for the catalogue's."""
    cluster, session, owners = run.cluster, catalogue.session, catalogue.owners()
    lost, victims = {place for place, cell in owners.items() if cell == number}, cluster.cells()[number]
    hosts = [host for host in cluster.coordinators() if host not in victims] if with_coordinator else []
    shown = run.huddle("recover", "--json", "--seeds", ",".join(server.peer_address for server in cluster.servers))
    verdicts = {cell["verdict"] for cell in json.loads(shown.stdout)["cells"]}
    run.expect("a running cell isn't given up", verdicts == {"whole"}, shown.stdout)
    allow_loss(run)
    faults.stop_all(victims + hosts)
    for server in victims + hosts:
        server.wipe()
    for host in hosts:
        host.start()
    time.sleep(1.5)
    database, key = min(lost)
    [reply] = session.send(run.any_gateway(), database, [["EXISTS", key]])
    run.expect("a lost cell's keys are unavailable, not absent", is_error(reply), f"{key}: {reply}")
    before = path.read_bytes()
    result = run.huddle("backup", "--gateway", run.any_gateway(), "--to", path, "--retry-for", 2)
    run.expect(
        "a backup that can't read a cell fails", result.returncode and path.read_bytes() == before, result.stdout
    )
    plan = recover(run, lost=[number])
    for fault in run.rng.sample([faults.kill_leader, faults.stutter, faults.kill_coordinators, faults.kill_gateway], 2):
        fault(cluster, run.rng)
    await_mend(run, plan)
    catalogue.expect("a recovery loses exactly the items that the cell owned", without=lost)
    report = json.loads(run.huddle("backup", "--gateway", run.any_gateway(), "--to", path, "--json").stdout)
    kept = report["earlier_backup_kept_as"]
    run.expect("a backup from before a recovery is kept", kept, str(report))
    catalogue.expect("a backup has every lasting item", dict(entries_of(path)), without=lost)
    for server in victims:
        server.start()
    admin(run, "add-cell")
    run.await_everyone("a recovery")
    return kept


def lost_cells(run, with_coordinator=False):
    """A cell loses all three disks in the middle of moves. It is given up under faults, replaced and refilled."""
    run.start("--servers", 12, "--server-arg=--replace-after=0", "--placement", "hash")
    catalogue, path = Catalogue(run, 1200), run.folder / "shop.backup"
    catalogue.scatter(range(4))
    run.huddle("backup", "--gateway", run.any_gateway(), "--to", path)
    newer = [place for place, (value, expiry) in catalogue.items.items() if isinstance(value, str) and expiry < 0]
    run.start_load("--clients", "4", "--write-once", "0", "--cells", "5", census=False)
    number, owners = run.rng.randrange(4), catalogue.owners()
    for database, key in [place for place in newer if owners[place] != number][:50]:
        catalogue.session.insist(run.any_gateway, database, [["SET", key, "newer"]])
        catalogue.items[database, key] = "newer", -1
    run.count("faults", 3)
    kept = lose_cell(run, catalogue, number, path, with_coordinator)
    run.huddle("restore", "--gateway", run.any_gateway(), "--from", kept, "--only-missing")
    catalogue.expect("--only-missing refills the lost items, and keeps newer values")
    run.inflict(faults.kill_everything)
    catalogue.expect("--only-missing refills the lost items, and keeps newer values")
    for database in DATABASES:
        [size] = catalogue.session.insist(run.any_gateway, database, [["DBSIZE"]])
        run.expect("after a recovery each key is counted once", size == 600, f"{size} in database {database}")


def lost_cell_and_coordinator(run):
    """As `lost_cells`, but the coordinator's three disks are lost at the same moment."""
    lost_cells(run, with_coordinator=True)


def written_off_returns(run):
    """A given-up cell's servers start again on their folders, just as a gateway wakes that has missed it all."""
    run.start("--servers", 12, "--server-arg=--replace-after=0", "--placement", "hash")
    cluster, catalogue = run.cluster, Catalogue(run, 600)
    catalogue.scatter(range(4))
    run.start_load("--clients", "4", "--write-once", "0", census=False)
    lost, victims = {place for place, cell in catalogue.owners().items() if cell == 3}, cluster.cells()[3]
    allow_loss(run)
    faults.stop_all(victims)
    time.sleep(9)
    sleeper = cluster.gateways[1]
    run.put_to_sleep(sleeper)
    plan = recover(run, lost=[3])
    await_mend(run, plan)
    run.inflict(lambda *_: (faults.restart(victims, 0), time.sleep(run.rng.random()), run.wake(sleeper)))
    for fault in faults.kill_everything, faults.kill_coordinators, faults.kill_gateway:
        catalogue.expect("a recovery loses exactly the items that the cell owned", without=lost)
        run.inflict(fault)


def old_coordinator_returns(run):
    """The coordinator's hosts are stopped and a recovery replaces it. They return with their disks, and cells come and go."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    run.start_load("--clients", "4", "--write-once", "0.02", "--cells", "8")

    def rebuild(cluster, rng):
        hosts = cluster.coordinators()
        cluster.call("HUDDLE.ADMIN", "DRAIN", rng.choice(list(cluster.cells())))
        faults.restart(hosts, 0, lambda: recover(run))

    run.inflict(rebuild)
    run.inflict_all()
    ended = wait_for(
        lambda: [cell["stage"] for cell in run.cluster.status()["cells"] if cell["servers"]] == ["active"] * 3, 120
    )
    run.expect("drains end", ended, str(run.cluster.status()["cells"]))


def lost_while_draining(run):
    """Twice a cell is lost for good half-way through a drain: the draining one, and one that takes its items."""
    run.start("--servers", 15, "--server-arg=--replace-after=0", "--placement", "hash", "--move-budget", 3000)
    cluster, catalogue, path = run.cluster, Catalogue(run, 9000), run.folder / "shop.backup"
    catalogue.scatter(range(5))
    run.huddle("backup", "--gateway", run.any_gateway(), "--to", path)
    run.start_load("--clients", "3", "--write-once", "0", "--cells", "5", census=False)
    for is_own in run.rng.sample([True, False], 2):
        hosts = set(cluster.coordinators())
        number = run.rng.choice([n for n, cell in cluster.cells().items() if len(hosts & set(cell)) <= 1])
        victims = cluster.cells()[number]
        admin(run, "drain", number if is_own else run.rng.choice([n for n in cluster.cells() if n != number]))
        time.sleep(run.rng.uniform(0.2, 2))
        admin(run, "pause")
        time.sleep(5)
        stages = [cell["stage"] for cell in cluster.status()["cells"] if cell["servers"]]
        run.expect("a drain really was under way", set(stages) != {"active"}, str(stages))
        lost = {place for place, cell in catalogue.owners().items() if cell == number}
        allow_loss(run)
        faults.stop_all(victims)
        for server in victims:
            server.wipe()
        plan = recover(run, lost=[number])
        admin(run, "resume")
        run.count("faults")
        await_mend(run, plan)
        catalogue.expect("a recovery loses exactly the items that the cell owned", without=lost)
        run.inflict(lambda *_: faults.restart(victims, 0))
        ended = wait_for(lambda: all(c["stage"] == "active" for c in cluster.status()["cells"] if c["servers"]), 150)
        run.expect("drains end", ended, str(cluster.status()["cells"]))
        catalogue.expect("a recovery loses exactly the items that the cell owned", without=lost)
        admin(run, "add-cell")
        run.huddle("restore", "--gateway", run.any_gateway(), "--from", path, "--only-missing")
        catalogue.expect("--only-missing refills the lost items, and keeps newer values")
        run.await_everyone("a recovery")


ALL = [lost_while_draining, lost_cells, lost_cell_and_coordinator, written_off_returns, old_coordinator_returns]
