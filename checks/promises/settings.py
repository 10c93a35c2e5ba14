"""Scenarios for what an operator sets: eviction, users, certificates and the folder of a server."""

import ctypes
import json
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import load
from atomic import AtomicCluster
from atomic_load import family
from cluster import Cluster, shell
from harness.waiting import within
from record import Connection, failed, now
from recoveries import Disaster
from scenarios import MANY_MOVES, nothing_failed
from services import insist, stuffer

SCRIPT = "return redis.call(ARGV[1], ARGV[2])"


def eviction_ends(c: Cluster) -> None:
    """Eviction is switched off in full cells, while one server can't hear of it. After OK, no key may go."""
    c.capacity = 4 << 20
    c.found(9, options=f"--placement hash --capacity {c.capacity}")
    c.run(stuffer, life=("EX", 9999), target=0)
    r, switch_off = Connection(c.gateways[-1].port), ("CONFIG", "SET", "maxmemory-policy", "noeviction")
    cut_off = lambda it: c.cut([it], c.others(it)), lambda it: c.heal()
    faults: list[tuple[Any, Any]] = [(c.stop, c.start), (c.pause, c.resume), cut_off]
    for turn, (down, up) in enumerate(faults):
        insist(c, "CONFIG", "SET", "maxmemory-policy", "volatile-random")
        keys = family(b"cached%d" % turn, 600)
        saved = r.pipeline([("SET", key, load.NOISE[:2000], "EX", 9999) for key in keys]).count("OK")
        c.count("+evicted", within(30, lambda keys=keys, saved=saved: r("EXISTS", *keys) in range(saved)))
        down(server := c.cell(turn)[turn % 2])
        reply = c.ask(*switch_off)
        c.expect("heard_by_all", reply.startswith("-UNKNOWN"), f"while {server} was down, a new policy got {reply}")
        up(server)
        insist(c, *switch_off)
        left = within(30, lambda keys=keys: [] if failed(count := r("EXISTS", *keys)) else [count])
        c.fault("kill", 1, c.cell(turn)[0])
        c.recover()
        time.sleep(2)
        c.count("+left", left[0])
        c.expect("no_more", [later := r("EXISTS", *keys)] == left, f"after OK, {left} keys became {later}")
    c.finish()


def recover_settings(c: AtomicCluster) -> None:
    """Users and the settings of eviction outlast all three of the coordinator's hosts."""
    disaster = Disaster(c, 0)
    insist(c, "ACL", "SETUSER", "guest", "on", ">secret", "%R~open", "+@all")
    insist(c, "CONFIG", "SET", "cache-databases", 3, "maxmemory-policy", "allkeys-lru")
    c.stop(*(gone := c.hosts()))
    time.sleep(4)
    disaster.recover(gone, ["whole"])
    disaster.finish(gone)
    c.stop(c.gateways[0])  # It must learn them anew.
    c.start(c.gateways[0])
    assert within(30, c.gateways[0].ready), "a gateway didn't come back"
    for gateway in c.gateways:
        r = Connection(gateway.port)
        found = [r("CONFIG", "GET", name)[1] for name in ("cache-databases", "maxmemory-policy")]
        found.append(r("AUTH", "guest", "secret"))
        c.expect("settings_stay", found == [b"3", b"allkeys-lru", "OK"], f"after a recovery, {gateway} has {found}")
        calls = [r("EVAL", SCRIPT, 0, *call) for call in (("GET", "open"), ("INCR", "open"), ("GET", "shut"))]
        is_judged = list(map(failed, calls)) == [False, True, True] and r("GET", "open") is None
        c.expect("script_rights", is_judged, f"a guest's scripts on {gateway} got {calls}")


def reloaded_certificates(c: Cluster) -> None:
    """The guide's three changes of the certificates, each followed by SIGHUP, beside every kind of client."""

    def admits(member: str) -> bool:
        """Whether a gateway that has only that authority and its certificate can read."""
        c.gateways.remove(guest := c.add_gateway(f"--certs {member}"))
        c.start(guest)
        reads = within(8, lambda: not failed(c.ask("MGET", *load.REGISTERS[:50], gateway=guest)))
        c.stop(guest)
        return reads

    old, new, live = (f"{c.data}/{name}" for name in ("old", "new", "live"))
    for folder in old, new:
        c.tool("certs", "--dir", folder)
    shutil.copytree(old, live)
    c.found(6, options=f"{MANY_MOVES} --certs {live}", init=f"--certs {live}", gateways=[f"--certs {live}"] * 3)
    c.mixed_load(extras=False)
    c.expect("changed", admits(old) and not admits(new), "before the change, the wrong certificates were taken")
    start = now()
    for authorities, member in ([old, new], old), ([old, new], new), ([new], new):
        shell(f"cat {' '.join(f'{it}/ca.pem' for it in authorities)} > {live}/ca.pem && cp {member}/member.* {live}")
        for process in c.servers + c.gateways:
            process.send(signal.SIGHUP)
        time.sleep(3)
    calm = [(start, now())]
    c.expect("changed", admits(new) and not admits(old), "after the change, the wrong certificates were taken")
    c.chaos("resets kill split kill_gateway", 5)
    c.finish()
    nothing_failed(c, calm)


def other_formats(c: Cluster) -> None:
    """A server's folder is marked as of an earlier or a later format. Unmarked again, it must serve."""

    def contents() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in Path(server.dir).rglob("*") if path.is_file()}

    c.found(3)
    c.mixed_load(moves=False, extras=False)
    c.stop(server := c.servers[1])
    path = Path(server.dir, "identity")
    original, checksum = path.read_bytes(), ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype, fields = ctypes.c_uint64, json.loads(original.splitlines()[0])
    for change in {"format": 1}, {"format": 99}, {"format_version": 4}, {"format_version": 99}:
        text = json.dumps(fields | change).encode()
        path.write_bytes(b"%s\n%016x\n" % (text, checksum(text, len(text))))
        before = contents()
        done = c.tool(*server.command[1:])
        c.log(change, done.stderr[-300:])
        is_refused = done.returncode == 1 and "format" in done.stderr
        c.expect("left_alone", is_refused and contents() == before, f"a folder with {change}: {done.stderr[-300:]}")
    path.write_bytes(original)
    c.finish()


ALL: dict[str, tuple[type[Cluster], Callable[[Any], None]]] = {
    **{it.__name__: (Cluster, it) for it in (eviction_ends, reloaded_certificates, other_formats)},
    "recover_settings": (AtomicCluster, recover_settings),
}
