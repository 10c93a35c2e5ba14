"""A scenario in which the child processes that run a gateway's scripts fail."""

import contextlib
import os
import signal
import time
from pathlib import Path

import faults
from beside import beside
from cluster import wait_for
from scenarios.scripts import scripting, start
from scripting import APPEND, current
from structures import Session

SLOW_APPEND = APPEND.replace("return #old", "for n = 1, 2e6 do end return #old")


def workers_of(gateway):
    with contextlib.suppress(OSError):
        return [
            int(pid)
            for path in Path(f"/proc/{gateway.pid}/task").glob("*/children")
            for pid in path.read_text().split()
        ]
    return []


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def is_alive(pid):
    with contextlib.suppress(OSError):
        return bool(Path(f"/proc/{pid}/cmdline").read_bytes())  # an ended process that nobody waits for has none
    return False


def scripts_workers(run):
    """They are killed and paused, also between a script's write and its end. None outlives its gateway."""
    start(run)

    def open_session(record, name):
        return Session(record / "scripting", name)

    def dawdler(session, gateway, rng):
        key, token = rng.choice(current("chronicle")), session.token()
        session.send(gateway(), 0, [["EVAL", SLOW_APPEND, 1, key, token]], "extend", way="script", key=key, token=token)
        time.sleep(0.05)

    def kill_workers(cluster, rng):
        for _ in range(20):
            send(workers := workers_of(rng.choice(cluster.gateways)), signal.SIGKILL)
            run.count("workers killed", len(workers))
            time.sleep(0.1)

    def pause_workers(cluster, rng):
        send(workers := workers_of(rng.choice(cluster.gateways)), signal.SIGSTOP)
        run.count("workers paused", len(workers))
        time.sleep(rng.choice([0.1, 1.5, 5]))
        send(workers, signal.SIGCONT)

    def orphan_workers(cluster, rng):
        workers = workers_of(gateway := rng.choice(cluster.gateways))
        faults.restart([gateway], 0)
        run.expect(
            "no worker outlives its gateway", wait_for(lambda: not any(map(is_alive, workers)), 10), str(workers)
        )

    with scripting(run), beside(run, dawdler, dawdler, client_type=open_session):
        time.sleep(2)
        run.inflict_all([kill_workers, kill_workers, pause_workers, pause_workers, orphan_workers, faults.kill_leader])
    run.expect("workers really failed", run.counts.get("workers killed") and run.counts.get("workers paused"), "none")
    for gateway in run.cluster.gateways:
        reply = Session(run.record, "auditor").send(gateway.address, 0, [["EVAL", "return 1", 0]])
        run.expect("scripts run again afterwards", reply == [1], str(reply))


ALL = [scripts_workers]
