"""Defaults that must not lose data or serve the wrong data, and limits that must refuse cleanly."""

import glob
import signal
import time

import load
from atomic import own_clock
from atomic_load import family, multi, set_all
from cluster import Cluster
from harness.waiting import within
from record import Connection, failed, named


def wrong_clock(c: Cluster) -> None:
    """One server's time of day is two hours off, as leader and as follower, beside keys that last an hour or 0.3 s."""
    c.found(6, options="--placement hash", prepare=own_clock)
    c.mixed_load(extras=False)
    keys = family(b"hour", 100)
    assert Connection(c.gateways[-1].port).pipeline([("SET", key, 1, "EX", 3600) for key in keys]) == ["OK"] * 100
    for turn, (role, hours) in enumerate((role, hours) for role in (0, 1) for hours in (2, -2)):
        server = c.cell(turn % 2)[role]
        c.log("the clock of", server, "is off by", hours, "hours")
        server.shim.shift_clock(hours * 3600)
        time.sleep(6)
        left = c.ask("EXISTS", *keys)
        c.expect("not_early", left == 100, f"{left} of 100 keys are left, with {server}'s clock {hours} hours off")
        server.shim.shift_clock(0)
        time.sleep(3)
    c.finish()


def mistakes(c: Cluster) -> None:
    """What an operator or a client may do by mistake."""
    c.found(6, gateways=["", ""])
    r, keys, path = Connection(c.gateways[-1].port), family(b"key", 300), f"{c.data}/backup"

    def tool(*words: str) -> bool:
        return not c.tool(*words, "--gateway", f"127.0.0.1:{c.gateways[-1].port}").returncode

    assert r(*set_all(keys, "saved")) == "OK" and tool("backup", "--to", path) and r(*set_all(keys, "new")) == "OK"
    has_refused = not tool("restore", "--from", path)
    c.expect("no_overwrite", has_refused and r("MGET", *keys) == [b"new"] * 300, "a restore overwrote keys, or passed")
    assert r("FLUSHALL") == "OK"
    for _ in range(2):
        tool("backup", "--to", path)
    sizes = [len(load.read_backup(file)) for file in glob.glob(f"{path}*")]
    c.expect("good_backup_stays", 300 in sizes, f"after a flush and two more backups, the files have {sizes} keys")

    assert r(*set_all(tagged := family(b"{cart}", 40), 1)) == "OK"
    c.expect("tags", len(cells := set(r("HUDDLE.LOCATE", *tagged))) == 1, f"keys of one tag began in cells {cells}")

    many = family(b"many", 65_537)
    reply = r.pipeline(multi([set_all(many[:40_000], 1), set_all(many[40_000:], 1)]))[-1]
    c.expect("too_large", failed(reply) and r("EXISTS", *many[::100]) == 0, f"65,537 keys got {str(reply)[:200]}")

    stranger = c.add_gateway()
    stranger.command[2] = "--cluster-id=0123456789abcdef"
    c.gateways.remove(stranger)
    c.start(stranger)
    is_served = within(5, lambda: not failed(c.ask("GET", tagged[0], gateway=stranger)))
    c.expect("other_cluster", not is_served, "a gateway serves a cluster whose id isn't the one that it was given")

    for process in c.servers + c.gateways:
        process.child.send_signal(signal.SIGHUP)
    time.sleep(1)
    c.expect("hang_up", all(it.is_running() for it in c.servers + c.gateways), "SIGHUP ended a process")

    owners = r("HUDDLE.LOCATE", *many[:6000])
    c.stop(*c.cell(1))
    reply, lost = r("MGET", *many[:6000]), {key for key, cell in zip(many, owners, strict=False) if cell == 1}
    is_exact = failed(reply) and len(reply) <= 4001 and named(reply, many[:6000]).keys() == lost
    c.expect("positions", is_exact, f"a read of 6,000 keys beside a dead cell got {len(reply)} bytes: {reply[:100]}")


ALL = [wrong_clock, mistakes]
