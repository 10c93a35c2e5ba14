"""Counts each query's fan-out from a packet capture, and compares it with what the gateway said.

One client takes groups of keys in turn, and nobody else uses those keys. So a packet that holds
`fan:GROUP:` belongs to the last command that was begun on that group.
"""

import bisect
import math
import operator
import random
import re
import struct
import subprocess
import threading
import time
from collections import Counter, defaultdict

from record import Client

GROUPS = 300


def group_keys(group):
    return [f"fan:{group}:{n}" for n in range(1 + group % 16)]


def bound_for(ports):
    """A filter that lets at least these ports through. It can't list a thousand."""
    first, step = min(ports), math.gcd(*(port - min(ports) for port in ports))
    if len(ports) > 100:
        return f"tcp dst portrange {first}-{max(ports)} and tcp[2:2] % {step} = {first % step}"
    return f"tcp dst port ({' or '.join(map(str, ports))})"


def packets(path):
    """(Unix time, destination port, payload) for each TCP segment, without retransmissions."""
    seen = set()
    with open(path, "rb") as file:
        file.read(24)
        while len(header := file.read(16)) == 16:
            seconds, micros, length, _ = struct.unpack("=IIII", header)
            ip = file.read(length)[14:]
            tcp = ip[(ip[0] & 15) * 4 :]
            if tcp[:8] not in seen:  # both ports and the sequence number
                seen.add(tcp[:8])
                yield seconds + micros / 1e6, int.from_bytes(tcp[2:4], "big"), tcp[(tcp[12] >> 4) * 4 :]


def compare(commands, captured, may_be_fewer=()):
    """`commands` are (Unix time, group, fan-out reported or None), in order. Returns the mismatches.

    For the commands at the places `may_be_fewer`, only a server too many is one.
    """
    starts, ports = defaultdict(list), defaultdict(set)
    for start, group, _ in commands:
        starts[group].append(start)
    for when, port, payload in captured:
        for group in set(map(int, re.findall(rb"fan:(\d+):", payload))):
            if at := bisect.bisect(starts[group], when):
                ports[starts[group][at - 1], group].add(port)
    return [
        f"group {group} at {start:.6f}: reported {said}, but sent to ports {sorted(ports[start, group])}"
        for at, (start, group, said) in enumerate(commands)
        if said is not None and (operator.gt if at in may_be_fewer else operator.ne)(len(ports[start, group]), said)
    ]


class Observer:
    """Runs tcpdump and the probing client until `finish`."""

    also_filter = ""

    def __init__(self, cluster, folder, cells, captures=True):
        self.gateways = [gateway.address for gateway in cluster.gateways]
        self.path, self.cells = folder / "capture.pcap", cells
        self.commands, self.counts, self.breaches = [], Counter(), []
        self.client = Client(folder / "record", "prober")
        self.ports = {int(server.address.rsplit(":")[1]) for server in cluster.servers}
        self.tcpdump = self.start_capture() if captures else None
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.probe, daemon=True)
        self.thread.start()

    def start_capture(self):
        has_payload = "ip[2:2] - ((ip[0] & 15) << 2) - ((tcp[12] & 240) >> 2) > 0" + self.also_filter
        with open(self.path, "wb") as file:
            tcpdump = subprocess.Popen(
                ["tcpdump", "-i", "lo", "-B", "131072", "-w", "-", f"{bound_for(self.ports)} and {has_payload}"],
                stdout=file,
                stderr=subprocess.PIPE,
                text=True,
            )
        if "listening" not in (greeting := tcpdump.stderr.readline()):
            raise RuntimeError(f"no capture: {greeting}")
        return tcpdump

    def rest(self):
        time.sleep(0.003)

    def probe(self):
        rng, turn = random.Random(1), 0
        while not self.stopping.is_set():
            self.rest()
            group, gateway = turn % GROUPS, rng.choice(self.gateways)
            keys, start, said = group_keys(group), time.time(), None
            if turn < GROUPS:
                self.client.call(gateway, "MSET", *[w for key in keys for w in (key, self.client.fresh(40))])
            elif rng.random() < 0.1:
                self.move(gateway, rng.randrange(self.cells), keys[::2])
            else:
                said = self.read(gateway, rng.choice(["MGET", "HUDDLE.FETCH"]), keys)
            self.commands.append((start, group, said))
            turn += 1

    def move(self, gateway, cell, keys):
        self.client.call(gateway, "HUDDLE.MOVE", cell, *keys)

    def read(self, gateway, verb, keys):
        line = self.client.call(gateway, verb, *keys)
        if "reply" not in line and "error" not in line:
            return None
        said = self.client.call(gateway, "HUDDLE.LAST").get("reply")
        if said is not None:
            self.counts[f"fan-out probes {'answered' if 'reply' in line else 'failed'}"] += 1
            if verb == "HUDDLE.FETCH" and "reply" in line and line["reply"][0] != said:
                self.breaches.append(f"HUDDLE.LAST says {said} after {line}")
        return said

    def finish(self):
        self.stopping.set()
        self.thread.join()
        time.sleep(2)
        if not self.tcpdump:
            return self.breaches
        self.tcpdump.terminate()
        if not re.search(r"\b0 packets dropped by kernel", self.tcpdump.communicate()[1]):
            return ["no verdict: the capture dropped packets"]
        return self.breaches + self.mismatches(p for p in packets(self.path) if p[1] in self.ports)

    def mismatches(self, captured):
        return compare(self.commands, captured)


class PipelineObserver(Observer):
    """Reads each key with a command of its own, all sent together."""

    def read(self, gateway, _verb, keys):
        lines = self.client.pipeline(gateway, [["GET", key] for key in keys])
        if not lines or "broken" in lines[-1]:
            return None
        self.counts["fan-out probes, pipelined"] += 1
        return self.client.call(gateway, "HUDDLE.LAST").get("reply")


class CopyObserver(Observer):
    """Reads sets that share keys. It is the only client, so all its keys can be of one group."""

    holders = ()  # the servers that get copies of the shared keys

    def probe(self):
        rng, shared = random.Random(1), [f"fan:0:shared:{n}" for n in range(3)]
        sets = [[f"fan:0:{first}:{n}" for n in range(16)] for first in range(12)]
        for number, keys in enumerate(sets):
            self.client.call(
                self.gateways[0], "MSET", *[w for key in keys + shared for w in (key, self.client.fresh(40))]
            )
            self.client.call(self.gateways[0], "HUDDLE.MOVE", number % self.cells, *keys)
        for holder in self.holders:
            self.client.call(self.gateways[0], "HUDDLE.BUNDLE", holder, *shared)
        while not self.stopping.wait(0.003):
            gateway, start, said, dice = rng.choice(self.gateways[:2]), time.time(), None, rng.random()
            if dice < 0.01:
                self.client.call(gateway, "SET", rng.choice(shared), self.client.fresh(40))
            else:
                keys = shared if dice < 0.1 else rng.choice(sets) + shared
                said = self.read(gateway, rng.choice(["MGET", "HUDDLE.FETCH"]), keys)
                self.counts["probes that read no server"] += said == 0
            self.commands.append((start, 0, said))
