"""Scenarios about reading threads."""

import subprocess
import sys
import time
from pathlib import Path

import faults
from beside import beside, write_all
from expectations import check_pipelines
from record import Client

FREEZE = Path(__file__).parent.parent / "freeze.py"
RACED = [f"raced:{n}" for n in range(12)]


def threads_of(process):
    """Each thread's name, by its id."""
    return {
        int(path.parent.name): path.read_text().strip() for path in Path(f"/proc/{process.pid}").glob("task/*/comm")
    }


def readers_of(server):
    return [thread for thread, name in threads_of(server).items() if name.startswith("read-")]


def freeze(times, seconds, threads):
    assert threads, "no thread has that name"
    subprocess.run([sys.executable, FREEZE, *map(str, [times, seconds, *threads])], check=True)


def racing_writer(client, gateway, rng):
    """Values change their size, so that their old places are soon used again."""
    key = rng.choice(RACED)
    client.call(gateway(), "SET", key, client.fresh(rng.choice([40, 2000, 2000, 9000, 70_000])))
    client.call(gateway(), "GET", key)


def racing_reader(client, gateway, rng):
    client.call(gateway(), "MGET", *rng.sample(RACED, 6))
    if rng.random() < 0.02:
        client.call(gateway(), "HUDDLE.MOVE", rng.randrange(2), *rng.sample(RACED, 4))


def frozen_threads(run):
    """With eight threads a server, single threads stop while the others go on, under writes to a few hot keys."""
    run.start("--servers", 6, threads=8)
    run.start_load("--clients", "3", "--cells", "2", "--pipeliners", "1")
    write_all(run, Client(run.record, "starter"), RACED, 40)

    def main_thread(cluster, rng):
        """Reading threads must answer nothing for which no peer has vouched."""
        freeze(1, 3.5, [faults.any_server(cluster, rng).pid])

    def all_but_readers(cluster, rng):
        server = faults.any_server(cluster, rng)
        freeze(3, rng.uniform(0.3, 1.2), set(threads_of(server)) - set(readers_of(server)))

    def readers(cluster, rng):
        """Often, to catch some in the middle of a read."""
        freeze(*rng.choice([(150, 0.02), (10, 0.3), (2, 2)]), readers_of(faults.any_server(cluster, rng)))

    def disk_threads(cluster, rng):
        name, threads = rng.choice(["log", "table"]), threads_of(faults.any_server(cluster, rng))
        freeze(1, 4, [thread for thread in threads if threads[thread] == name])

    def gateway_threads(cluster, rng):
        threads = list(threads_of(rng.choice(cluster.gateways[:2])))
        freeze(2, 1, rng.sample(threads, len(threads) // 2))

    with beside(run, *[racing_writer] * 2, *[racing_reader] * 3):
        time.sleep(3)
        paths = [f"/proc/{thread}/schedstat" for server in run.cluster.servers for thread in readers_of(server)]
        run.counts["reading threads woken 100 times"] = sum(int(Path(p).read_text().split()[2]) > 100 for p in paths)
        run.expect("reading threads really read", run.counts["reading threads woken 100 times"] >= 6, "they were idle")
        run.inflict_all([main_thread, all_but_readers, readers, readers, disk_threads, gateway_threads])
    check_pipelines(run)


ALL = [frozen_threads]
