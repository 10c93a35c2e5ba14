#!/usr/bin/env python3
"""A setting that ended as UNKNOWN takes effect after its connection's later, confirmed one (X5, E14, E5, B15).

For a moment, one gateway's packets to the coordinator's leader are delayed by 9 s. None is lost. The `CONFIG SET
maxmemory-policy volatile-lru` that is under way gets UNKNOWN. The same connection then sets `noeviction`, gets OK, and
saves keys. The delayed order arrives, and those keys are evicted.

With `--user`, a user whose deletion was confirmed comes into being (E7). With `--pause`, a confirmed `pause` is undone
(O4), and with `--budget` a lower budget (B8). `--control` delays the packets by 0.3 s.
With `--drop` they are lost for 3 s instead, the order is pipelined behind a write, and TCP repeats it after the
gateway has closed that connection. One such run can miss it.
"""

import subprocess
import sys
import time
from pathlib import Path

import harness
from case_rig import CONTROL, existing, ok, set_all, spawn
from clock_lab import bad, run_in_lab, within
from harness.namespaces import nft

DELAY = 0.3 if CONTROL else 9
DROPS = "--drop" in sys.argv and not CONTROL


def delayed(lab, client, *command):
    """The delay begins after the gateway's probe of the leader, whose packet has 58 bytes."""
    (hub,) = [it for it in lab.servers if it.log.read_text().rpartition("leads_coordinator=")[2].startswith("true")]
    delayer = Path(harness.__file__).parent.parent / "independent-audit/delay.py"
    assert spawn(sys.executable, delayer, 7, DELAY, stdin=subprocess.PIPE).stdout.readline() == "ready\n"
    link = f"meta skgid {lab.port()} tcp dport {lab.data_port(hub.id) + 1}"
    nft(
        "add table ip t; add chain ip t c { type route hook output priority 0; };"
        f"add rule ip t c {link} tcp flags psh ip length > 58 {'drop' if DROPS else 'meta mark set 7'}"
    )
    reply = client.pipeline([*[("SET", "a", 1)] * DROPS, command])[-1]
    nft("delete table ip t")
    return reply[:7]


def case(lab):
    client = lab.found(3)
    if "--user" in sys.argv:
        first = delayed(lab, client, "ACL", "SETUSER", "guest", "on", ">secret", "~*", "+@all")
        deleted = client("ACL", "DELUSER", "guest")
        assert not bad(deleted), deleted
        time.sleep(DELAY)
        login = lab.client()("AUTH", "guest", "secret")
        return login == "OK", f"SETUSER gave {first}, DELUSER gave {deleted}, and a later AUTH gave {login}"
    if "--pause" in sys.argv:
        first = delayed(lab, client, "HUDDLE.ADMIN", "resume")
        ok(client, "HUDDLE.ADMIN", "pause")
        assert lab.status()["moves_paused"]
        time.sleep(DELAY)
        is_paused = lab.status()["moves_paused"]
        return not is_paused, f"resume gave {first}, pause gave OK, and moves are now paused: {is_paused}"
    if "--budget" in sys.argv:
        first = delayed(lab, client, "HUDDLE.ADMIN", "budget", 1_000_000)
        ok(client, "HUDDLE.ADMIN", "budget", 100)
        time.sleep(DELAY)
        budget = lab.status()["move_budget"]
        return budget != 100, f"a budget of 1000000 gave {first}, one of 100 gave OK, and it is now {budget}"
    ok(client, "CONFIG", "SET", "maxmemory", "1mb")
    first = delayed(lab, client, "CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    assert client("CONFIG", "SET", "maxmemory-policy", "noeviction") == "OK"
    keys = [f"session:{i}" for i in range(3000)]
    set_all(client, keys, "x" * 1000, "EX", 3600)
    within(DELAY + 8, lambda: existing(client, keys) < len(keys), 0.5)
    time.sleep(3)
    lost, policy = len(keys) - existing(client, keys), client("CONFIG", "GET", "maxmemory-policy")[1]
    return lost > 0, f"volatile-lru gave {first}, noeviction gave OK; the policy is {policy}, and {lost} keys are lost"


run_in_lab(case)
