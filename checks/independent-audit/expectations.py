"""Checks and preparations that several scenarios share."""

import contextlib
import subprocess
import time

from beside import in_background
from check import READS, WRITES, out_of_order
from cluster import wait_for
from harness import recovering
from load import SHARED
from record import GatewayError, lines_of

READ_LIMIT = 3000  # items a second: too few for one cell to hold every set


@contextlib.contextmanager
def copies_in_use(run):
    """Has the shared keys copied, and adds up the hits of every life of each gateway. A run with few hasn't tested copies."""
    run.keep_bundled([SHARED])
    last, hits = {}, []

    def sample(gateways, stopping):
        while not stopping.wait(0.5):
            for gateway in gateways:
                life, now = gateway.pid, gateway.metric("huddle_bundle_hits_total")
                if now is not None and life == gateway.pid:
                    hits.append(now - last.get(life, 0))
                    last[life] = now

    with in_background(sample, [run.cluster.gateways[:2]]):
        yield
    run.counts["copy hits"] = round(sum(hits))
    run.counts["per cent of samples with copy hits"] = 100 * sum(map(bool, hits)) // max(1, len(hits))
    run.expect("copies were really in use", sum(hits) >= 1000, f"{sum(hits)} hits")


@contextlib.contextmanager
def counting(run, processes, *names, at_least=0):
    """Adds up counters over every life of each process, to show that a path was really taken."""
    first, last = {}, {}

    def sample(process, stopping):
        pid = process.pid
        while True:
            life, text = process.pid, process.get("/metrics") or ""
            for name, _, value in (line.partition(" ") for line in text.splitlines()):
                if name in names and life == process.pid:
                    first.setdefault((name, life), float(value) if life == pid else 0)
                    last[name, life] = float(value)
            if stopping.wait(0.5):
                return

    with in_background(sample, processes):
        yield
    for name in names:
        run.counts[name] = total = round(sum(last[key] - first[key] for key in last if key[0] == name))
        run.expect("what the scenario is about really happened", total >= at_least, f"{name} rose by {total}")


def check_pipelines(run):
    run.stop_load()
    piped = [line for line in lines_of(run.record) if line.get("piped")]
    run.counts["pipelined commands"] = len(piped)
    run.verdicts["a pipeline is ordered by key"] = out_of_order(piped)


def is_failure(line):
    word = "broken" if "broken" in line else line.get("error", "MISSING").split()[0]
    return word != "MISSING" and line["command"][0] in READS + WRITES


def refusal(connection, *words):
    """The error that a command gets, or "" if it is obeyed."""
    try:
        connection.call(list(words))
    except (GatewayError, OSError) as error:
        return str(error)
    return ""


def make_certificates(run, name):
    subprocess.run([run.options.program, "certs", "--dir", run.folder / name], check=True, capture_output=True)
    return run.folder / name


def admin(run, *words):
    """Repeats an operator's command until it is obeyed."""
    end = time.monotonic() + 60
    while (result := run.huddle("admin", "--gateway", run.any_gateway(), *words)).returncode:
        if time.monotonic() > end:
            raise RuntimeError(f"{words}: {result.stderr}")
        time.sleep(0.5)


def recover(run, salvaged=(), lost=()):
    """Applies the plan of `huddle recover` for the servers that run. It must give up exactly these cells."""
    running = {number: server for number, server in enumerate(run.cluster.servers) if server.is_running()}
    seeds = ",".join(server.peer_address for server in running.values())
    plan = recovering.recover(str(run.options.program), seeds, running, seconds=60)
    is_expected = plan.losses() == (sorted(salvaged), sorted(lost))
    run.expect("a recovery gives up only what is gone", is_expected, str(plan.fields["cells"]))
    run.count("recoveries")
    return plan


def await_mend(run, plan):
    def has_ended():
        status = run.cluster.status()
        return status["generation"] != plan.fields["generation"] and not status["recovery"]

    run.expect("a recovery ends", wait_for(has_ended, 90), str(run.cluster.status()["recovery"]))
