"""Controls the clocks and syncs of running processes, and sees their socket writes, through `shim.c`."""

import os
import struct
import subprocess
from pathlib import Path

import faults

WORK, HANG, FAIL, SLOW = range(4)


def install(run, processes=None, notes_writes=False):
    """Restarts these processes with the shim; by default, every one."""
    library, processes = run.folder / "shim.so", processes or run.cluster.servers + run.cluster.gateways
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("shim.c")], check=True)
    for process in processes:
        process.shim = run.folder / f"{process.name}.shim"
        process.shim.write_bytes(bytes(24))
        variables = [f"LD_PRELOAD={library}", f"AUDIT_SHIM={process.shim}"]
        if notes_writes:
            process.socket_writes = run.folder / f"{process.name}.writes"
            variables.append(f"AUDIT_WRITES={process.socket_writes}")
        process.command = ["env", *variables, *process.command]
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
