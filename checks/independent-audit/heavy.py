"""Scenarios with storms of moves, too much load, and values of every size."""

import hashlib
import os
import subprocess
import time
from pathlib import Path

import faults
from beside import beside, gauges, write_all
from bounds import busiest_window
from fanout import Observer
from harder import READ_LIMIT, check_pipelines
from record import Client, Connection, GatewayError, lines_of
from scenarios import live_flips

LARGEST = 1 << 20
EDGES = [size + step for size in (1024, 2048, 4096, 8192, 65_536) for step in range(-64, 9, 4)]


def storm(run):
    """24 clients order large items to one cell that can't hold them, while it and their sources fail."""
    target, size, batch, rate = 3, 100_000, 6, 1_500_000
    run.start("--servers", 12, "--capacity", 16_000_000, "--inbound-rate", rate, "--move-budget", 200_000)
    run.start_load("--write-once", "0.02")
    keys = [f"bulk:{n}" for n in range(300)]
    write_all(run, Client(run.record, "bulkloader"), keys, size)

    def stormer(client, gateway, rng):
        client.call(gateway(), "HUDDLE.MOVE", target, *rng.sample(keys, batch), storm=True)
        time.sleep(0.1)

    def scatterer(client, gateway, rng):
        if time.monotonic() % 20 < 8:  # for the rest of the time, the target fills up
            client.call(gateway(), "HUDDLE.MOVE", rng.randrange(target), *rng.sample(keys, batch))
        time.sleep(0.2)

    def user(client, gateway, rng):
        client.call(gateway(), "SET", rng.choice(keys), client.fresh(size))
        client.call(gateway(), "MGET", *rng.sample(keys, 3))
        time.sleep(0.1)

    def at_target(fault):
        class Target:
            gateways = run.cluster.gateways

            def cells(self):
                return {target: run.cluster.cells()[target]}

        return lambda _cluster, rng: fault(Target(), rng)

    aimed = [
        faults.kill_leader, faults.pause_leader, faults.terminate_leader, faults.stutter, faults.wipe,
        faults.roll_back, faults.forget_beside_a_laggard, faults.kill_cell_and_roll_one_back,
    ]  # fmt: skip
    with beside(run, *[stormer] * 24, *[scatterer] * 4, user, user, *gauges(run)):
        time.sleep(12)
        run.inflict_all([*map(at_target, aimed), *aimed, faults.kill_everything, faults.kill_coordinators])
    run.stop_load()
    lines = [line for line in lines_of(run.record) if line.get("storm") and "reply" in line]
    peak = busiest_window([(line["start"], line["end"], line["reply"] * size) for line in lines], seconds=10)
    allowed = round(rate * 10.1) + batch * size  # a tenth of a second's worth, and one move
    run.counts["storm, items moved"] = sum(line["reply"] for line in lines)
    run.counts["storm, busiest 10 s, per mille of the rate"] = 100 * peak // rate
    run.expect("a cell takes in no more than its inbound rate", peak <= allowed, f"{peak} bytes in 10 s")


def overload(run):
    """Every kind of fault, with servers on two cores, and short deadlines and small buffers in the gateways."""
    pinches = "--gateway-arg=--deadline-ms=250", f"--gateway-arg=--buffer-bytes={16 << 20}"
    run.start("--servers", 12, "--read-limit", READ_LIMIT, *pinches)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    run.start_load("--pipeliners", "4", "--write-once", "0.02")
    keys = [f"bulk:{n}" for n in range(150)]
    write_all(run, Client(run.record, "bulkloader"), keys, 70_000)  # too large to be copied
    for server in run.cluster.servers:
        subprocess.run(["taskset", "-a", "-p", "-c", cores, str(server.pid)], check=True, capture_output=True)
        server.command = ["taskset", "-c", cores, *server.command]

    def glutton(client, gateway, rng):
        commands = [["SET", key, client.fresh(70_000)] for key in rng.sample(keys, 4)]
        client.pipeline(gateway(), commands + [["MGET", *rng.sample(keys, 20)] for _ in range(6)])

    def hoarder(_client, gateway, _rng):
        """Asks for a gigabyte, and reads none of it."""
        try:
            connection = Connection(gateway())
            connection.send_all([["MGET", *keys]] * 140)
        except OSError:
            pass
        time.sleep(0.5)

    observer = Observer(run.cluster, run.folder, cells=4)
    try:
        time.sleep(5)
        with beside(run, *[glutton] * 12, *[hoarder] * 12):
            run.inflict_all()
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)
    check_pipelines(run)


