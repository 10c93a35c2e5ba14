#!/usr/bin/env python3
"""A transaction takes effect after its subscribers were closed for it and have come back. They never hear of it.

It has its turn, but its gateway's packets to the key's cell are lost for a moment. The gateway is killed, and its
kernel sends the commit again. With `--cut`, it loses its turn by being cut off from the hub, and dies after the commit.
With `--election`, the hub is killed too. With `--control` the gateway lives, and closes the subscriber a second time.
"""

import subprocess
import sys
import time

from case_rig import CONTROL, until
from clock_lab import run_in_lab

IS_CUT = "--cut" in sys.argv or CONTROL
# The commit is known by its size, among the bytes that wait in the gateway's kernel.
PADDING_BYTES = 5000


def connections(gateway):
    """For each, the bytes that it has yet to send, and its port."""
    lines = subprocess.check_output(["ss", "-tnpH", "state", "established"], text=True).splitlines()
    own = [it.split() for it in lines if f"pid={gateway.child.pid}," in it]
    return [(int(it[1]), it[2].rpartition(":")[2]) for it in own]


def drop(table, gateway, ports):
    """Its open connections are named too, since a dead process's packets have no group."""
    own = {port for _, port in connections(gateway)}
    rule = f"add rule inet {table} c tcp dport {{ {', '.join(map(str, ports))} }}"
    rules = (
        f"add table inet {table}; add chain inet {table} c {{ type filter hook output priority 0; }};"
        f"{rule} meta skgid {gateway.group} drop; {rule} tcp sport {{ {', '.join(own)} }} drop"
    )
    subprocess.run(["nft", rules], check=True)


def heal(table):
    subprocess.run(["nft", f"delete table inet {table}"], check=True)


def hear_through(subscriber, last):
    """None if it is closed first."""
    heard = []
    try:
        while heard[-1:] != [last]:
            heard.append(subscriber.read()[2])
    except ConnectionError:
        return None
    return heard


def case(lab):
    writer, other = lab.found(9, "--placement", "hash", gateways=2), lab.client(1)
    (hub,) = [it for it in lab.servers if it.log.read_text().rpartition("leads_coordinator=")[2].startswith("true")]
    cell = next(it for it in range(3) if hub not in lab.cell(it))
    (key,) = lab.keys_of(cell, 1)

    def subscribe():
        client = lab.client(1, 20)
        return client("SUBSCRIBE", "news")[0] == b"subscribe" and client

    def transaction(*command, channel="news"):
        return [("MULTI",), command, ("PUBLISH", channel, command[-1]), ("EXEC",)]

    subscriber = subscribe()
    assert writer.pipeline(transaction("SET", key, "old"))[-1] == ["OK", 1]
    drop("data", lab.gateways[0], [lab.data_port(it.id) for it in lab.cell(cell)])
    commands = transaction("SET", key, "new")
    commands.insert(1, ("SET", key, "x" * PADDING_BYTES))
    writer.send_all(commands)
    until("it is sent", lambda: any(unsent > PADDING_BYTES for unsent, _ in connections(lab.gateways[0])), 3, 0.01)
    if IS_CUT:
        drop("hub", lab.gateways[0], [lab.data_port(it) + 1 for it in lab.coordinators])
        other.pipeline(transaction("EXISTS", key, channel="other"))
    else:
        lab.kill(*[hub] * ("--election" in sys.argv), lab.gateways[0])
    assert hear_through(subscriber, b"new") is None, "the subscriber heard the message"
    subscriber = until("it has subscribed again", subscribe)
    cached = other("GET", key)
    heal("data")
    try:
        until("the commit lands", lambda: other("GET", key) != cached, 15)
    except TimeoutError:
        return False, f"the key stayed {cached}"
    if CONTROL:
        heal("hub")
        until("the gateway is back", lambda: lab.client()("PUBLISH", "other", 0) == 0)
    elif IS_CUT:
        lab.kill(lab.gateways[0])
    time.sleep(3)
    other("PUBLISH", "news", "end")
    heard = hear_through(subscriber, b"end")
    if heard is None:
        return False, "the subscriber was closed again"
    return b"new" not in heard, f"it subscribed, read {cached}, stayed open through the commit, and heard {heard}"


run_in_lab(case)
