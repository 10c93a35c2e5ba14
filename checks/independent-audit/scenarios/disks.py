"""Scenarios with empty, damaged, full and foreign disks."""

import hashlib
import itertools
import math
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import faults
from catalogue import Catalogue
from cluster import wait_for
from expectations import recover
from faults import live_flips
from record import Client

PAGE = 4096


def empty_disks(run):
    """Two or three empty disks in a cell make it wait, rather than say that its keys are absent."""
    run.start("--servers", 12, "--placement", "hash")
    cluster, client = run.cluster, Client(run.folder, "prober")
    gateway, keys = cluster.gateways[0].address, [f"still:{n}" for n in range(60)]
    names = {key: client.fresh(40) for key in keys}
    client.call(gateway, "MSET", *itertools.chain(*names.items()))
    owners, cells = dict(zip(keys, cluster.call("HUDDLE.LOCATE", *keys))), cluster.cells()
    faults.restart(cells[1][:2] + cells[3], 0, lambda: [server.wipe() for server in cells[1][:2] + cells[3]])
    time.sleep(10)
    for number in 1, 3:
        key = next(key for key in keys if owners[key] == number)
        for command in ["GET", key], ["SET", key, client.fresh(40)]:
            line = client.call(gateway, *command)
            run.expect("a cell with two or three empty disks waits (6)", "error" in line, str(line))


def live_damage(run):
    """Bits flip in the files of running servers."""
    run.start("--servers", 12)
    run.start_load()
    run.inflict_all([live_flips(run)])


def live_old_pages(run):
    """Pages of a running server's table are zeroed, or go back to what they held some seconds before."""
    run.start("--servers", 6)
    run.start_load("--cells", "2")

    def rewind_pages(cluster, rng):
        server = faults.any_server(cluster, rng)
        [path] = [path for path in Path(server.dir).glob("cell-*/current/table-*") if "lock" not in path.name]
        old, share = path.read_bytes(), rng.choice([0.02, 0.2, 1])
        time.sleep(rng.choice([3, 8, 12]))
        server.send(signal.SIGSTOP)
        time.sleep(0.05)
        new, is_zeroed = path.read_bytes(), rng.random() < 0.2
        changed = [at for at in range(0, len(old), PAGE) if old[at : at + PAGE] != new[at : at + PAGE]]
        with open(path, "r+b") as file:
            for at in rng.sample(changed, math.ceil(len(changed) * share)):
                os.pwrite(file.fileno(), bytes(PAGE) if is_zeroed else old[at : at + PAGE], at)
                run.count("pages damaged")
        server.send(signal.SIGCONT)
        time.sleep(4)
        run.expect("damage makes a server restart by itself", server.is_running(), f"{server.name} died")
        faults.restart([server], 0)  # finds what is left, so that only one disk is ever bad

    run.inflict_all([rewind_pages])
    run.expect("pages really were damaged", "pages damaged" in run.counts, "none had changed")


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


def single_files(run):
    """One file or folder of a server is lost, emptied, cut or old. Servers are killed as they rebuild."""
    run.start("--servers", 9)
    run.start_load("--clients", "4", "--cells", "3")
    run.inflict_all(
        [faults.lose_file, faults.empty_file, faults.halve_file, faults.roll_back_file, faults.kill_while_starting]
    )


def full_disks(run):
    """One, two or all three disks of a cell fill up. The servers stop, and run again once there is room."""
    run.start("--servers", 6)
    cell = run.cluster.cells()[1]
    faults.stop_all(cell)
    for server in cell:
        disk = Path(server.dir + ".disk")
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", disk], check=True)
        server.dir = shutil.move(server.dir, disk)
        server.command[server.command.index("--dir") + 1] = server.dir
        server.start()
    run.start_load("--clients", "4", "--cells", "2", "--sizes", "40", "2000", "30000")

    def fill(_cluster, rng):
        victims = rng.sample(cell, rng.choice([1, 2, 3]))
        for server in victims:
            subprocess.run(["dd", "if=/dev/zero", f"of={server.dir}.filler", "bs=1M"], capture_output=True, check=False)
        wait_for(lambda: not any(server.is_running() for server in victims), 8)
        for server in victims:
            if not server.is_running():
                run.count("servers stopped by a full disk")
                run.expect("a full disk stops its server with code 1", server.child.returncode == 1, str(server.child))
                server.start()  # a supervisor would try this
        time.sleep(1)
        for server in victims:
            os.remove(f"{server.dir}.filler")
        time.sleep(1)
        for server in victims:
            if not server.is_running():
                server.start()

    run.inflict_all([fill])
    run.expect("disks really were full", "servers stopped by a full disk" in run.counts, "no server stopped")


def kept_disk(run):
    """A cell's last disk has a damaged manifest or log. A recovery brings its data back, as the guide says."""
    run.start("--servers", 12, "--placement", "hash", "--server-arg=--replace-after=0")
    cluster, catalogue = run.cluster, Catalogue(run, 600)
    catalogue.scatter(range(4))
    for server in cluster.servers:  # the guide promises only what a table's last checkpoint has
        server.stop(signal.SIGTERM)
        server.start()
        run.await_everyone("a restart")
    for number, name in (3, "manifest"), (2, "manifest"), (1, "*1.raftlog"):
        survivor, *others = cell = cluster.cells()[number]
        faults.stop_all(cell)
        for path in Path(survivor.dir).glob(f"cell-*/current/**/{name}"):
            with open(path, "r+b") as file:
                file.write(b"damaged" * 4)
        for server in others:
            server.wipe()
        for server in cell:
            server.start()
        time.sleep(3)
        run.expect("a cell without a sound disk waits (6)", not any(server.is_ready() for server in cell), name)
        faults.restart([survivor], 0)
        time.sleep(1)
        run.inflict(lambda *_: recover(run, salvaged=[number]))
        catalogue.expect("a recovery salvages a kept disk")
        run.inflict(faults.kill_everything)
        catalogue.expect("a recovery salvages a kept disk")


ALL = [empty_disks, live_damage, live_old_pages, strange_folders, single_files, full_disks, kept_disk]