def mixed_sizes(run):
    """Every kind of fault, and more damage, while values change between sizes around a page, and up to 1 MiB."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    sizes = [*range(900, 5200, 7), *EDGES, *[40] * 60, *range(9000, 40_000, 1500), LARGEST - 1, LARGEST]
    run.start_load("--pipeliners", "1", "--sizes", *map(str, sizes))
    run.inflict_all(faults.ALL + [faults.corrupt, faults.cut_logs] * 2 + [live_flips(run)] * 6)
    check_pipelines(run)


def every_size(run):
    """Binary keys and values of every size are rewritten with other sizes, moved, damaged and read back."""
    run.start("--servers", 6, "--move-budget", 1_000_000)
    rng, promise = run.rng, "every byte of every size comes back (1, 2, 6)"
    sizes = [*range(8400), *EDGES, *[LARGEST - n for n in (0, 1, 16, 4096)], *rng.sample(range(LARGEST), 8)]
    stems = [rng.randbytes(1 + n % 478).decode("latin-1") for n in range(len(sizes))]
    endings = "", "\0", "\1", "\0\0", "\0\1", "\xff"  # in case the pieces of a value are filed under longer keys
    keys, truth = list(dict.fromkeys(stem + end for stem in stems for end in endings))[: len(sizes)], {}
    batches = [keys[at : at + 100] for at in range(0, len(keys), 100)]

    def rewrite():
        for key, size in zip(keys, rng.sample(sizes, len(sizes))):
            truth[key] = rng.choice([rng.randbytes(size)] * 4 + [bytes(size)]).decode("latin-1")
        for batch in batches:
            run.cluster.call("MSET", *[word for key in batch for word in (key, truth[key])])
        for key in rng.sample(keys, 200):
            run.cluster.call("DEL", key)
            truth[key] = None

    def compare(when):
        for batch in batches:
            try:
                values = Connection(rng.choice(run.cluster.gateways).address).call(["MGET", *batch])
            except (OSError, GatewayError):
                values = run.cluster.call("MGET", *batch)
            for key, value in zip(batch, values, strict=True):
                run.expect(promise, value == truth[key], f"{when}: {key[:20]!r}, of {len(truth[key] or '')} bytes")
        run.counts["values compared"] = run.counts.get("values compared", 0) + len(keys)

    for fault in faults.kill_everything, faults.wipe, faults.corrupt, faults.roll_back, live_flips(run), faults.cut_logs:
        rewrite()
        compare("after writing")
        for batch in rng.sample(batches, 10):
            run.cluster.call("HUDDLE.MOVE", rng.randrange(2), *batch)
        run.inflict(fault)
        compare(f"after {fault.__name__}")
    for server in run.cluster.servers:  # until every disk has been made from a snapshot
        run.inflict(lambda *_: faults.restart([server], 0, server.wipe))
    compare("after every disk was rebuilt")


def strange_folders(run):
    """A folder of another server, another cluster or an earlier format is refused, and left as it is."""
    run.start("--servers", 6)
    run.cluster.call("MSET", *[word for n in range(50) for word in (f"k{n}", "v" * 3000)])
    server, other = run.cluster.servers[4:6]
    server.stop()
    other.stop()

    def contents(folder):
        files = [path for path in Path(folder).rglob("*") if path.is_file()]
        return {path: hashlib.md5(path.read_bytes()).digest() for path in files}

    def try_with(option, word, folder):
        command, before = list(server.command), contents(folder)
        command[command.index(option) + 1] = word
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=5)
            refused = result.returncode != 0
            print("it says:", result.stderr.strip()[-300:])
        except subprocess.TimeoutExpired:
            refused = False
        run.expect("a strange folder is refused, and left as it is", refused and contents(folder) == before, word)

    try_with("--dir", other.dir, other.dir)
    try_with("--cluster", "another", server.dir)
    if run.options.earlier:
        earlier = type(run.cluster)(run.options.earlier, run.folder / "earlier", 0, ["--servers", 6])
        earlier.call("MSET", *[word for n in range(50) for word in (f"k{n}", "v" * 3000)])
        earlier.close()
        ours, server.command = server.command, server.command[:1] + earlier.servers[4].command[1:]
        try_with("--id", "4", earlier.servers[4].dir)
        server.command = ours
    run.inflict(lambda *_: (server.start(), other.start()))


def thousand(run):
    """1,000 servers with little room or budget, and fan-out counted. Each minute, over 1% are killed or frozen."""
    run.start("--servers", 1000, "--capacity", 60_000, "--move-budget", 6000)
    run.start_load("--cells", "333", "--pipeliners", "1")

    def kill_ten(cluster, rng):
        """Half of them lead the fullest cells, so that clients notice. One loses its disk."""
        cells, fullest = cluster.cells(), sorted(cluster.status()["cells"], key=lambda cell: -cell["bytes"])
        victims = [cells[cell["id"]][0] for cell in rng.sample(fullest[:30], 5)]
        victims += rng.sample([server for server in cluster.servers if server not in victims], 5)
        faults.restart(victims, 3, victims[0].wipe)
        faults.pause([rng.choice(cells[cell["id"]]) for cell in fullest[:10]], 2)
        time.sleep(5)

    observer = Observer(run.cluster, run.folder, cells=333)
    try:
        time.sleep(10)
        run.inflict_all([kill_ten, kill_ten, kill_ten, faults.kill_coordinators, faults.kill_gateway])
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)
    check_pipelines(run)


ALL = [thousand, storm, overload, mixed_sizes, every_size, strange_folders]
