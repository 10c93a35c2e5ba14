"""Controls the clocks and syncs of running processes, and sees their socket writes, through the harness's shim."""

import faults
from harness.shim import FAIL, HANG, SLOW, WORK, Lag, Shim  # noqa: F401

LAG = Lag(20_000, spread_micros=200_000, poll_micros=1000)


def install(run, processes=None, notes_writes=False):
    """Restarts these processes with the shim; by default, every one."""
    processes = processes or run.cluster.servers + run.cluster.gateways
    for process in processes:
        process.socket_writes = run.folder / f"{process.name}.writes" if notes_writes else None
        process.shim = Shim(run.folder / f"{process.name}.shim", LAG, clock_rate=1, writes=process.socket_writes)
        process.environment = process.shim.environment
    faults.restart(processes, 0)
    run.await_everyone("a restart")


def set_syncs(servers, how):
    for server in servers:
        server.shim.set_syncs(how)
