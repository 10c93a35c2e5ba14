#!/usr/bin/env python3
"""Audits a new cluster that runs on other machines, while somebody else breaks it.

`record` runs every kind of client, backups, and an operator who drains and adds cells. It ends after --seconds, or
when a file named `end` appears in the folder, and the cluster must be mended by then. `judge` may run on any machine
that has redis-server. The first two gateways should keep copies.

With --together it runs surges, scripts and loud sets instead, and no gateway may restart.
"""

import argparse
import json
import time
from pathlib import Path

from beside import beside
from catalogue import Catalogue
from check import Audit, out_of_order, report
from cluster import Cluster, Process, wait_for
from expectations import copies_in_use
from load import CONTENDED, ITEMS
from record import Client, lines_of
from scenarios.backups import saver_of
from scenarios.commands import judge_structures, read_totals
from scenarios.loud import COPIES, BUNDLES
from scenarios.together import everything
from structures import CELLS, STEPS, Session, prepare_scans, rarer_imitator
from trial import Run

DRAIN_SECONDS = 150  # guessed: faults go on meanwhile
REST_SECONDS = 12  # between drains, so that sets gather and copies are granted


class RemoteCluster(Cluster):
    """Known only by its gateways."""

    def __init__(self, addresses, pages, folder):
        self.gateways = [Process(one, [], folder / f"{one}.log", one, http=page, pid=one) for one, page in zip(addresses, pages)]
        self.servers = range(1 << 32)  # each is just its id


def operator_of(run):
    """A step that drains a cell, and adds it again. It cancels some drains."""
    cluster, count = run.cluster, len(run.cluster.cells())

    def stages():
        cells = [cell for cell in cluster.status()["cells"] if cell["servers"]]
        CELLS[:] = [cell["id"] for cell in cells]
        return [cell["stage"] for cell in cells]

    def operator(client, gateway, rng):
        time.sleep(REST_SECONDS)
        number = rng.choice(list(cluster.cells()))
        orders = [["DRAIN", number]] + [["CANCEL-DRAIN", number]] * (rng.random() < 0.25)
        for words in orders + [["ADD-CELL"]]:
            if words == ["ADD-CELL"]:
                run.expect("drains end", wait_for(lambda: set(stages()) == {"active"}, DRAIN_SECONDS), str(orders))
                while len(stages()) < count:
                    run.count("ADD-CELL obeyed", "reply" in client.call(gateway(), "HUDDLE.ADMIN", *words))
                    time.sleep(1)
            else:
                run.count(f"{words[0]} obeyed", "reply" in client.call(gateway(), "HUDDLE.ADMIN", *words))
                time.sleep(1)

    return operator


def mover(client, gateway, rng):
    """As the load's own, but it follows the cells as they change."""
    client.call(gateway(), "HUDDLE.MOVE", rng.choice(CELLS), *rng.sample(ITEMS, 4), *rng.sample(CONTENDED, 2))
    time.sleep(0.1)


def load_with_commands(run, options, catalogue):
    session = Session(run.record, "auditor")
    prepare_scans(session, run.any_gateway)
    steps = [*STEPS, rarer_imitator, catalogue.mover(), saver_of(run, catalogue)]
    orders = [mover] + [operator_of(run)] * (not options.no_drains)
    print("loading", flush=True)
    with copies_in_use(run), beside(run, *steps, client_type=Session), beside(run, *orders, client_type=Client):
        wait_for((run.folder / "end").exists, options.seconds)
    read_totals(run, session)


def load_with_surges(run, options, _catalogue):
    """Locks and windows aren't judged: they last for less time than the machines' clocks may differ by."""
    end, is_ended = time.monotonic() + options.seconds, (run.folder / "end").exists
    with everything(run, (BUNDLES, *COPIES) if options.bundles else COPIES) as surge:
        print("loading", flush=True)
        while time.monotonic() < end and not wait_for(is_ended, REST_SECONDS):
            with surge():
                wait_for(is_ended, 2 * REST_SECONDS)
    run.verdicts = {name: found for name, found in run.verdicts.items() if "lock" not in name and "window" not in name}


def record(run, options):
    run.cluster = RemoteCluster(options.gateways, options.pages, run.folder)
    CELLS[:] = run.cluster.cells()
    catalogue = Catalogue(run, 3000)
    run.start_load("--clients", "4", "--pipeliners", "1", "--cells", "3", "--write-once", "0.05", census=False)
    try:
        (load_with_surges if options.together else load_with_commands)(run, options, catalogue)
        catalogue.expect("fixed items are unchanged (1, 2)")
        healthy = wait_for(lambda: all(server["ready"] for server in run.cluster.status()["servers"]), 60)
        run.expect("every process comes back by itself (6)", healthy, str(run.cluster.status()["servers"]))
    except RuntimeError as error:
        run.expect("the scenario ran to its end", False, repr(error)[:600])
    run.stop_load()
    (run.folder / "expectations.json").write_text(json.dumps([run.verdicts, run.counts]))


def judge(run, options):
    run.verdicts, run.counts = json.loads((run.folder / "expectations.json").read_text())
    if not options.together:
        judge_structures(run, options.clock_error)
    run.verdicts["a pipeline is ordered by key"] = out_of_order(lines_of(run.record))
    audit = Audit(lines_of(run.record))
    raise SystemExit(0 if report(audit.verdicts(census=False) | run.verdicts, dict(audit.counts) | run.counts) else 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["record", "judge"])
    parser.add_argument("folder", type=Path, help="for the record")
    parser.add_argument("--program", help="the huddle program, for backups")
    parser.add_argument("--gateways", type=lambda text: text.split(","), help="HOST:PORT,...")
    parser.add_argument("--pages", type=lambda text: text.split(","), help="their --http addresses")
    parser.add_argument("--seconds", type=float, default=3600)
    parser.add_argument("--no-drains", action="store_true")
    parser.add_argument("--together", action="store_true", help="surges, scripts and loud sets; give it to `judge` too")
    parser.add_argument("--bundles", action="store_true", help="with --together: bundles must answer")
    parser.add_argument("--clock-error", type=float, default=0.25, help="seconds by which the machines' clocks differ")
    parser.add_argument("--seed", default="1")
    options = parser.parse_args()
    {"record": record, "judge": judge}[options.action](Run(options, options.folder), options)


if __name__ == "__main__":
    main()
