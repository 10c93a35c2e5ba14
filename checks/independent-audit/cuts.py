"""Network faults. They change the firewall, so each scenario has a network namespace of its own."""

import contextlib
import itertools
import subprocess
import sys
import time
from pathlib import Path

import faults
from harness.namespaces import nft

MARKS = itertools.count(1)  # a connection keeps its mark, so each cut has a new one
RESET = "tcp flags & rst == 0 reject with tcp reset"


def cut(senders, receivers, ports=("address", "peer_address")):
    """A rule that marks the connections that senders open to receivers. A process is known by its group."""
    groups = ", ".join(str(process.group) for process in senders)
    numbers = ", ".join(getattr(server, port).rsplit(":")[1] for server in receivers for port in ports)
    return f"meta skgid {{ {groups} }} tcp dport {{ {numbers} }} ct mark set MARK"


def feeds(gateways, servers):
    """The connections that carry feeds, copies and revocations, but no reads or writes."""
    return cut(gateways, servers, ports=["peer_address"])


@contextlib.contextmanager
def marking(cuts):
    """Yields the mark that these connections get, and a way to add a chain that acts on it. Both may be nested."""
    mark = next(MARKS)

    def add_chain(name, hook, rules):
        nft(f"table ip audit{mark} {{ chain {name} {{ type {hook}; {rules}; }}; }}")

    add_chain("leaving", "filter hook output priority 0", "; ".join(cuts).replace("MARK", str(mark)))
    try:
        yield mark, add_chain
    finally:
        nft(f"delete table ip audit{mark}")


@contextlib.contextmanager
def losing(*cuts, per_cent=100, after_seconds=0, while_marking=lambda: None):
    """Drops the marked connections' packets, both ways. A connection is marked when its opener next sends."""
    with marking(cuts) as (mark, add_chain):
        while_marking()
        time.sleep(after_seconds)
        rule = f"ct mark {mark} numgen random mod 100 <= {per_cent - 1} drop"
        add_chain("arriving", "filter hook input priority 0", rule)
        yield


@contextlib.contextmanager
def muting(*cuts):
    """Drops what the openers of these connections say. They still hear the other end, and acknowledge it."""
    with marking([rule.replace("ct mark", "meta mark") for rule in cuts]) as (mark, add_chain):
        add_chain("arriving", "filter hook input priority 0", f"meta mark {mark} tcp flags & psh == psh drop")
        yield


@contextlib.contextmanager
def delaying(*cuts, seconds):
    """Delays the marked connections' packets by that much, each way."""
    with marking(cuts) as (mark, add_chain):
        command = [sys.executable, Path(__file__).with_name("delay.py"), str(mark), str(seconds)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as delayer:
            if not delayer.stdout.readline():
                raise RuntimeError("packets can't be delayed here")
            add_chain("diverting", "route hook output priority 1", f"ct mark {mark} meta mark set {mark}")
            yield
            nft(f"flush chain ip audit{mark} diverting")
            if not int(delayer.communicate()[0]):
                raise RuntimeError("no packet was delayed")


def lose(*cuts, per_cent=100):
    with losing(*cuts, per_cent=per_cent):
        time.sleep(4)


def isolate_leader(cluster, rng):
    """Its gateways still reach it, so a lease that outlives its right would show."""
    leader = faults.any_cell(cluster, rng)[:1]
    lose(cut(leader, cluster.servers), cut(cluster.servers, leader))


def isolate_follower(cluster, rng):
    follower = faults.any_cell(cluster, rng)[1:2]
    lose(cut(follower, cluster.servers), cut(cluster.servers, follower))


def split_two(cluster, rng):
    one, other = ([server] for server in rng.sample(faults.any_cell(cluster, rng), 2))
    lose(cut(one, other), cut(other, one))


def one_way(cluster, rng):
    server = [faults.any_server(cluster, rng)]
    lose(rng.choice([cut(server, cluster.servers), cut(cluster.servers, server)]))


def isolate_cell(cluster, rng):
    cell = faults.any_cell(cluster, rng)
    rest = [server for server in cluster.servers if server not in cell]
    lose(cut(cell, rest), cut(rest, cell))


def isolate_gateway(cluster, rng):
    """It keeps copies, and can't hear that they are revoked."""
    lose(cut([rng.choice(cluster.gateways[:2])], cluster.servers))


def lossy(cluster, _rng):
    lose(cut(cluster.servers + cluster.gateways, cluster.servers), per_cent=20)


def leader_from_gateways(cluster, rng):
    lose(cut(cluster.gateways, faults.any_cell(cluster, rng)[:1]))


def isolate_coordinator_host(cluster, rng):
    host = [rng.choice(cluster.coordinators())]
    lose(cut(host, cluster.servers), cut(cluster.servers, host))


def isolate_server(cluster, rng):
    """From servers and gateways alike."""
    server = [faults.any_server(cluster, rng)]
    lose(cut(server, cluster.servers), cut(cluster.servers + cluster.gateways, server))


def cut_feeds(cluster, _rng):
    lose(feeds(cluster.gateways, cluster.servers))


def slow_server(cluster, rng):
    """Its packets to and from the other servers take 5 to 200 ms."""
    server = [faults.any_server(cluster, rng)]
    with delaying(cut(server, cluster.servers), cut(cluster.servers, server), seconds=rng.uniform(0.005, 0.2)):
        time.sleep(4)


def cut_and_reset(cluster, rng):
    """A server is cut off. What TCP held back meanwhile never arrives, since its connections are then broken."""
    server = [faults.any_server(cluster, rng)]
    with marking([cut(server, cluster.servers), cut(cluster.servers + cluster.gateways, server)]) as (mark, add_chain):
        add_chain("arriving", "filter hook input priority 0", f"ct mark {mark} drop")
        time.sleep(1.5)
        add_chain("resetting", "filter hook input priority -1", f"ct mark {mark} {RESET}")
        time.sleep(2.5)


MORE = [isolate_server, cut_feeds, slow_server, cut_and_reset]  # only where a scenario names them
OF_GATEWAYS = [isolate_gateway, leader_from_gateways, lossy, isolate_server, cut_and_reset]  # they lose requests
ALL = [
    isolate_leader, isolate_follower, split_two, one_way, isolate_cell, isolate_gateway, lossy,
    leader_from_gateways, isolate_coordinator_host,
]  # fmt: skip
