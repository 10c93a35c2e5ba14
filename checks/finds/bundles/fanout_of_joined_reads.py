#!/usr/bin/env python3
"""HUDDLE.LAST reports an earlier query's fan-out for an MGET that is pipelined between two writes (B10, P8, G3).

The same goes for the reads of a watched MULTI, and for those of a MULTI that also writes. The observer is a
packet capture: it counts the servers whose data port was sent any of the read's keys. The writes' keys are in the
read's own cells. `--control` sends the same MGET with no write behind it.
"""

import socket
import struct
import time

from bundle_cluster import Cluster, keys_by_cell
from case_rig import CONTROL, run
from harness.client import Error

SERVERS = 12


def observe(data_ports, client, commands):
    """The replies, and how many servers were sent one of the read's keys."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
        tap.bind(("lo", 0))
        replies, ports = client.pipeline(commands), set()
        tap.setblocking(False)
        try:
            while packet := tap.recv(1 << 17):
                (port,) = struct.unpack_from("!H", packet, (packet[0] & 15) * 4 + 2)
                if port in data_ports and b"product:" in packet:
                    ports.add(port)
        except BlockingIOError:
            return replies, len(ports)


def test():
    cluster = Cluster(SERVERS, server_options=["--placement", "hash"])
    client, data_ports = cluster.client(), set(map(cluster.data_port, range(SERVERS)))
    keys = [names[0] for names in keys_by_cell(client, "product:").values()]
    assert client("MSET", *(word for key in keys for word in (key, "1"))) == "OK"
    time.sleep(1)
    read, write = ("MGET", *keys), ("SET", "seen", "1")
    forms = {
        "between writes": [write, read, write],
        "in a watched MULTI": [("WATCH", "seen"), ("MULTI",), read, ("EXEC",)],
        "in a MULTI that writes": [("MULTI",), read, write, ("EXEC",)],
    }
    if CONTROL:
        forms = {"after a write": [write, read], "in a MULTI": [("MULTI",), read, ("EXEC",)]}
    seen, showed = [], False
    for name, commands in forms.items():
        pairs = []
        for _ in range(10):
            client("GET", "seen")
            replies, counted = observe(data_ports, client, [*commands, ("HUDDLE.LAST",)])
            assert counted >= len(keys), (counted, replies)
            pairs.append((replies[-1], counted))
            time.sleep(0.05)
        wrong = [pair for pair in pairs if not isinstance(pair[0], Error) and pair[0] is not None and pair[0] < pair[1]]
        showed |= bool(wrong)
        seen.append(f"{name}: {len(wrong)} of 10 too low (reported %s, counted %s)" % (wrong or pairs)[0])
    return showed, "; ".join(seen)


run(test)
