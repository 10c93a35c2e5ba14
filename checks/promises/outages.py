"""Faults of zones, links and cells that must cost little. Transactions run beside each."""

import time
from collections.abc import Callable

import load
import scenarios
from atomic import AtomicCluster
from cluster import Process
from harness.waiting import within
from record import failed, now

REPLACE_AFTER_SECONDS = 10


def zone_of(number: int) -> int:
    """Servers 0, 3 and 6 host the coordinator, so they too are in three zones."""
    return (number + number // 3) % 3


def found_in_zones(c: AtomicCluster) -> list[list[Process]]:
    """Each of three zones has three servers with seats, a spare, and last a gateway."""

    def name_zone(process: Process) -> None:
        process.command += ["--domain", f"zone{zone_of(int(process.name[1:]))}"]

    c.found(9, spares=3, options=f"{scenarios.MANY_MOVES} --replace-after {REPLACE_AFTER_SECONDS}", prepare=name_zone)
    c.mixed_load(extras=False)
    return [[*(it for it in c.servers if zone_of(it.id) == zone), c.gateways[zone]] for zone in range(3)]


def seats(c: AtomicCluster) -> list[list[int]]:
    return [sorted(server.id for server in c.cell(number)) for number in c.cell_numbers()]


def status_passes(c: AtomicCluster) -> bool:
    return not c.tool("status", "--gateway", f"127.0.0.1:{c.gateways[-1].port}").returncode


def zone_away(c: AtomicCluster) -> None:
    """A zone's servers die, and stay away until their seats may be given to spares. Then another zone's die."""

    def is_spread() -> bool:
        return all(len(set(map(zone_of, servers))) == 3 for servers in seats(c)) and bool(c.healthy(1))

    zones = found_in_zones(c)
    assert is_spread(), "the cells didn't begin in three zones"
    time.sleep(3)
    start = now()
    c.stop(*zones[1][:-1])
    time.sleep(REPLACE_AFTER_SECONDS + 12)
    end = now()
    c.start(*zones[1])
    if c.expect("spread", within(90, is_spread, 1), f"90 s after a zone came back, the cells have {seats(c)}"):
        time.sleep(10)
        c.stop(*zones[2][:-1])
        client = c.client("drill")
        c.expect("spread", within(10, lambda: not failed(client("MGET", *load.REGISTERS))), "a zone took keys with it")
    c.finish()
    c.expect_no_error("no_error", start, end)


def zone_link(c: AtomicCluster) -> None:
    """The link between two zones breaks, and both still reach the third."""
    zones = found_in_zones(c)
    before = seats(c)
    c.cut(zones[0], zones[1])
    time.sleep(REPLACE_AFTER_SECONDS + 12)
    for gateway in c.gateways:
        client = c.client(f"drill-{gateway}", gateway)
        writes = within(10, lambda client=client: client(*load.mset(client, load.REGISTERS[:30])) == "OK")
        c.expect("writes_again", writes, f"{gateway} can't write to every cell, 30 s after a link broke")
    c.heal()
    time.sleep(2)
    c.expect("seats_stay", seats(c) == before, f"sound servers lost seats: {before} became {seats(c)}")
    c.finish()


def planned_replacement(c: AtomicCluster) -> None:
    """A running server is replaced by one whose disk is slow to take the copy. Meanwhile another of the cell dies."""
    c.found(12, spares=1, options="--placement hash")
    c.mixed_load(extras=False)
    client, keys, (leaving, dying, _) = c.client("drill"), c.keys_of(3, 5), c.rng.sample(c.cell(3), 3)
    time.sleep(3)
    c.set_faults(c.servers[-1], "h")
    assert within(20, lambda: not failed(c.order("REPLACE", leaving.id)), 1), "the order was refused"
    time.sleep(3)
    c.stop(dying)
    serves = within(10, lambda: client(*load.mset(client, keys)) == "OK")
    c.expect("serves", serves, f"{dying} died while {leaving} was being replaced, and the cell was down for 10 s")
    c.set_faults(c.servers[-1], "0")
    c.finish(keys)


def dead_cell(c: AtomicCluster) -> None:
    """One cell of four has been dead for a while. What needs it must not hold a shared connection up."""
    c.found(12, options="--placement hash")
    c.mixed_load(extras=False)
    client, keys = c.client("drill"), c.keys_of(3, 20)
    c.fill(client, keys)
    c.expect("status_fails", within(20, lambda: status_passes(c)), "the status of a sound cluster fails")
    c.stop(*c.cell(3))
    time.sleep(12)
    c.expect("status_fails", not status_passes(c), "the status exits with 0 while a cell is down")
    start = now()
    for key in keys[:5]:
        client("GET", key)
        client("SET", key, client.unique())
    c.in_time("fails_at_once", 0, start, now(), "ten commands in turn on a dead cell's keys failed after")
    c.finish(keys)


ALL: dict[str, Callable[[AtomicCluster], None]] = {
    it.__name__: it for it in (zone_away, zone_link, planned_replacement, dead_cell)
}
