"""Scenarios with power cuts. Each server has an ext4 file system of its own, which is shut down without a flush."""

import itertools
import shutil
import signal
import subprocess
import time
from pathlib import Path

import faults
from beside import beside, write_all
from catalogue import Catalogue
from cluster import wait_for
from expectations import admin, recover
from harness.disks import make_disk, mount_again, shut_down
from record import Client
from scenarios.commands import structures
from scenarios.founding import bind, id_from, start_init
from scenarios.losses import allow_loss
from structures import CELLS

LAZY = "commit=600"  # so that the file system saves as little as it may by itself
LAZIER = LAZY + ",noauto_da_alloc"  # nor does a rename save the file's contents


def give_disks(run, options):
    faults.stop_all(run.cluster.servers)
    for server in run.cluster.servers:
        old, disk = server.dir, Path(server.dir + ".disk")
        make_disk(disk, "1G", options)
        server.dir = server.command[server.command.index("--dir") + 1] = str(disk / "data")
        shutil.move(old, server.dir)
        subprocess.run(["sync", "-f", disk], check=True)
        server.start()
    run.await_everyone("the move to new disks")


def cut_power(servers, options, meanwhile=lambda: None):
    """The disks go first, so that for a moment the servers also see their syncs fail."""
    disks = [Path(server.dir).parent for server in servers]
    for disk in disks:
        shut_down(disk)
    faults.stop_all(servers)
    for disk in disks:
        mount_again(disk, options)
    meanwhile()
    for server in servers:
        server.start()


def wipe_for_good(servers):
    """Without the sync, a power cut would bring the folders back."""
    for server in servers:
        server.wipe()
        subprocess.run(["sync", "-f", Path(server.dir).parent], check=True)


def power_cuts(run):
    """One server, a cell or everything loses power and all unsynced writes, also while recovering or rebuilding."""
    options = LAZY
    run.start("--servers", 6)
    give_disks(run, options)
    run.start_load("--clients", "4", "--cells", "2", "--sizes", "40", "2000", "30000")

    def one(cluster, rng):
        cut_power([faults.any_server(cluster, rng)], options)

    def cell(cluster, rng):
        cut_power(faults.any_cell(cluster, rng), options)

    def everything_twice(cluster, rng):
        cut_power(cluster.servers, options)
        time.sleep(rng.choice([0.05, 0.3, 1.5]))
        cut_power(cluster.servers, options)

    def while_rebuilding(cluster, rng):
        server = faults.any_server(cluster, rng)
        faults.restart([server], 0, server.wipe)
        time.sleep(rng.choice([0.1, 0.4, 1.5]))
        cut_power(cluster.servers, options)

    run.inflict_all([one, cell, everything_twice, while_rebuilding])


def sabotaged_syncs(run):
    """The same with `fsync` made to do nothing. It passes if the checks object."""
    source, library = run.folder / "nosync.c", run.folder / "nosync.so"
    source.write_text("int fsync(int file) { return 0; } int fdatasync(int file) { return 0; }")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    run.start("--servers", 6)
    run.must_fail = ["each key is linearizable"]
    for server in run.cluster.servers:
        server.command = ["env", f"LD_PRELOAD={library}", *server.command]
    give_disks(run, "commit=600")
    run.start_load("--clients", "4", "--cells", "2")
    run.inflict(lambda cluster, _: cut_power(cluster.servers, "commit=600"))
    time.sleep(3)


