"""Scenarios that follow the operator's guide to the letter."""

import signal
import time
from pathlib import Path

import faults
from catalogue import Catalogue
from cluster import wait_for
from expectations import admin, is_failure, recover, refusal
from record import Connection, lines_of
from scenarios.founding import bind, id_from, start_init



def zones(run):
    """Servers in three domains are founded by hand. Whole domains restart, which fails nothing, and then crash."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    cluster = run.cluster
    hosts = cluster.coordinators()
    ordered = hosts + run.rng.sample([server for server in cluster.servers if server not in hosts], 9)
    domains = [ordered[n::3] for n in range(3)]
    for name, servers, gateway in zip("abc", domains, cluster.gateways):
        for process in *servers, gateway:
            process.command += ["--domain", name]
        bind(gateway, "any")
    faults.restart(cluster.servers + cluster.gateways, 0, lambda: [server.wipe() for server in cluster.servers])
    id_from(start_init(run, hosts, "--timeout", 40))
    run.await_everyone("founding")
    shares = [len(set(cell) & set(servers)) for cell in cluster.cells().values() for servers in domains]
    run.expect("a cell's servers are in different domains", set(shares) == {1}, str(shares))
    run.start_load("--clients", "4")

    def restart_domain(servers):
        for server in servers:
            server.send(signal.SIGTERM)
        wait_for(lambda: not any(server.is_running() for server in servers), 20)
        for server in servers:
            server.start()

    for servers in domains * 3:
        run.inflict(lambda *_: restart_domain(servers))
    calm_until = time.monotonic()

    def lose_domain(_cluster, rng):
        servers = rng.choice(domains)
        faults.restart(servers, rng.choice([0, 3]), lambda: [server.wipe() for server in rng.sample(servers, 2)])

    run.inflict_all([lose_domain, lambda _, rng: faults.pause(rng.choice(domains), 3), faults.stutter])
    run.stop_load()
    failed = [str(line)[:300] for line in lines_of(run.record) if is_failure(line) and line["end"] < calm_until]
    run.verdicts["restarting a whole domain fails no request"] = failed


def salvages(run):
    """Two servers of a cell die at once. The third is salvaged, and later one of them returns with its folder."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    catalogue = Catalogue(run, 600)
    catalogue.scatter(range(4))
    run.start_load("--clients", "4", census=False)

    def salvage(cluster, rng):
        """Followers die first, so that the leader's disk has every acknowledged write, and nothing may be lost."""
        hosts = set(cluster.coordinators())
        number, (survivor, *others) = rng.choice([it for it in cluster.cells().items() if len(hosts & set(it[1])) <= 1])
        emptied, missing = sorted(others, key=lambda server: server in hosts)
        faults.stop_all(others)
        time.sleep(rng.choice([0, 1]))
        faults.restart([survivor, emptied], 0, emptied.wipe)
        recover(run, salvaged=[number])
        serves = wait_for(lambda: survivor.is_ready() and emptied.is_ready(), 60)
        run.expect("a salvaged cell serves again", serves, f"{survivor.name} at {time.time()}")
        time.sleep(3)
        if rng.random() < 0.5:
            missing.wipe()
        logged = len(missing.log.read_text())
        missing.start()
        if wait_for(lambda: "NEEDS-EMPTY-FOLDER" in missing.log.read_text()[logged:], 5):
            time.sleep(3)
            faults.restart([missing], 0, missing.wipe)
        run.await_everyone("a salvage")
        faults.restart([survivor], 0)

    run.inflict_all([salvage, salvage, faults.kill_everything])
    catalogue.expect("a salvage of a sound disk loses nothing")


def lost_identities(run):
    """Every server loses its `identity` file. A recovery brings the data back."""
    run.start("--servers", 12, "--server-arg=--replace-after=0")
    cluster, catalogue = run.cluster, Catalogue(run, 600)
    catalogue.scatter(range(4))
    admin(run, "pause")
    time.sleep(3)
    for server in cluster.servers:  # the guide promises only what a table's last checkpoint has
        server.stop(signal.SIGTERM)
        server.start()
        run.await_everyone("a restart")
    faults.restart(
        cluster.servers + cluster.gateways, 0, lambda: [Path(one.dir, "identity").unlink() for one in cluster.servers]
    )
    time.sleep(8)
    [reply] = catalogue.session.send(run.any_gateway(), 4, [["EXISTS", "fixed:1"]])
    run.expect("without identities, keys are unavailable, not absent", reply != 0, str(reply))
    run.inflict(lambda *_: recover(run, salvaged=range(4)))
    catalogue.expect("a recovery salvages folders without identities")
    run.inflict(faults.kill_everything)
    admin(run, "resume")
    run.start_load("--clients", "4", census=False)
    run.inflict(faults.wipe_coordinator)
    catalogue.expect("a recovery salvages folders without identities")


