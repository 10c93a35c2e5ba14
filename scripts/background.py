#!/usr/bin/env python3
"""Counts each server's background work, by role, in clusters of several sizes on this machine.

    scripts/background.py --servers 30 120 400 1000 --gateways 1 40 400 [--rate 2]

Each cluster is watched while idle. With --rate, it is watched again under that many queries a second of `tallow` for each
server, on a catalogue that grows with the servers. Background work is all traffic but clients' reads and writes and their
replies: Raft, leases, moves, feeds and the coordinator's. Packets and bytes are the kernel's counts, in and out
together, from `ss` (iproute2). CPU is that of the whole process, and needs a quiet machine.

Each line has a role, how many servers had it, and then the median/most of: packets a second with servers, the same with
gateways, KB a second, percent of a core, connections, and MB of its own memory.
"""

import argparse
import collections
import os
import re
import statistics
import subprocess
import time
import urllib.request
from pathlib import Path

import lab

SETTLE_SECONDS, WARMUP_SECONDS = 5, 20
# The load goes on for this long, while the last of a million sockets are read.
READING_SECONDS_PER_SERVER = 0.01
ITEMS_PER_SERVER, TALLOW_ITEMS = 1000, 2_000_000
ROLES = "follower", "leader", "relay", "holder", "coordinator"
DECIMALS = {"server_packets": 0, "gateway_packets": 0, "kilobytes": 1, "cpu_percent": 2, "connections": 0, "megabytes": 0}
SOCKET = re.compile(r"\S+:(\d+) +\S+:(\d+) .*?ino:(\d+)(.*)")
TOTALS = re.compile(r"\b(bytes_acked|bytes_received|data_segs_out|data_segs_in):(\d+)")


def reading(cluster):
    """The time, each server's CPU so far, and the kernel's list of connections."""
    at, cpu = time.monotonic(), [lab.cpu_seconds(server) for server in cluster.servers.values()]
    return at, cpu, subprocess.check_output(["ss", "-tineHO", "state", "established"], text=True)


def sockets(listing):
    """The ports and the packets and bytes so far of each connection, by inode."""
    found = {}
    for local, remote, inode, rest in SOCKET.findall(listing):
        totals = collections.Counter({name: int(total) for name, total in TOTALS.findall(rest)})
        packets, size = totals["data_segs_out"] + totals["data_segs_in"], totals["bytes_acked"] + totals["bytes_received"]
        found[int(inode)] = int(local), int(remote), packets, size
    return found


def inodes(process):
    for link in Path(f"/proc/{process['pid']}/fd").iterdir():
        try:
            target = os.readlink(link)
        except FileNotFoundError:
            continue
        if target.startswith("socket:"):
            yield int(target[8:-1])


def metrics(server):
    with urllib.request.urlopen(f"http://{server['http']}/metrics") as response:
        lines = [line.split() for line in response.read().decode().splitlines()]
    return {line[0].removeprefix("huddle_server_"): float(line[1]) for line in lines if len(line) == 2}


def own_megabytes(process):
    return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{process['pid']}/status").read_text())[1]) / 1024


def print_roles(cluster, first, last):
    """Prints each role's work between two readings."""
    states = [metrics(server) for server in cluster.servers.values()]
    seconds, before, after = last[0] - first[0], sockets(first[2]), sockets(last[2])
    gateway_ends = {after[inode][:2] for gateway in cluster.gateways for inode in inodes(gateway) if inode in after}
    hosts, roles = cluster.status()["coordinator"]["servers"], collections.defaultdict(list)
    for server, state, cpu_before, cpu_after in zip(cluster.servers.values(), states, first[1], last[1]):
        work = collections.Counter(cpu_percent=100 * (cpu_after - cpu_before) / seconds, megabytes=own_megabytes(server))
        foreground = {int(server[name].rsplit(":", 1)[1]) for name in ("address", "http")}
        for inode in filter(after.__contains__, inodes(server)):
            local, remote, packets, size = after[inode]
            work["connections"] += 1
            if local not in foreground:
                _, _, packets_before, size_before = before.get(inode, (0, 0, 0, 0))
                work["gateway_packets" if (remote, local) in gateway_ends else "server_packets"] += (packets - packets_before) / seconds
                work["kilobytes"] += (size - size_before) / seconds / 1000
        if server["id"] in hosts:
            roles["coordinator"].append(work)
        elif state.get("leads"):
            roles["leader"].append(work)
        elif "cell" in state:
            # A relay sends each of its routers a notice at least once a second.
            is_relay = work["gateway_packets"] >= 1
            roles["holder" if state["bundle_copies"] else "relay" if is_relay else "follower"].append(work)
    for role in filter(roles.__contains__, ROLES):
        columns = [([work[name] for work in roles[role]], digits) for name, digits in DECIMALS.items()]
        figures = [f"{statistics.median(column):.{digits}f}/{max(column):.{digits}f}" for column, digits in columns]
        print(f"  {role} {len(roles[role])}:", *figures, flush=True)


def watch_under_load(cluster, options):
    servers, readings = len(cluster.servers), []
    trace = f"builtin:tallow,scale={servers * ITEMS_PER_SERVER / TALLOW_ITEMS},hours={max(1, round(options.rate / 4))},seed={options.seed}"
    load = "--rate", options.rate * servers, "--clients", max(len(cluster.gateways), 16), "--value-bytes", 64

    def on_line(line):
        if line.split()[:2] in (["measuring", str(WARMUP_SECONDS + 1)], ["measuring", str(WARMUP_SECONDS + options.seconds + 1)]):
            readings.append(reading(cluster))

    timing = "--ramp", WARMUP_SECONDS, "--warmup", WARMUP_SECONDS, "--seconds", options.seconds + 3 + round(servers * READING_SECONDS_PER_SERVER)
    run = lab.bench(options.program, trace, "--gateway", cluster.addresses, *load, *timing, on_line=on_line)
    print("at {queries_per_second:.0f}/s: fan-out {fanout:.1f}, {costs}, {moves_per_query:.2f} moves a query, {errors} errors, {wrong_answers} wrong".format(costs=lab.costs(run), **run))
    print_roles(cluster, *readings)


def measure(servers, gateways, options):
    started, threads = time.monotonic(), f"--gateway-arg=--threads={4 if gateways == 1 else 1}"
    with lab.Huddle(options.program, servers, "--gateways", gateways, threads, "--threads", 1) as cluster:
        print(f"{servers} servers, {gateways} gateways, ready in {time.monotonic() - started:.1f} s")
        # Gateways take about as long again to agree on their relays.
        time.sleep(SETTLE_SECONDS + time.monotonic() - started)
        first = reading(cluster)
        time.sleep(options.seconds)
        print_roles(cluster, first, reading(cluster))
        if options.rate:
            watch_under_load(cluster, options)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", type=int, nargs="+", default=[30, 120, 400, 1000])
    parser.add_argument("--gateways", type=int, nargs="+", default=[1])
    parser.add_argument("--rate", type=float, default=0, help="queries a second for each server")
    parser.add_argument("--seconds", type=int, default=12)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--program", default=lab.PROGRAM)
    options = parser.parse_args()
    lab.prepare()
    for servers in options.servers:
        for gateways in options.gateways:
            measure(servers, gateways, options)


if __name__ == "__main__":
    main()
