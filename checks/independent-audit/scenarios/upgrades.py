"""Scenarios in which a cluster of the previous release is upgraded, one process at a time, while it serves."""

import signal
import time

import cuts
import faults
from catalogue import Catalogue
from cluster import wait_for
from expectations import READ_LIMIT, copies_in_use, is_failure
from record import lines_of
from scenarios.commands import structures
from scenarios.loud import FAULTS, loudness
from scenarios.scripts import scripting

FORMAT_OF_0_3 = 5


def start(run):
    run.start(
        "--servers", 13, "--read-limit", READ_LIMIT, "--server-arg=--replace-after=0", program=run.options.previous
    )
    catalogue = Catalogue(run, 600)
    catalogue.scatter(range(4))
    return catalogue, run.cluster.status()["format_version"]


def install(run, process, program, how=signal.SIGTERM):
    def restart(*_):
        process.stop(how)
        process.command[0] = str(program)
        process.start()

    run.inflict(restart)


def gateways_of_0_3(run, old):
    """All but the first still run the previous release, whose format is `old`."""
    return run.cluster.gateways[1:] if old == FORMAT_OF_0_3 else []


def expect_format(run, old, is_raised):
    def is_as_expected():
        return (run.cluster.status()["format_version"] > old) == is_raised

    run.expect("the format is raised when the last server is upgraded", wait_for(is_as_expected, 30), str(is_raised))


def upgrade(run):
    """By the guide, with one server going back once. No request fails. Then faults, with an old gateway and a new."""
    catalogue, old = start(run)
    servers, new = run.rng.sample(run.cluster.servers, 13), run.options.program
    with copies_in_use(run), structures(run):
        for server in servers[:-1]:
            install(run, server, new)
        for program in run.options.previous, new:
            install(run, servers[0], program)
        expect_format(run, old, is_raised=False)
        install(run, servers[-1], new)
        expect_format(run, old, is_raised=True)
        time.sleep(5)
        calm_until = time.monotonic()
        time.sleep(3)
        install(run, run.cluster.gateways[0], new)
        with scripting(run, gateways_of_0_3(run, old)):
            run.inflict_all()
    catalogue.expect("an upgrade loses nothing")
    run.stop_load()
    failed = [str(line)[:900] for line in lines_of(run.record) if is_failure(line) and line["start"] < calm_until]
    run.verdicts["an upgrade fails no request"] = failed


def upgrade_with_faults(run):
    """A gateway goes first, and tries scripts. Servers are killed into the new release, with a fault after each."""
    catalogue, old = start(run)
    install(run, run.cluster.gateways[0], run.options.program)
    with structures(run), scripting(run, gateways_of_0_3(run, old)):
        for server in run.rng.sample(run.cluster.servers, 13):
            run.inflict(run.rng.choice(faults.ALL + cuts.ALL))
            install(run, server, run.options.program, signal.SIGKILL)
        run.inflict(faults.kill_everything)
        expect_format(run, old, is_raised=True)
        run.inflict(faults.kill_cell_and_roll_one_back)
        time.sleep(5)
    catalogue.expect("an upgrade loses nothing")


def upgrade_when_loud(run):
    """An old gateway and a new one hold copies of rewritten keys, during the upgrade and the faults after it."""
    _, old = start(run)
    install(run, run.cluster.gateways[0], run.options.program)
    run.start_load("--clients", "0", "--think", "0.5", census=False)
    with copies_in_use(run), loudness(run, "--rate", 1500, is_scripted=False):
        for server in run.rng.sample(run.cluster.servers, 13):
            install(run, server, run.options.program)
        expect_format(run, old, is_raised=True)
        run.inflict_all(FAULTS)


ALL = [upgrade, upgrade_with_faults, upgrade_when_loud]
