#!/usr/bin/env python3
"""HUDDLE.LAST after a lone script leaves out the servers that only its commit was sent to.

Six servers whose syncs take 0.2 s. A script increments a key in cell 0 and one in cell 1. After it has read them,
cell 1's leader is paused, so the commit goes to that cell's other servers. A packet capture counts those that were
sent the keys.
With `--control` nobody is paused. With `--first` the paused cell has the script's first key.
"""

import contextlib
import signal
import socket
import struct
import sys
import threading
import time

from case_rig import CONTROL, main
from harness.shim import SLOW, WORK
from rig import BASE_PORT, roles, with_shims


def observe(client, commands):
    data_ports = range(BASE_PORT, BASE_PORT + 12, 2)
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, 33, 256 << 20)  # SO_RCVBUFFORCE
        tap.bind(("lo", 0))
        replies, ports = client.pipeline(commands), set()
        tap.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while packet := tap.recv(1 << 17):
                (port,) = struct.unpack_from("!H", packet, (packet[0] & 15) * 4 + 2)
                if port in data_ports and b"visits" in packet:
                    ports.add((port - BASE_PORT) // 2)
    return replies, sorted(ports)


def pause(leader, shims):
    if not CONTROL:
        leader.send_signal(signal.SIGSTOP)
    for shim in shims:
        shim.set_syncs(WORK)


def case(cluster):
    shims = with_shims(cluster, slow_ms=200)[:6]
    client, names = cluster.found(6, "--placement", "hash"), [f"visits{n}" for n in range(40)]
    owners = client("HUDDLE.LOCATE", *names)
    keys, seen = [names[owners.index(cell)] for cell in ((1, 0) if "--first" in sys.argv else (0, 1))], []
    call = "EVAL", "return {redis.call('INCR', KEYS[1]), redis.call('INCR', KEYS[2])}", 2, *keys
    for _ in range(4):
        client(*call), client("GET", "other")
        leader = cluster.processes[roles(client, 1)[0]]
        [it.set_syncs(SLOW) for it in shims]
        timer = threading.Timer(0.12, pause, [leader, shims])
        timer.start()
        (reply, reported), servers = observe(client, [call, ("HUDDLE.LAST",)])
        timer.join(), leader.send_signal(signal.SIGCONT)
        print(reply, "reported", reported, "captured", servers, flush=True)
        seen.append((reported, len(servers)))
        time.sleep(1), client.wait_for_cells(2)
    return any(a != b for a, b in seen), f"(reported, captured): {seen}"


main(case)