def power_founding(run):
    """The power fails within milliseconds of a founding, on the coordinator's hosts, some servers or all."""
    run.start("--servers", 6)
    give_disks(run, LAZIER)
    cluster, rng, end = run.cluster, run.rng, time.monotonic() + run.options.seconds
    hosts = cluster.coordinators()
    for gateway in cluster.gateways:
        bind(gateway, "any")

    while time.monotonic() < end:
        faults.restart(cluster.servers + cluster.gateways, 0, lambda: wipe_for_good(cluster.servers))
        time.sleep(1.2)
        init, start = start_init(run, cluster.servers, "--listen-for", 1, "--timeout", 40), time.monotonic()
        signs = [Path(server.dir, rng.choice(["identity", "map", "cell-0", "cell-1"])) for server in cluster.servers]
        while not any(map(Path.exists, signs)) and time.monotonic() < start + 5:
            time.sleep(0.0005)
        time.sleep(rng.choice([0, 0, 0.003, 0.02, 0.2]))
        run.count("cuts before init returned", init.poll() is None)
        cut_power(rng.choice([cluster.servers, hosts, rng.sample(cluster.servers, rng.choice([1, 2, 4]))]), LAZIER)
        ids = [id_from(init), id_from(start_init(run, cluster.servers, "--listen-for", 1, "--timeout", 40))]
        run.expect("a founding that is cut short ends in one cluster", ids[1] and ids[0] in (None, ids[1]), str(ids))
        run.inflict(lambda *_: None)
        catalogue = Catalogue(run, 60)
        run.inflict(lambda *_: cut_power(cluster.servers, LAZIER))
        catalogue.expect("a new cluster keeps its first writes (1)")


def power_drains(run):
    """The power fails just after a cell is drained or added, while the coordinator's seats move. All commands run."""
    run.start("--servers", 9, "--server-arg=--replace-after=0")
    give_disks(run, LAZIER)

    def stages():
        cells = [cell for cell in run.cluster.status()["cells"] if cell["servers"]]
        CELLS[:] = [cell["id"] for cell in cells]
        return [cell["stage"] for cell in cells]

    def change(cluster, rng):
        hosts, cells = cluster.coordinators(), cluster.cells()
        number = max(cells, key=lambda number: len(set(cells[number]) & set(hosts)))
        cluster.call("HUDDLE.ADMIN", *(["DRAIN", number] if len(cells) == 3 else ["ADD-CELL"]))
        for _ in range(2):
            time.sleep(rng.choice([0, 0.05, 0.3, 1, 2]) * rng.uniform(0.5, 1.5))
            cut_power(rng.choice([cluster.servers, hosts, cells[number], [rng.choice(hosts)]]), LAZIER)
        done = wait_for(lambda: stages() == ["active"] * (5 - len(cells)), 120)
        run.expect("growing and draining finish", done, str(cluster.status()["cells"]))

    with structures(run):
        run.inflict_all([change])


def power_bulk(run):
    """The power fails while tens of MB a second are overwritten, so that logs are purged and tables are rebuilt."""
    run.start("--servers", 6)
    give_disks(run, LAZIER)
    run.start_load("--clients", "2", "--cells", "2")
    keys = [f"bulk:{n}" for n in range(300)]
    write_all(run, Client(run.record, "bulkloader"), keys, 40)

    def bulk_writer(client, gateway, rng):
        client.call(gateway(), "SET", rng.choice(keys), client.fresh(rng.choice([9000, 100_000, 400_000])))
        client.call(gateway(), "GET", rng.choice(keys))

    def after_a_while(cluster, rng):
        time.sleep(rng.uniform(2, 10))
        cut_power(rng.choice([cluster.servers, faults.any_cell(cluster, rng)]), LAZIER)

    def while_catching_up(cluster, rng):
        server = faults.any_server(cluster, rng)
        faults.restart([server], rng.choice([0, 12]), rng.choice([server.wipe, lambda: None]))
        time.sleep(rng.uniform(0.2, 2))
        cut_power(rng.choice([cluster.servers, [server]]), LAZIER)

    with beside(run, *[bulk_writer] * 4):
        run.inflict_all([after_a_while, while_catching_up])


