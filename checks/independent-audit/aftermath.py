"""Checks that need a mended cluster: between faults, and after the last one."""

import re
from collections import Counter
from types import SimpleNamespace

import faults
from bounds import WINDOW
from cluster import COMEBACK_SECONDS, wait_for
from load import CONTENDED, ITEMS, SHARED, keys_used, read_back
from owners import check_owners
from record import lines_of

DISK_GIVEN_UP = re.compile(r"giving a disk up.*? group=(\S+)")


def is_whole(status):
    cells = [cell for cell in status["cells"] if cell["servers"]]
    return status["coordinator"]["up"] and all(
        cell["health"] == "healthy" and cell["leader"] is not None for cell in cells
    )


def check_mended(run):
    """Every cell has a leader and three servers that have caught up, and no busy key has two owners."""
    whole = wait_for(lambda: is_whole(run.cluster.status()), COMEBACK_SECONDS)
    run.expect("every cell becomes healthy again (6)", whole, str(run.cluster.status()["cells"]))
    check_owners(run, ITEMS + SHARED + CONTENDED)


def busy_servers(statuses):
    """Those that no status of a whole cluster shows without open moves and staged bytes."""
    servers = [server for status in statuses for server in status["servers"]]
    whole = [server for status in statuses if is_whole(status) for server in status["servers"]]
    idle = {server["id"] for server in whole if not server["open_moves"] and not server["staged_bytes"]}
    return sorted({server["id"] for server in servers} - idle)


def check_that_moves_end(run):
    statuses = []
    wait_for(lambda: statuses.append(run.cluster.status()) or not busy_servers(statuses), COMEBACK_SECONDS)
    run.verdicts["every move ends"] = [f"server {number} stays busy" for number in busy_servers(statuses)]


def check_disks(run):
    """Giving up a sound disk does no harm alone, and would go unseen until it happened to two."""
    for server in run.cluster.servers:
        given_up = Counter(DISK_GIVEN_UP.findall(server.log.read_text(errors="replace")))
        run.count("disks given up", given_up.total())
        is_explained = max(given_up.values(), default=0) <= server.damages
        run.expect("no sound disk is given up", is_explained, f"{server.name}, damaged {server.damages} x: {given_up}")


def undercounted(values, status):
    """Capacity is judged from the cells' own counts of bytes, so those must cover what clients can read."""
    found = sum(
        len(key) + int(name.rsplit(".", 1)[1]) for key, name in values.items() if name and "DAMAGED" not in name
    )
    counted = sum(cell["bytes"] for cell in status["cells"])
    return [f"clients read {found} bytes, but the cells count {counted}"] if found > counted else []


def overspent(lines):
    """From the running count of moves in statuses. That can lag, so a minute starts only when the cluster is whole."""
    breaches = []
    for at, first in enumerate(lines):
        if is_whole(first["reply"]):
            minute = [line["reply"] for line in lines[at:] if line["end"] - first["start"] <= WINDOW]
            moved = max((status["moves"] for status in minute), default=0) - first["reply"]["moves"]
            if minute and moved > (budget := max(status["move_budget"] for status in minute)):
                breaches.append(f"{moved} moves in the minute from {first['start']}, of {budget}")
    return breaches


def check_counts(run):
    lines = sorted((line for line in lines_of(run.record) if "reply" in line), key=lambda line: line["start"])
    statuses = [line for line in lines if line["command"][0] == "HUDDLE.STATUS"]
    run.verdicts["the count of moves stays within the budget (4)"] = overspent(statuses)


def last_values(run):
    lines = [line for line in lines_of(run.record) if line.get("final") and line["command"][0] == "MGET"]
    return {key: name for line in lines for key, name in zip(line["command"][1:], line.get("reply", []))}


def conclude(run):
    """Kills every process under load, and again after it, so that the last reads come from the disks."""
    run.inflict(faults.kill_every_process)
    run.stop_load()
    run.inflict(faults.kill_every_process)
    check_that_moves_end(run)
    gateways = [gateway.address for gateway in run.cluster.gateways]
    read_back(SimpleNamespace(record=run.record, gateways=gateways, no_census=True))
    values = last_values(run)
    existing = {key for key, name in values.items() if name}
    is_claimed = wait_for(lambda: existing <= check_owners(run, keys_used(run.record)), COMEBACK_SECONDS)
    run.expect("a server claims every item (3)", is_claimed, "some have no owner")
    run.verdicts["cells count all that they hold (4)"] = undercounted(values, run.cluster.status())
    check_counts(run)
    check_disks(run)
