"""Scenarios about `huddle init`, its misuse, and folders from another cluster of the same name."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import faults
from beside import beside
from catalogue import Catalogue
from cluster import wait_for
from expectations import recover
from structures import Session, is_error

ONE_CLUSTER = "init never founds a second cluster beside a running one"
SAME_ANSWERS = "a foreign disk changes no answer (2, 6)"


def start_init(run, seeds, *more):
    addresses = ",".join(server.peer_address for server in seeds)
    command = [run.options.program, "init", "--json", "--seeds", addresses, *map(str, more)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def id_from(init):
    """None if it failed."""
    output = init.communicate()[0]
    return json.loads(output)["cluster_id"] if init.returncode == 0 else None


def bind(gateway, cluster_id):
    gateway.command[gateway.command.index("--cluster-id") + 1] = cluster_id


def set_aside(run, suffix):
    """Stops every server, and leaves it without a folder."""
    faults.stop_all(run.cluster.servers)
    for server in run.cluster.servers:
        os.rename(server.dir, server.dir + suffix)


def racing_inits(run):
    """On empty servers, several inits run at once, while they and the servers are killed. One cluster results."""
    run.start("--servers", 7)
    cluster, rng, end = run.cluster, run.rng, time.monotonic() + run.options.seconds
    for gateway in cluster.gateways:
        bind(gateway, "any")
    while time.monotonic() < end:
        faults.restart(cluster.servers + cluster.gateways, 0, lambda: [server.wipe() for server in cluster.servers])
        inits = [start_init(run, rng.sample(cluster.servers, 3), "--listen-for", 1, "--timeout", 40) for _ in range(4)]
        time.sleep(rng.uniform(0.8, 1.6))
        inits[0].kill()
        rng.choice([faults.restart, faults.restart, faults.pause])(
            rng.sample(cluster.servers, rng.choice([1, 2, 7])), rng.random()
        )
        ids = [id_from(init) for init in inits] + [id_from(start_init(run, cluster.servers, "--timeout", 40))]
        run.expect("inits that race agree on one cluster", ids[-1] and len(set(ids) - {None}) == 1, str(ids))
        run.count("foundings")
        run.count("faults")
        for gateway in cluster.gateways:
            if not gateway.is_running():
                gateway.start()
        run.await_everyone("founding")
        catalogue = Catalogue(run, 60)
        run.inflict(faults.kill_everything)
        catalogue.expect("a new cluster keeps its first writes (1)")


def init_again(run):
    """Init runs again and again on a loaded cluster, through every fault. Then the coordinator's hosts are emptied."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    run.start_load("--clients", "4")
    cluster, first = run.cluster, id_from(start_init(run, run.cluster.servers))

    def founder(_client, _gateway, rng):
        found = id_from(start_init(run, rng.sample(cluster.servers, rng.choice([1, 3])), "--timeout", 10))
        run.expect(ONE_CLUSTER, found in (first, None), f"{found} beside {first}")
        run.count("inits answered", bool(found))
        time.sleep(0.2)

    def empty_coordinator(_cluster, _rng):
        hosts = cluster.coordinators()
        faults.restart(hosts, 0, lambda: [host.wipe() for host in hosts])
        found = id_from(start_init(run, hosts, "--timeout", 10))
        run.expect(ONE_CLUSTER, found in (first, None), f"{found} beside {first}")
        recover(run)

    with beside(run, founder, founder):
        run.inflict_all()
        run.inflict(empty_coordinator)
        run.inflict(faults.kill_everything)