def power_after_changes(run):
    """A cell that hosts the coordinator is drained and added again. Only some seconds later does all power fail."""
    run.start("--servers", 9, "--server-arg=--replace-after=0")
    give_disks(run, LAZIER)
    run.start_load("--clients", "3", "--write-once", "0.02", "--cells", "12")

    def has_active(count):
        return [cell["stage"] for cell in run.cluster.status()["cells"] if cell["servers"]] == ["active"] * count

    def change(cluster, rng):
        hosts, cells = set(cluster.coordinators()), cluster.cells()
        number = rng.choice([number for number, cell in cells.items() if hosts & set(cell)])
        for order, count in (["DRAIN", number], 2), (["ADD-CELL"], 3):
            cluster.call("HUDDLE.ADMIN", *order)
            run.expect("growing and draining finish", wait_for(lambda: has_active(count), 120), str(order))
        time.sleep(rng.choice([0, 0.5, 2, 4]))
        for servers in rng.choice([[], [cells[number]]]) + [cluster.servers]:
            cut_power(servers, LAZIER)
            time.sleep(3)

    run.inflict_all([change])


def power_after_orders(run):
    """All power fails soon after a server is replaced, or a recovery has replaced the coordinator or given up a cell."""
    run.start("--servers", 13, "--server-arg=--replace-after=0", "--placement", "hash")
    give_disks(run, LAZIER)
    cluster, rng, catalogue = run.cluster, run.rng, Catalogue(run, 600)
    catalogue.scatter(range(4))
    run.start_load("--clients", "3", "--write-once", "0", "--cells", "5", census=False)

    def cut_soon():
        time.sleep(rng.choice([0, 0.3, 2, 4]))
        cut_power(cluster.servers, LAZIER)

    def replace(_cluster, _rng):
        server = rng.choice([faults.any_server(cluster, rng), *cluster.coordinators()])
        admin(run, "replace", cluster.servers.index(server))
        cut_soon()

    def rebuild(_cluster, _rng):
        faults.stop_all(cluster.coordinators())
        recover(run)
        cut_soon()

    def write_off(_cluster, _rng):
        faults.stop_all(victims)
        wipe_for_good(victims)
        recover(run, lost=[number])
        cut_soon()

    run.inflict_all([replace, replace, replace, rebuild])
    catalogue.expect("fixed items are unchanged (1, 2)")
    hosts = set(cluster.coordinators())
    number, victims = min(cluster.cells().items(), key=lambda pair: len(hosts & set(pair[1])))
    lost = {place for place, cell in catalogue.owners().items() if cell == number}
    allow_loss(run)
    run.inflict(write_off)
    run.expect("a recovery ends", wait_for(lambda: not cluster.status()["recovery"], 90), "no")
    admin(run, "add-cell")
    run.inflict(lambda *_: cut_soon())
    catalogue.expect("a recovery loses exactly the items that the cell owned", without=lost)


def power_after_relocation(run):
    """The coordinator's hosts move to new ports, one at a time, as the guide allows. Soon after, all power fails."""
    run.start("--servers", 9, "--server-arg=--replace-after=0")
    give_disks(run, LAZIER)
    run.start_load("--clients", "3", "--cells", "3")
    ports = itertools.count(18100)

    def relocate(cluster, rng):
        for server in rng.sample(cluster.coordinators(), rng.choice([1, 2, 3])):
            server.stop(signal.SIGTERM)
            server.address, server.peer_address = (f"127.0.0.1:{next(ports)}" for _ in range(2))
            for option, address in ("--listen", server.address), ("--peer-listen", server.peer_address):
                server.command[server.command.index(option) + 1] = address
            server.start()
            run.await_everyone("a change of address")
        time.sleep(rng.choice([0.5, 2, 4]))
        cut_power(cluster.servers, LAZIER)

    run.inflict_all([relocate])


ALL = [
    power_cuts,
    power_after_relocation,
    power_after_orders,
    power_after_changes,
    power_bulk,
    power_founding,
    power_drains,
    sabotaged_syncs,
]