def settings(run):
    """The defaults are as documented. Each confirmed setting is shown at once, and outlasts the next fault."""
    run.start("--servers", 9)
    run.start_load("--clients", "4", "--cells", "3")
    expected = {"move_price_setting": "auto", "read_limit_setting": "auto", "moves_paused": False}

    def expect_shown(when):
        status = run.cluster.status()
        shown = {field: str(status[field]) for field in expected}
        run.expect("a confirmed setting holds", shown == {k: str(v) for k, v in expected.items()}, f"{when}: {shown}")
        run.expect("the price is from 1 to 64 visits", 1 <= status["move_price"] <= 64, str(status["move_price"]))

    def steer(cluster, rng):
        expect_shown("after a fault")
        price, limit = rng.choice(["auto", "1", "7", "64"]), rng.choice(["auto", "off", "1.5x", "2000"])
        is_paused = rng.random() < 0.25
        for words in ["move-price", price], ["read-limit", limit], ["pause" if is_paused else "resume"]:
            admin(run, *words)
        expected.update(move_price_setting=price, read_limit_setting=limit, moves_paused=is_paused)
        expect_shown("at once")
        kinds = [faults.kill_everything, faults.kill_coordinators, faults.wipe_coordinator]
        rng.choice(kinds + [faults.roll_back_coordinator])(cluster, rng)

    run.inflict_all([steer])
    expect_shown("after a fault")


def gateway_options(run):
    """The operator's own password, and transactions that span keys."""
    run.start("--servers", 6)
    gateway = run.cluster.gateways[1]
    for name in "password", "operator-password":
        (run.folder / name).write_text(f"the {name}")
        gateway.command += [f"--{name}-file", str(run.folder / name)]
    run.inflict(lambda *_: faults.restart([gateway], 0))
    user, operator, promise = Connection(gateway.address), Connection(gateway.address), "orders need their password"
    user.call(["AUTH", "the password"])
    operator.call(["AUTH", "the operator-password"])
    for words in ["HUDDLE.ADMIN", "PAUSE"], ["HUDDLE.MOVE", "1", "a"]:
        user.send_all([["MULTI"], words, ["EXEC"]])
        replies = [user.read_keeping_errors() for _ in range(3)]
        run.expect(promise, "error" in str(replies) and refusal(user, *words), str(words))
        run.expect(promise, not run.cluster.status()["moves_paused"] or words[0] == "HUDDLE.MOVE", "paused")
        run.expect(promise, not refusal(operator, *words), f"the operator's {words}")
    for commands, expected in [
        ([["INCR", "a"], ["EXPIRE", "a", "999"]], ["1", None, None]),
        ([["SET", "b", "1"], ["SET", "c", "1"]], ["1", "1", "1"]),
        ([["MSET", "b", "2", "c", "2"]], ["1", "2", "2"]),
        ([["SET", "b", "3"], ["GET", "a"]], ["1", "3", "2"]),
        ([["SET", "b", "4"], ["SELECT", "1"], ["SET", "b", "5"], ["SELECT", "0"]], ["1", "4", "2"]),
        ([["SET", "b", "6"], ["FLUSHDB"]], None),
    ]:
        user.send_all([["MULTI"], *commands, ["EXEC"], ["MGET", "a", "b", "c"]])
        *_, result, values = (user.read_keeping_errors() for _ in range(len(commands) + 3))
        is_kept = isinstance(result, list) == bool(expected) and values == (expected or ["1", "4", "2"])
        run.expect("a transaction that spans keys runs whole or not at all", is_kept, f"{commands}: {result}")


ALL = [zones, salvages, lost_identities, settings, gateway_options]
