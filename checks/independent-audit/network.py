"""Scenarios about connections: cutting them, changing their certificates, and gateways that begin anew."""

import itertools
import shutil
import signal
import socket
import subprocess
import time

import faults
from fanout import Observer
from harder import READ_LIMIT, admits, check_pipelines, copies_in_use
from record import lines_of
from scenarios import is_failure

MARKS = itertools.count(1)  # a connection keeps its mark, so each cut has a new one


def make_certificates(run, name):
    subprocess.run([run.options.program, "certs", "--dir", run.folder / name], check=True, capture_output=True)
    return run.folder / name


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def cut(senders, receivers):
    """A rule that marks the connections that senders open to receivers. A process is known by its group."""
    groups = ", ".join(str(process.group) for process in senders)
    addresses = [address for server in receivers for address in (server.address, server.peer_address)]
    ports = ", ".join(address.rsplit(":")[1] for address in addresses)
    return f"meta skgid {{ {groups} }} tcp dport {{ {ports} }} ct mark set MARK"


def lose(*cuts, per_cent=100):
    """For 4 s, drops the marked connections' packets, both ways."""
    mark = str(next(MARKS))
    marks = "; ".join(cuts).replace("MARK", mark)
    nft(f"""table ip audit {{
        chain leaving {{ type filter hook output priority 0; {marks}; }}
        chain arriving {{ type filter hook input priority 0; ct mark {mark} numgen random mod 100 <= {per_cent - 1} drop; }}
    }}""")
    time.sleep(4)
    nft("delete table ip audit")


def cut_off(run):
    """With mutual TLS: servers and gateways are cut off, wholly or in part, and packets are lost."""
    if [name for _, name in socket.if_nameindex() if not name.startswith(("sit", "tunl", "ip6tnl"))] != ["lo"]:
        print("skipped: it changes the firewall, so it needs a network of its own")
        return run.start("--servers", 3)
    run.start("--servers", 12, "--read-limit", READ_LIMIT, "--certs", make_certificates(run, "certs"))
    servers, gateways = run.cluster.servers, run.cluster.gateways
    for number, process in enumerate(servers + gateways):
        process.group = 50_000 + number
    run.inflict(lambda *_: faults.restart(servers + gateways, 0))
    run.start_load("--pipeliners", "2")

    def isolate_leader(cluster, rng):
        """Its gateways still reach it, so a lease that outlives its right would show."""
        leader = faults.any_cell(cluster, rng)[:1]
        lose(cut(leader, servers), cut(servers, leader))

    def isolate_follower(cluster, rng):
        follower = faults.any_cell(cluster, rng)[1:2]
        lose(cut(follower, servers), cut(servers, follower))

    def split_two(cluster, rng):
        one, other = ([server] for server in rng.sample(faults.any_cell(cluster, rng), 2))
        lose(cut(one, other), cut(other, one))

    def one_way(cluster, rng):
        server = [faults.any_server(cluster, rng)]
        lose(rng.choice([cut(server, servers), cut(servers, server)]))

    def isolate_cell(cluster, rng):
        cell = faults.any_cell(cluster, rng)
        rest = [server for server in servers if server not in cell]
        lose(cut(cell, rest), cut(rest, cell))

    def isolate_gateway(_cluster, rng):
        """It keeps copies, and can't hear that they are revoked."""
        lose(cut([rng.choice(gateways[:2])], servers))

    def lossy(_cluster, _rng):
        lose(cut(servers + gateways, servers), per_cent=20)

    cuts = [isolate_leader, isolate_follower, split_two, one_way, isolate_cell, isolate_gateway, lossy]
    with copies_in_use(run):
        run.inflict_all(cuts + [isolate_leader, faults.kill_everything, faults.wipe, faults.stutter])
    check_pipelines(run)


def new_certificates(run):
    """The certificates are changed under load, as the guide says. Only a gateway's own restart fails requests."""
    old, new = make_certificates(run, "old"), make_certificates(run, "new")
    live = shutil.copytree(old, run.folder / "live")
    run.start("--servers", 9, "--certs", live)
    run.start_load("--cells", "3")

    def expect_only(member, stranger):
        for address in run.cluster.servers[0].address, run.cluster.servers[0].peer_address:
            kept = admits(address, member, wait_seconds=2) and not admits(address, stranger, wait_seconds=2)
            run.expect("only the current authority's members get in", kept, f"{address}, for {member.name}")

    expect_only(old, new)
    for authorities, member in ([old, new], old), ([old, new], new), ([new], new):
        (live / "ca.pem").write_text("".join((folder / "ca.pem").read_text() for folder in authorities))
        for name in "member.pem", "member.key":
            shutil.copy(member / name, live)
        for process in run.cluster.servers + run.cluster.gateways:
            run.inflict(lambda *_: (process.stop(signal.SIGTERM), process.start()))
    expect_only(new, old)
    run.stop_load()
    failed = [str(line)[:300] for line in lines_of(run.record) if is_failure(line) and "broken" not in line]
    run.verdicts["changing certificates fails no request"] = failed


def cold_gateways(run):
    """Gateways restart all the time, one with almost no room for hints, while fan-out is counted and servers fail."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    run.cluster.gateways[1].command += ["--hint-bytes", "1024"]
    run.start_load("--pipeliners", "1")

    def restart_gateways(cluster, rng):
        faults.restart(rng.sample(cluster.gateways, rng.choice([1, 2, 3])), 0)

    def restart_beside_a_failure(cluster, rng):
        down = rng.choice([cluster.coordinators(), faults.any_cell(cluster, rng)[:2]])
        faults.restart(down, 3, lambda: restart_gateways(cluster, rng))

    observer = Observer(run.cluster, run.folder, cells=4)
    try:
        time.sleep(10)
        run.inflict_all([restart_gateways] * 3 + [restart_beside_a_failure, faults.stutter, faults.kill_leader])
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)
    check_pipelines(run)


ALL = [cut_off, new_certificates, cold_gateways]
