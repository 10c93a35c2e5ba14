#!/usr/bin/env python3
"""Counts each server's background work, by role, in clusters of several sizes on this machine.

    scripts/background.py --servers 30 120 400 1000 --gateways 1 40 400 [--rate 2] >> background.jsonl
    scripts/background.py --tables background.jsonl

Each cluster is watched while idle. With --rate, it is watched again under that many queries a second of `tallow` for each
server, on a catalogue that grows with the servers. Background work is all traffic but clients' reads and writes and their
replies: Raft, leases, moves, feeds and the coordinator's. Packets and bytes are the kernel's counts, in and out
together, from `ss` (iproute2). They hold on a busy machine too, unless it is so busy that timers are late. CPU does not.
"""

import argparse
import collections
import json
import os
import re
import statistics
import subprocess
import time
import urllib.request
from pathlib import Path

import lab

SETTLE_SECONDS, WARMUP_SECONDS = 5, 20
ITEMS_PER_SERVER, TALLOW_ITEMS = 1000, 2_000_000
ROLES = "follower", "leader", "relay", "mirror", "coordinator"
SOCKET = re.compile(r"\S+:(\d+) +\S+:(\d+) .*?ino:(\d+)(.*)")
TOTALS = re.compile(r"\b(bytes_acked|bytes_received|data_segs_out|data_segs_in):(\d+)")


def sockets():
    """The ports and the packets and bytes so far of each open connection, by inode."""
    listing = subprocess.run(["ss", "-tineHO", "state", "established"], capture_output=True, text=True, check=True).stdout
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


def reading(cluster):
    return time.monotonic(), [lab.cpu_seconds(server) for server in cluster.servers.values()], sockets()


def by_role(cluster, first, last):
    """For each role, the median and the most of each figure, between two readings."""
    seconds, before, after = last[0] - first[0], first[2], last[2]
    gateway_ends = {after[inode][:2] for gateway in cluster.gateways for inode in inodes(gateway) if inode in after}
    hosts, roles = cluster.status()["coordinator"]["servers"], collections.defaultdict(list)
    for server, cpu_before, cpu_after in zip(cluster.servers.values(), first[1], last[1]):
        work, state = collections.Counter(), metrics(server)
        foreground = {int(server[name].rsplit(":", 1)[1]) for name in ("address", "http")}
        for inode in filter(after.__contains__, inodes(server)):
            local, remote, packets, size = after[inode]
            work["connections"] += 1
            if local not in foreground:
                _, _, packets_before, size_before = before.get(inode, (0, 0, 0, 0))
                other = "gateway" if (remote, local) in gateway_ends else "server"
                work[f"{other}_links"] += 1
                work["packets"] += (packets - packets_before) / seconds
                work["bytes"] += (size - size_before) / seconds
                work[f"{other}_packets"] += (packets - packets_before) / seconds
        work["cpu_percent"], work["megabytes"] = 100 * (cpu_after - cpu_before) / seconds, own_megabytes(server)
        if server["id"] in hosts:
            roles["coordinator"].append(work)
        elif state.get("leads"):
            roles["leader"].append(work)
        elif "cell" in state:
            roles["relay" if work["gateway_packets"] else "mirror" if state["mirror_copies"] else "follower"].append(work)
    return {role: {"count": len(works)} | spreads(works) for role, works in roles.items()}


def spreads(works):
    columns = {name: [work[name] for work in works] for name in set().union(*works)}
    return {name: [round(statistics.median(column), 2), round(max(column), 2)] for name, column in sorted(columns.items())}


def under_load(cluster, options):
    servers, readings = len(cluster.servers), []
    trace = f"builtin:tallow,scale={servers * ITEMS_PER_SERVER / TALLOW_ITEMS},hours=1,seed={options.seed}"
    load = "--rate", options.rate * servers, "--clients", max(len(cluster.gateways), 16), "--value-bytes", 64

    def on_line(line):
        if line.split()[:2] in (["measuring", str(WARMUP_SECONDS + 1)], ["measuring", str(WARMUP_SECONDS + options.seconds + 1)]):
            readings.append(reading(cluster))

    timing = "--warmup", WARMUP_SECONDS, "--seconds", options.seconds + 4
    run = lab.bench(options.program, trace, "--gateway", cluster.addresses, *load, *timing, on_line=on_line)
    names = "queries_per_second", "fanout", "moves_per_query", "errors", "wrong_answers"
    return {name: round(run[name], 2) for name in names} | {"roles": by_role(cluster, *readings)}


def measure(servers, gateways, options):
    started = time.monotonic()
    with lab.Huddle(options.program, servers, "--gateways", gateways, "--gateway-arg=--threads=1", "--threads", 1) as cluster:
        size = {"servers": servers, "gateways": gateways, "ready_seconds": round(time.monotonic() - started, 1)}
        time.sleep(SETTLE_SECONDS)
        first = reading(cluster)
        time.sleep(options.seconds)
        print(json.dumps(size | {"rate": 0, "roles": by_role(cluster, first, reading(cluster))}), flush=True)
        if options.rate:
            print(json.dumps(size | {"rate": options.rate} | under_load(cluster, options)), flush=True)


def print_tables(runs):
    def cell(role, unit, divisor):
        median, most = (figure / divisor for figure in role[unit])
        return f"{median:,.0f} ({most:,.0f})" if divisor == 1 else f"{median:,.1f} ({most:,.1f})"

    for rate in sorted({run["rate"] for run in runs}):
        for unit, divisor, title in ("packets", 1, "packets"), ("bytes", 1000, "KB"):
            print(f"\n{title} a second, at rate {rate}\n\n| servers | gateways | {' | '.join(ROLES)} |\n{'|---' * (2 + len(ROLES))}|")
            for run in sorted((run for run in runs if run["rate"] == rate), key=lambda run: (run["gateways"], run["servers"])):
                cells = [cell(run["roles"][role], unit, divisor) if role in run["roles"] else "-" for role in ROLES]
                print(f"| {run['servers']:,} | {run['gateways']} | {' | '.join(cells)} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", type=int, nargs="+", default=[30, 120, 400, 1000])
    parser.add_argument("--gateways", type=int, nargs="+", default=[1])
    parser.add_argument("--rate", type=float, default=0, help="queries a second for each server")
    parser.add_argument("--seconds", type=int, default=12)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--tables", type=Path, metavar="FILE", help="only print the tables of earlier runs")
    options = parser.parse_args()
    if options.tables:
        return print_tables([json.loads(line) for line in options.tables.read_text().splitlines()])
    lab.prepare()
    for servers in options.servers:
        for gateways in options.gateways:
            measure(servers, gateways, options)


if __name__ == "__main__":
    main()
