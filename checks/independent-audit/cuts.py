"""Network faults. They change the firewall, so each scenario has a network namespace of its own."""

import contextlib
import itertools
import subprocess
import time

import faults

MARKS = itertools.count(1)  # a connection keeps its mark, so each cut has a new one


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def cut(senders, receivers):
    """A rule that marks the connections that senders open to receivers. A process is known by its group."""
    groups = ", ".join(str(process.group) for process in senders)
    addresses = [address for server in receivers for address in (server.address, server.peer_address)]
    ports = ", ".join(address.rsplit(":")[1] for address in addresses)
    return f"meta skgid {{ {groups} }} tcp dport {{ {ports} }} ct mark set MARK"


@contextlib.contextmanager
def losing(*cuts, per_cent=100):
    """Drops the marked connections' packets, both ways."""
    mark = str(next(MARKS))
    marks = "; ".join(cuts).replace("MARK", mark)
    nft(f"""table ip audit {{
        chain leaving {{ type filter hook output priority 0; {marks}; }}
        chain arriving {{ type filter hook input priority 0; ct mark {mark} numgen random mod 100 <= {per_cent - 1} drop; }}
    }}""")
    try:
        yield
    finally:
        nft("delete table ip audit")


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


ALL = [
    isolate_leader, isolate_follower, split_two, one_way, isolate_cell, isolate_gateway, lossy,
    leader_from_gateways, isolate_coordinator_host,
]  # fmt: skip
