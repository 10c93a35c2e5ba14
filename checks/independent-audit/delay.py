#!/usr/bin/env python3
"""Holds back the packets that have a firewall mark: `delay.py MARK SECONDS`.

They are routed into a TUN device, and written back later, in order. That needs no `netem`, which small kernels lack.
It prints a line when it is ready. When its input closes, it delivers what it holds, prints how many packets it
delayed, and ends.
"""

import collections
import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from pathlib import Path

TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
PACKET_BYTES_MAX = 65535


def ip(command, check=True):
    return subprocess.run(["ip", *command.split()], check=check, capture_output=not check)


def open_device(mark):
    name, device = f"delay{mark}", os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADERS))
    for place, setting, value in (name, "route_localnet", 1), (name, "accept_local", 1), (name, "rp_filter", 0):
        Path(f"/proc/sys/net/ipv4/conf/{place}/{setting}").write_text(str(value))
    Path("/proc/sys/net/ipv4/conf/all/rp_filter").write_text("0")
    ip(f"link set {name} up mtu {PACKET_BYTES_MAX} txqueuelen 10000")
    ip(f"route add default dev {name} table {1000 + mark}")
    ip(f"rule add priority 1 fwmark {mark} iif lo table {1000 + mark}")
    # The rule for local addresses comes first of all, unless it is moved.
    ip("rule add priority 2 table local", check=False)
    ip("rule delete priority 0", check=False)
    return device


def main(mark, seconds):
    device, held, count = open_device(mark), collections.deque(), 0
    print("ready", flush=True)
    while True:
        wait = max(0, held[0][0] - time.monotonic()) if held else None
        readable = select.select([device, sys.stdin], [], [], wait)[0]
        if device in readable:
            held.append((time.monotonic() + seconds, os.read(device, PACKET_BYTES_MAX)))
            count += held[-1][1][0] >> 4 == 4  # a new device also sends a few packets of IPv6 by itself
        is_ending = readable == [sys.stdin]
        while held and (is_ending or held[0][0] <= time.monotonic()):
            os.write(device, held.popleft()[1])
        if is_ending:
            return print(count)


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
