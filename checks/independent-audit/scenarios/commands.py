"""Scenarios with counters, hashes, expiry, transactions, scans and databases, all kept moving."""

import contextlib

import cuts
import faults
from beside import beside
from check_structures import is_failure, verdicts_on
from record import lines_of
from scenarios.membership import drain_and_add
from structures import COUNTERS, STEPS, Session, prepare_scans, rarer_imitator


def read_totals(run, session):
    for key in {line["key"] for line in lines_of(run.record / "structures") if line["kind"] == "add"}:
        verb = "HGETALL" if key.startswith("tally") else "GET"
        session.insist(run.any_gateway, COUNTERS, [[verb, key]], "total", key=key)


def judge_structures(run, clock_error_seconds=0):
    lines = list(lines_of(run.record / "structures"))
    for line in lines:
        run.count(f"{line['kind']} batches {'failed' if any(map(is_failure, line['replies'])) else 'answered'}")
    run.verdicts.update(verdicts_on(lines, clock_error_seconds))
    for kind in "add", "total", "lease", "prolong", "leases", "imitate", "scan", "list", "flush":
        run.expect("every kind of command was tried", f"{kind} batches answered" in run.counts, kind)


@contextlib.contextmanager
def structures(run, *more_steps, clock_error_seconds=0):
    session = Session(run.record, "auditor")
    prepare_scans(session, run.any_gateway)
    run.start_load("--clients", "2", "--write-once", "0.01", census=False)
    try:
        with beside(run, *STEPS, *more_steps, client_type=Session):
            yield
        read_totals(run, session)
    finally:
        judge_structures(run, clock_error_seconds)


def commands_crashes(run):
    """Every kind of crash, pause and bad disk."""
    run.start("--servers", 12)
    with structures(run):
        run.inflict_all()


def commands_cuts(run):
    """Every kind of partition, and pauses."""
    run.start("--servers", 12)
    with structures(run):
        run.inflict_all(cuts.ALL + [faults.stutter, faults.pause_leader, faults.pause_gateway])


def commands_drains(run):
    """Cells are drained and added, so that homes change hands under the scans."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    with structures(run):
        drain_and_add(run, most_cells=4)


def commands_tight(run):
    """Cells fill up, so that many commands and transactions are refused as `FULL`."""
    run.start("--servers", 12, "--capacity", 130_000)
    with structures(run):
        run.inflict_all(faults.ALL + cuts.ALL)


def commands_rarer(run):
    """The rest of the commands, in RESP3, through every fault. Servers have one thread, and one gateway asks leaders."""
    run.start("--servers", 12, threads=1)
    run.cluster.gateways[1].command += ["--reads", "leader"]
    faults.restart(run.cluster.gateways[1:2], 0)
    with structures(run, *[rarer_imitator] * 4):
        run.inflict_all(faults.ALL + cuts.ALL)


ALL = [commands_rarer, commands_tight, commands_crashes, commands_cuts, commands_drains]
