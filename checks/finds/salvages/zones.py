"""Cuts a zone of a cluster off from the rest."""

import json
import subprocess
import time

from case_rig import main
from harness.namespaces import nft
from rig import BASE_PORT, HUDDLE, Client, Cluster, within

FIRST_GROUP = 3000


class GroupedCluster(Cluster):
    """Each server runs in a Unix group of its own, by which the firewall knows its connections."""

    def launch(self, name, process):
        if isinstance(name, int):
            process.group = FIRST_GROUP + name
        super().launch(name, process)

    def admin(self, client, *words):
        return self.tool("admin", *words, "--gateway", client.address)


def braces(numbers):
    return "{" + ", ".join(map(str, numbers)) + "}"


def groups(servers):
    return braces(FIRST_GROUP + server for server in servers)


def peer_ports(servers):
    return braces(BASE_PORT + 2 * server + 1 for server in servers)


def ports(servers):
    return braces(BASE_PORT + 2 * server + is_for_peers for server in servers for is_for_peers in (0, 1))


def firewall(*rules):
    """Replaces the rules for outgoing packets."""
    chain = "chain out { type filter hook output priority 0;\n" + "\n".join(rules) + "\n}"
    nft(f"add table ip case\ndelete table ip case\ntable ip case {{\n{chain}\n}}\n")


def marks(side, servers, has_gateways=True):
    """Rules that give the mark 1 to connections between `side` and the rest. Set them before the cluster starts.

    Without `has_gateways`, the rest is only the other servers.
    """
    others = set(servers) - set(side)
    callers = f"!= {groups(side)}" if has_gateways else groups(others)
    return (
        f"meta skgid {groups(side)} tcp dport {ports(others)} ct mark set 1",
        f"meta skgid {callers} tcp dport {ports(side)} ct mark set 1",
    )


def run_in_groups(case):
    Client.no_delay = False
    main(case, GroupedCluster)


def zone_gateway(cluster, zone, seeds):
    """Starts a gateway that is cut off whenever the servers of `zone` are, and returns a client of it."""
    port = BASE_PORT + 90
    gateway = cluster.new_gateway(
        "zone-gateway", f"127.0.0.1:{port}", cluster.seeds(seeds), cluster_id=cluster.cluster_id
    )
    gateway.group = FIRST_GROUP + min(zone)
    cluster.launch("zone-gateway", gateway)
    assert within(10, lambda: "reached the cluster" in gateway.log.read_text()), "the zone's gateway didn't start"
    return Client(port)


def recover_while_cut_off(cluster, zone, servers, running, reaches_zone=True):
    """Applies a plan from inside `zone`, which is cut off from the other `servers` between the locks and the commit.

    A lock is small and a commit is large, so dropping large packets first puts the cut at that instant.
    """
    seeds, link = cluster.seeds(running), marks(zone, servers)
    plan = json.loads(cluster.tool("recover", "--seeds", seeds, "--json").stdout)
    assert set(plan["answering"]) == set(running) and not plan["needs_others_off"], plan
    print("The first plan:", [(cell["verdict"], cell["servers"]) for cell in plan["cells"]])
    inside = (
        [] if reaches_zone else [f"meta skgid {groups(zone)} tcp dport {ports(zone)} meta length > 500 ct mark set 1"]
    )
    outside = f"meta skgid {groups(set(servers) - set(zone))} accept"
    firewall(*link, outside, *inside, "ct mark 1 meta length > 500 drop")
    command = [HUDDLE, "recover", "--seeds", seeds, "--apply", plan["hash"]]
    with subprocess.Popen(command, group=FIRST_GROUP + min(zone), stderr=subprocess.PIPE, text=True) as tool:
        has_locked = any("committing" in line for line in tool.stderr)
        time.sleep(1)
        tool.kill()
    assert has_locked, "the first run didn't get as far as its commit"
    firewall(*link, "ct mark 1 drop")
