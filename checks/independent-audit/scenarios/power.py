"""Scenarios with power cuts. Each server has an ext4 file system of its own, which is shut down without a flush."""

import fcntl
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

import faults

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


def mount(server, options):
    disk = Path(server.dir).parent
    subprocess.run(["mount", "-o", f"loop,{options}", f"{disk}.image", disk], check=True)


def give_disks(run, options):
    faults.stop_all(run.cluster.servers)
    for server in run.cluster.servers:
        old, disk = server.dir, Path(server.dir + ".disk")
        disk.mkdir()
        subprocess.run(["mkfs.ext4", "-q", f"{disk}.image", "1G"], check=True, capture_output=True)
        server.dir = server.command[server.command.index("--dir") + 1] = str(disk / "data")
        mount(server, options)
        shutil.move(old, server.dir)
        subprocess.run(["sync", "-f", disk], check=True)
        server.start()
    run.await_everyone("the move to new disks")


def cut_power(servers, options):
    """The disks go first, so that for a moment the servers also see their syncs fail."""
    disks = [Path(server.dir).parent for server in servers]
    for disk in disks:
        handle = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(handle, EXT4_SHUTDOWN, WITHOUT_FLUSH)
        os.close(handle)
    faults.stop_all(servers)
    for server, disk in zip(servers, disks):
        subprocess.run(["umount", disk], check=True)
        mount(server, options)
        server.start()


def power_cuts(run):
    """One server, a cell or everything loses power and all unsynced writes, also while recovering or rebuilding."""
    options = "commit=600"  # so that the file system saves as little as it may by itself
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


ALL = [power_cuts, sabotaged_syncs]
