"""A scenario that breaks what the promises assume, to show that the checks notice on a real cluster."""

import random
import time

import faults
from scenarios.commands import structures
from structures import GONE, SCANNED, Session, scanner


def sabotage(run):
    """Every disk is rolled back at once, and a deleted key is written unrecorded. It passes if the checks object."""
    run.start("--servers", 12)
    run.must_fail = ["each key is linearizable", "an addition counts once", "pipelines and transactions", "SCAN, KEYS"]
    servers = run.cluster.servers

    def roll_back_everything(_cluster, _rng):
        faults.restart(servers, 0, lambda: [server.back_up() for server in servers])
        run.await_everyone("a restart")
        time.sleep(4)
        faults.restart(servers + run.cluster.gateways, 0, lambda: [server.roll_back() for server in servers])

    with structures(run):
        time.sleep(3)
        run.inflict(roll_back_everything)
        saboteur = Session(run.record, "saboteur")
        saboteur.insist(run.any_gateway, SCANNED, [["SET", GONE[0], "v"]])
        # The usual scanner draws its database, and on a busy machine may not get to this one.
        scanner(saboteur, run.any_gateway, random.Random(0), [SCANNED])
        time.sleep(8)


ALL = [sabotage]