def found_twice(run):
    """Every volume fails to mount, and somebody runs init. Then the real folders return, and the load starts.

    Each server is left with a `.foreign` folder beside its own, which has a later map and later terms.
    """
    run.start("--servers", 9)
    cluster, catalogue, session = run.cluster, Catalogue(run, 300), Session(run.record, "prober")
    first = id_from(start_init(run, cluster.servers))

    def expect_errors(gateways, promise):
        for gateway in gateways:
            replies = session.send(gateway.address, 4, [["EXISTS", "fixed:1"], ["SET", "new", "v"]])
            run.expect(promise, all(map(is_error, replies)), f"{gateway.name}: {replies}")

    set_aside(run, ".real")
    bind(cluster.gateways[1], "any")
    faults.restart(cluster.servers + cluster.gateways[1:], 0)
    time.sleep(3)
    expect_errors(cluster.gateways, "empty servers found nothing")
    refused = id_from(start_init(run, cluster.servers, "--timeout", 40))
    run.expect(ONE_CLUSTER, refused is None, f"it founded {refused} beside the first one's gateways")
    second = id_from(start_init(run, cluster.servers, "--timeout", 40, "--listen-for", 0))
    run.expect("init founds a cluster of empty servers", second not in (first, None), str(second))
    wait_for(cluster.gateways[1].is_ready, 20)
    for _ in range(4):
        faults.restart(cluster.servers, 0)
        wait_for(lambda: all(server.is_ready() for server in cluster.servers), 20)
    for number in range(20):
        session.insist(lambda: cluster.gateways[1].address, 4, [["HUDDLE.ADMIN", "BUDGET", 70_000 + number]])
        session.insist(lambda: cluster.gateways[1].address, 4, [["SET", f"fixed:{n}", "foreign"] for n in range(150)])
    expect_errors(cluster.gateways[::2], "a gateway stays with its cluster")
    set_aside(run, ".foreign")
    for server in cluster.servers:
        os.rename(server.dir + ".real", server.dir)
    run.inflict(lambda *_: faults.restart(cluster.servers + cluster.gateways[1:2], 0))
    catalogue.expect("the real folders serve again (1, 6)")
    run.start_load("--clients", "4", "--cells", "3", census=False)
    return catalogue


def foreign_folders(run):
    """After a second cluster was founded by mistake, servers start on its folders, one at a time."""
    catalogue, cluster = found_twice(run), run.cluster

    def foreign_folder(_cluster, rng):
        server = faults.any_server(cluster, rng)
        server.stop()
        os.rename(server.dir, server.dir + ".real")
        shutil.copytree(server.dir + ".foreign", server.dir)
        server.start()
        faults.restart([rng.choice(cluster.gateways[:2])], 0)
        time.sleep(4)
        run.expect("a foreign folder serves nothing (6)", not server.is_ready(), server.name)
        server.stop()
        has_data = any(b"foreign" in path.read_bytes() for path in server.files())
        run.expect("a foreign folder's data is kept (6)", has_data, server.name)
        server.wipe()
        os.rename(server.dir + ".real", server.dir)
        server.start()

    run.inflict_all([foreign_folder])
    catalogue.expect(SAME_ANSWERS)


def mix_folders(run, pattern):
    """A server has its own identity, and one part of a foreign folder. It may refuse to start; it is then emptied."""
    catalogue = found_twice(run)

    def foreign_part(cluster, rng):
        server = rng.choice([server for server in cluster.servers if any(Path(server.dir + ".foreign").glob(pattern))])
        server.stop()
        for part in Path(server.dir + ".foreign").glob(pattern):
            subprocess.run(["rm", "-rf", f"{server.dir}/{part.name}"], check=True)
            subprocess.run(["cp", "-a", part, server.dir], check=True)
        print(f"{server.name} has a foreign {pattern} at {time.time()}", flush=True)
        server.start()
        faults.restart([rng.choice(cluster.gateways[:2])], 0)
        time.sleep(4)
        catalogue.expect(SAME_ANSWERS)
        budget = cluster.status()["move_budget"]
        run.expect(
            "a foreign disk changes no setting", budget == 7500 * len(cluster.servers), f"the budget is {budget}"
        )
        faults.restart([server], 0, server.wipe)

    run.inflict_all([foreign_part])
    catalogue.expect(SAME_ANSWERS)


def foreign_map(run):
    """One server's `map` file is from another cluster of the same name."""
    mix_folders(run, "map")


def foreign_synced_map(run):
    """One server's `synced-map` file is from another cluster of the same name."""
    mix_folders(run, "synced-map")


def foreign_groups(run):
    """One server's `cell-N` and `coordinator` folders are from another cluster of the same name."""
    mix_folders(run, "c*")


ALL = [racing_inits, init_again, foreign_folders, foreign_map, foreign_synced_map, foreign_groups]
