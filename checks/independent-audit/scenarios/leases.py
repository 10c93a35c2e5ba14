"""Scenarios that try to get an old value from a server or a gateway whose lease has ended.

Under the usual load, such a server soon holds up a read of some key that was being written, and routers then avoid
it. So here nothing is written until it is cut off: it has no reason to hesitate but its lease.
"""

import threading
import time

import cuts
import faults
import shim
from beside import beside, write_all
from expectations import admin, copies_in_use
from load import SHARED, query
from record import Client, lines_of
from scenarios.threads import freeze

QUIET = [f"quiet:{n}" for n in range(12)]


def outlive_leases(run, stops_clocks):
    """Returns, for each fault, the times between which it was in force."""
    run.start("--servers", 12)
    shim.install(run)
    run.start_load("--clients", "0", "--think", "2")
    writer, spans, is_apart = Client(run.record, "latewriter"), {}, threading.Event()

    def single(client, gateway, rng):
        client.call(gateway(), "GET", rng.choice(QUIET))
        time.sleep(0.002)

    def sharer(client, gateway, rng):
        """It earns the copies, and then asks only for them."""
        client.call(gateway(), "MGET", *([rng.choice(SHARED)] if is_apart.is_set() else query(rng)))
        time.sleep(0.005)

    def write_late():
        time.sleep(0.3)
        write_all(run, writer, QUIET + SHARED, 40)

    def named(name, choose, separate, with_time_of_day=False):
        def fault(cluster, rng):
            time.sleep(3)  # routers trust it again, and copies are granted again
            is_apart.set()
            time.sleep(0.1)
            process, thread, start = choose(cluster, rng), threading.Thread(target=write_late), time.monotonic()
            thread.start()
            process.shim.stop_clock(stops_clocks, with_time_of_day)
            separate(process)
            process.shim.stop_clock(False)
            thread.join()
            is_apart.clear()
            spans.setdefault(name, []).append((start, time.monotonic()))

        fault.__name__ = name
        return fault

    def cut_off(process):
        servers = run.cluster.servers
        cuts.lose(cuts.cut([process], servers), *([cuts.cut(servers, [process])] if process in servers else []))

    def stop_main_thread(process):
        freeze(1, 4, [process.pid])

    def seat(number):
        return lambda cluster, rng: faults.any_cell(cluster, rng)[number]

    write_all(run, writer, QUIET, 40)
    with copies_in_use(run), beside(run, single, single, single, sharer, sharer):
        time.sleep(15)
        admin(run, "pause")
        kinds = [
            named("leader cut off", seat(0), cut_off),
            named("follower cut off", seat(1), cut_off),
            named("leader's main thread stopped", seat(0), stop_main_thread),
            named("follower's main thread stopped", seat(1), stop_main_thread),
            named("gateway cut off", lambda cluster, _: cluster.gateways[0], cut_off),
        ]
        if stops_clocks:
            kinds += [
                named("leader cut off, and its time of day stopped", seat(0), cut_off, True),
                named("follower cut off, and its time of day stopped", seat(1), cut_off, True),
            ]
        for fault in kinds * 3:
            run.inflict(fault)
    return spans


def leases(run):
    """A leader, a follower or a gateway loses touch while clients still reach it. Only then are its keys written."""
    outlive_leases(run, stops_clocks=False)


def frozen_leases(run):
    """The same, but its clock stands still, so that its lease never ends."""
    spans = outlive_leases(run, stops_clocks=True)
    run.stop_load()
    stale = list(stale_reads(run.record))
    for name, own in spans.items():
        run.verdicts[f"no old value: {name}"] = [str(start) for start in stale if any(a < start < b for a, b in own)]


def stale_reads(record):
    """When each read began that returned something older than an acknowledged late write."""
    lines, latest = [line for line in lines_of(record) if "reply" in line], {}
    for line in sorted(lines, key=lambda line: line["end" if line["command"][0] == "SET" else "start"]):
        verb, *keys = line["command"]
        if verb == "SET" and keys[1].startswith("latewriter"):
            latest[keys[0]] = int(keys[1].split(".")[1])
        elif verb in ("GET", "MGET"):
            for key, name in zip(keys, [line["reply"]] if verb == "GET" else line["reply"]):
                if key in latest and name.startswith("latewriter") and int(name.split(".")[1]) < latest[key]:
                    yield line["start"]


ALL = [leases, frozen_leases]
