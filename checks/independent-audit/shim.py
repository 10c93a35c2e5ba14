"""Controls the clocks and syncs of running processes, through `shim.c`."""

import os
import struct
import subprocess
from pathlib import Path

import faults

WORK, HANG, FAIL, SLOW = range(4)


def install(run):
    """Restarts every process with the shim."""
    library, processes = run.folder / "shim.so", run.cluster.servers + run.cluster.gateways
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("shim.c")], check=True)
    for process in processes:
        process.shim = run.folder / f"{process.name}.shim"
        process.shim.write_bytes(bytes(24))
        process.command = ["env", f"LD_PRELOAD={library}", f"AUDIT_SHIM={process.shim}", *process.command]
    faults.restart(processes, 0)
    run.await_everyone("a restart")


def write_number(process, number, offset):
    with open(process.shim, "r+b") as file:
        os.pwrite(file.fileno(), struct.pack("q", number), offset)


def shift_clock(process, seconds):
    write_number(process, round(seconds * 1000), 0)


def stop_clock(process, is_stopped):
    """Its monotonic clock, on which leases rely."""
    write_number(process, is_stopped, 16)


def set_syncs(servers, how):
    for server in servers:
        write_number(server, how, 8)
