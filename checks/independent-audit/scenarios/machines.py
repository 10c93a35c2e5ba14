"""Scenarios in which the time of day jumps, syncs hang or fail, and the system refuses files or memory."""

import math
import subprocess
import time
from pathlib import Path

import faults
import shim
from check_structures import expiries
from cluster import wait_for
from record import Client, lines_of
from scenarios.commands import structures


def commands_clocks(run):
    """Each process's time of day keeps jumping, by up to a day either way, beside crashes. Nothing expired returns."""
    run.start("--servers", 12)
    shim.install(run)

    def clock_setter(_session, _gateway, rng):
        shift = rng.choice([0, 0.05, 0.5, 0.5, 2, 2, 5, 86_400]) * rng.uniform(-1, 1)
        rng.choice(run.cluster.servers + run.cluster.gateways).shim.shift_clock(shift)
        run.count("jumps of a clock")
        time.sleep(0.1)

    with structures(run, clock_setter, clock_error_seconds=math.inf):
        run.inflict_all()
    run.counts["reads that saw an early or a late expiry"] = seen = len(
        expiries(list(lines_of(run.record / "structures")))
    )
    run.expect("the clocks really were wrong", seen, "every key expired on time")


def bad_syncs(run):
    """Syncs hang or fail on one, two or three servers of a cell. A write needs two that work."""
    run.start("--servers", 6, "--placement", "hash", "--server-arg=--replace-after=0")
    shim.install(run)
    run.start_load("--clients", "4", "--cells", "2")
    client, keys = Client(run.record, "prober"), [f"still:{n}" for n in range(30)]
    owners = dict(zip(keys, run.cluster.call("HUDDLE.LOCATE", *keys)))

    def break_syncs(cluster, rng, how, count):
        number, cell = rng.choice(list(cluster.cells().items()))
        victims, key = rng.sample(cell, count), rng.choice([key for key in keys if owners[key] == number])
        shim.set_syncs(victims, how)
        time.sleep(2 if count == 1 else 0)
        line = client.call(run.any_gateway(), "SET", key, client.fresh(40))
        if count == 1:
            run.expect("one bad disk stops its cell for at most 2 s", "reply" in line, str(line))
        else:
            run.expect("a write is acknowledged only once two disks have it (1)", "error" in line, str(line))
        return victims

    def hang(count):
        def hang_syncs(cluster, rng):
            victims = break_syncs(cluster, rng, shim.HANG, count)
            time.sleep(rng.choice([0, 2, 7]))
            shim.set_syncs(victims, shim.WORK)

        return hang_syncs

    def fail(count):
        def fail_syncs(cluster, rng):
            victims = break_syncs(cluster, rng, shim.FAIL, count)
            wait_for(lambda: not any(server.is_running() for server in victims), 5)
            stopped = [server for server in victims if not server.is_running()]  # a lone one may have nothing to sync
            codes = [server.child.returncode for server in stopped]
            run.expect("a failed sync stops its server with code 1", set(codes) == {1}, str(codes))
            for server in stopped:
                server.start()  # a supervisor would try this
            time.sleep(1)
            shim.set_syncs(victims, shim.WORK)
            time.sleep(1)
            for server in victims:
                if not server.is_running():
                    server.start()

        return fail_syncs

    run.inflict_all([hang(1), hang(2), hang(2), hang(3), fail(1), fail(2), fail(3)])


def starved(run):
    """A whole cell runs short of files, file size or memory, or its disks turn read-only. None of that is damage."""
    run.start("--servers", 6, "--server-arg=--replace-after=0")
    for server in run.cluster.servers:
        server.group = None  # groups are only for the firewall, and `prlimit` is for processes of one's own group
    run.inflict(faults.kill_everything)
    run.start_load("--clients", "4", "--cells", "2", "--sizes", "40", "2000", "30000")

    def limit_of(rng):
        files, file_bytes = rng.randrange(4, 40), rng.choice([0, 100, 20_000, 1_000_000, 3_000_000])
        return rng.choice([f"--nofile={files}"] * 3 + [f"--fsize={file_bytes}", f"--as={2 ** rng.randrange(27, 42)}"])

    def mend(cell, what):
        time.sleep(1)
        faults.stop_all(cell)
        given_up = [str(path) for server in cell for path in Path(server.dir).glob("*/kept")]
        run.expect("a shortage is never taken for damage", not given_up, f"after {what}: {given_up}")

    def start_starved(cluster, rng):
        cell = faults.any_cell(cluster, rng)
        faults.stop_all(cell)
        for _ in range(4):
            limit = limit_of(rng)
            for server in cell:
                command, server.command = server.command, ["prlimit", limit, *server.command]
                server.start()
                server.command = command
            mend(cell, f"a start with {limit}")
        faults.restart(cell, 0)

    def starve_while_running(cluster, rng):
        cell, limit = faults.any_cell(cluster, rng), limit_of(rng)
        for server in cell:
            subprocess.run(["prlimit", limit, "--pid", str(server.pid)], check=True)
        time.sleep(4)
        mend(cell, limit)
        faults.restart(cell, 0)

    def read_only(cluster, rng):
        cell, pattern = faults.any_cell(cluster, rng), rng.choice(["", "cell-*", "*/current", "*/current/log"])
        faults.stop_all(cell)
        folders = [path for one in cell for path in (Path(one.dir).glob(pattern) if pattern else [one.dir])]
        for folder in folders:
            subprocess.run(["mount", "--bind", "-o", "ro", folder, folder], check=True)
        faults.restart(cell, 0)
        mend(cell, f"a read-only {pattern or 'folder'}")
        subprocess.run(["umount", *folders], check=True)
        faults.restart(cell, 0)

    def start_twice(cluster, rng):
        """The same folder under other ports, so that only the folder's own lock can stop it."""
        server = faults.any_server(cluster, rng)
        ports = {"--listen": "127.0.0.1:18900", "--peer-listen": "127.0.0.1:18901", "--http": "127.0.0.1:18902"}
        command = [ports.get(before, word) for before, word in zip(["", *server.command], server.command)]
        result = subprocess.run(["timeout", "20", *command], capture_output=True, check=False)
        run.expect("a folder that is in use is refused", result.returncode == 1, str(result)[-300:])

    run.inflict_all([start_starved, start_starved, starve_while_running, starve_while_running, read_only, start_twice])


ALL = [starved, commands_clocks, bad_syncs]
