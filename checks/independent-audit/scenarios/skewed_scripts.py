"""The scenarios for scripts, with servers whose times of day differ."""

import contextlib
import time

import cuts
import faults
import script_clocks
import shim
from beside import beside
from check_scripting import DONE, ROUNDING_SECONDS, outcome
from record import lines_of
from scenarios.membership import drain_and_add
from scenarios.scripts import scripting, start
from structures import Session

STEP_SECONDS = 0.2  # between one server's time of day and the next one's


@contextlib.contextmanager
def telling_time(run, error_seconds):
    """No leader's time of day may be off by more than `error_seconds`."""
    folder = run.record / "script-clocks"
    folder.mkdir()
    with scripting(run), beside(run, *script_clocks.STEPS, client_type=lambda _, name: Session(folder, name)):
        yield
    lines = list(lines_of(folder / "structures"))
    tried = {line["kind"] for line in lines if outcome(line) == DONE}
    run.expect("every kind of script was tried", tried == {"stamp", "keep", "save"}, str(tried))
    run.verdicts.update(script_clocks.verdicts_on(lines, (error_seconds + ROUNDING_SECONDS) * 1000))


@contextlib.contextmanager
def all_skewed(run, *arguments):
    """Any server may come to lead, so locks and windows end early or late, and aren't judged."""
    start(run, *arguments)
    shim.install(run, servers := run.rng.sample(run.cluster.servers, len(run.cluster.servers)))
    for place, server in enumerate(servers):
        server.shim.shift_clock((place - len(servers) / 2) * STEP_SECONDS)
    with telling_time(run, len(servers) / 2 * STEP_SECONDS):
        yield
    run.verdicts = {name: found for name, found in run.verdicts.items() if "a lock" not in name and "window" not in name}


def skewed_crashes(run):
    """`scripts_crashes`, with every server's time of day different."""
    with all_skewed(run):
        run.inflict_all()


def skewed_cuts(run):
    """The same for `scripts_cuts`."""
    with all_skewed(run, "--gateway-arg=--deadline-ms=400"):
        run.inflict_all(cuts.ALL + [faults.stutter, faults.pause_leader, faults.pause_gateway, faults.kill_leader])


def skewed_drains(run):
    """The same for `scripts_drains`."""
    with all_skewed(run):
        drain_and_add(run, most_cells=4)


def skewed_followers(run):
    """Only leaders know the right time, and they stay. So everything is judged, as strictly as with one clock."""
    start(run)
    shim.install(run, run.cluster.servers)
    time.sleep(5)
    cells = run.cluster.cells()
    for (_, ahead, behind), seconds in zip(cells.values(), [STEP_SECONDS, 5, 25, 120]):
        ahead.shim.shift_clock(seconds)
        behind.shim.shift_clock(-seconds)
    with telling_time(run, 0):
        time.sleep(run.options.seconds)
    run.expect("the leaders stayed, so their clocks were right", run.cluster.cells() == cells, "")


ALL = [skewed_crashes, skewed_cuts, skewed_drains, skewed_followers]
