"""Scenarios in which dozens of gateways read copies of the same keys. After each write, they are all asked at once."""

import json
import threading
import time

import cuts
import faults
from beside import beside, write_all
from expectations import counting
from noise import noise, pin
from record import Client, GatewayError, shorten
from scenarios.loud import BUNDLES, disorder, on_a_holder
from scenarios.written_sets import add_gateways

HELD = [f"held:{n}" for n in range(24)]
OTHER_SETS = [[f"other:{first}:{n}" for n in range(20)] for first in range(20)]
WRITERS = 4


def ask_all(client, gateways, command):
    """Sends the read to every gateway before it reads any reply, so that none has time to catch up."""
    lines = []
    for gateway in gateways:
        if connection := client.connect(gateway.address):
            lines.append({"start": time.monotonic(), "gateway": gateway.address, "command": command})
            try:
                connection.send_all([command])
            except OSError:
                pass  # reading its reply fails too
    for line in lines:
        try:
            line["reply"] = shorten(command, client.connections[line["gateway"]].read())
        except GatewayError as error:
            line["error"] = str(error)
        except OSError as error:
            line["broken"] = repr(error)
            del client.connections[line["gateway"]]
        print(json.dumps(line | {"end": time.monotonic()}), file=client.log)


def announcer_of(run, keys):
    def announcer(client, gateway, rng):
        key, at, gateways = rng.choice(keys), gateway(), run.cluster.gateways
        for _ in range(rng.choice([1, 1, 2])):
            line = client.call(at, "SET", key, client.fresh(200))
        run.count("writes that waited over 0.2 s", bool(line) and line["end"] - line["start"] > 0.2)
        ask_all(client, rng.sample(gateways, rng.choice([4, len(gateways)])), ["GET", key])
        client.call(at, "GET", key)
        time.sleep(rng.choice([0.05, 0.3, 0.6]))

    return announcer


def faults_of(run):
    client, keepers = Client(run.record, "waker"), run.cluster.gateways[3:]

    def owner(cluster):
        owners = cluster.call("HUDDLE.LOCATE", *HELD)
        return cluster.cells()[max(owners, key=owners.count)]

    def kill_leader(cluster, _rng):
        faults.restart(owner(cluster)[:1], 2)

    def kill_follower(cluster, _rng):
        faults.restart(owner(cluster)[1:2], 2)

    def pause_leader(cluster, rng):
        faults.pause(owner(cluster)[:1], rng.choice([0.3, 0.7, 2]))

    def pause_follower(cluster, rng):
        faults.pause(owner(cluster)[1:2], rng.choice([0.3, 0.7, 2]))

    def kill_holders(_cluster, rng):
        faults.restart(rng.sample(keepers, 3), 1)

    def write_behind(sleepers, fault):
        """They are asked as soon as the write is saved, while they are still paused or cut off."""
        (thread := threading.Thread(target=fault)).start()
        time.sleep(0.1)
        pairs = [word for key in HELD for word in (key, client.fresh(200))]
        client.call(run.cluster.gateways[2].address, "MSET", *pairs)
        ask_all(client, sleepers, ["MGET", *HELD])
        thread.join()

    def pause_holders(_cluster, rng):
        sleepers = rng.sample(keepers, 6)
        write_behind(sleepers, lambda: faults.pause(sleepers, 1.2))

    def cut_holders(cluster, rng):
        sleepers = rng.sample(keepers, 6)
        write_behind(sleepers, lambda: cuts.lose(cuts.feeds(sleepers, cluster.servers)))

    def pause_leader_and_holders(cluster, rng):
        sleepers, leader = rng.sample(keepers, 6), owner(cluster)[:1]
        write_behind(sleepers, lambda: faults.pause(leader + sleepers, 2.5))

    on_servers = [kill_leader, kill_follower, pause_leader, pause_follower, on_a_holder, disorder]
    return [*on_servers, kill_holders, pause_holders, cut_holders, pause_leader_and_holders]


def many_holders(run, *arguments, total=60):
    """60 gateways read from bundles. Servers share two cores."""
    run.start("--servers", 12, "--read-limit", 3000, *arguments, threads=1)
    run.start_load("--clients", "0", "--think", "0.5", census=False)
    add_gateways(run, total)
    cluster, first = run.cluster, run.rng.randrange(64)
    pin(cluster.servers, [first, first + 1])
    write_all(run, Client(run.record, "starter"), HELD, 200)
    cluster.call("MSET", *[word for keys in OTHER_SETS for key in keys for word in (key, "v" * 200)])
    trace = [HELD if run.rng.random() < 0.8 else run.rng.choice(OTHER_SETS) for _ in range(2000)]
    keepers = cluster.gateways[:2] + cluster.gateways[3:]
    run.keep_bundled([HELD])

    with noise(run, trace, keepers, "--clients", len(keepers), "--rate", 100 * total):
        with counting(run, keepers[:10], BUNDLES, at_least=100):
            with beside(run, *[announcer_of(run, HELD[n::WRITERS]) for n in range(WRITERS)]):
                time.sleep(15)
                run.inflict_all(faults_of(run))


def more_holders(run):
    """The same with 96 gateways."""
    many_holders(run, total=96)


ALL = [many_holders, more_holders]
