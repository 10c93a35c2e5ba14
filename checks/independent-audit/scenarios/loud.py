"""Scenarios in which loud sets and hot keys are read hard, from bundles, and are written too."""

import contextlib
import json
import random
import signal
import time

import cuts
import faults
from beside import beside, write_all
from expectations import counting
from noise import noise, pin
from observer import Observer
from record import Client
from scenarios.threads import freeze, threads_of

SETS = [[f"fan:0:set:{first}:{n}" for n in range(20)] for first in range(26)]
LOUD, HOT = SETS[:2], [f"fan:0:hot:{n}" for n in range(6)]
WRITTEN, RIVALLED = HOT[2:] + LOUD[0][:8] + LOUD[1][:4], HOT[:2] + LOUD[0][8:10]
BUNDLES = "huddle_bundle_hits_total"
SET_BY_SCRIPT = "return redis.call('set', KEYS[1], ARGV[1])"


def query(rng):
    return rng.choice(LOUD) if rng.random() < 0.6 else rng.choice(SETS[2:]) + rng.sample(HOT, 3)


def loud_query(rng):
    """By the router's rule, a set with this share is loud in four cells once the mean server is 7% busy."""
    return sum(LOUD, []) if rng.random() < 0.75 else rng.choice(SETS[2:]) + rng.sample(HOT, 3)


def listener(client, gateway, rng):
    client.call(gateway(), "MGET", *rng.choice([query(rng), rng.sample(WRITTEN, 2), rng.sample(HOT, 1)]))
    time.sleep(0.01)


def editor(run, keys, is_scripted):
    """The only writer of these keys. After each write it asks every gateway at once."""

    def edit(client, gateway, rng):
        key, dice = rng.choice(keys), rng.random()
        script = {"script": SET_BY_SCRIPT} if is_scripted and dice > 0.8 else {}
        if dice < 0.05:
            client.call(gateway(), "DEL", key)
        elif dice < 0.1 and is_scripted:
            expire(client, gateway(), key)
        elif dice < 0.15:
            client.call(gateway(), "HUDDLE.MOVE", rng.randrange(4), key)
        for _ in range(2 if dice < 0.25 else 1):
            if dice >= 0.1:
                client.call(gateway(), "SET", key, client.fresh(rng.choice([40, 200, 3000])), **script)
            for other in rng.sample(run.cluster.gateways[:2], 2):
                client.call(other.address, "MGET", *(LOUD[0] if key in LOUD[0] and rng.random() < 0.3 else [key]))
            dice = 1
        time.sleep(rng.choice([0, 0.1, 0.3]))

    return edit


def rival(client, gateway, rng):
    """Several of these write one key at the same moment, so that a new copy races the next revocation."""
    time.sleep(0.4 - time.monotonic() % 0.4)
    key = RIVALLED[int(time.monotonic() / 0.4 + 0.5) % len(RIVALLED)]
    for _ in range(rng.choice([1, 2])):
        client.call(gateway(), "SET", key, client.fresh(200))
    for _ in range(4):
        client.call(gateway(), "GET", key)


def expire(client, gateway, key):
    """An expiry is written down as a delete, which may or may not have happened by the time that it is due."""
    line = client.call(gateway, "PEXPIRE", key, 60)
    if line and line.get("reply") != 0:
        time.sleep(0.07)
        result = {"reply": 1} if "reply" in line else {"broken": "made up"}
        made_up = {"start": line["start"], "end": time.monotonic(), "command": ["DEL", key]}
        print(json.dumps(made_up | result), file=client.log)


@contextlib.contextmanager
def loudness(run, *bench_arguments, is_scripted=True, query=query):
    write_all(run, Client(run.record, "starter"), sum(SETS, HOT), 200)
    editors = [editor(run, WRITTEN[n::3], is_scripted) for n in range(3)]
    queries = [query(run.rng) for _ in range(2000)]
    with noise(run, queries, run.cluster.gateways[:2], "--clients", 8, *bench_arguments):
        with beside(run, *editors, *[rival] * 3, *[listener] * 4):
            time.sleep(10)
            yield


def start(run, *arguments, bundled=False):
    """Gateways have three threads, and all servers share two cores."""
    run.start("--servers", 12, "--server-arg=--replace-after=0", *arguments, threads=1)
    for gateway in run.cluster.gateways:
        gateway.command[gateway.command.index("--threads") + 1] = "3"
    run.inflict(lambda cluster, _: faults.restart(cluster.gateways, 0))
    first = run.rng.randrange(64)
    pin(run.cluster.servers, [first, first + 1])
    run.start_load("--clients", "0", "--think", "0.5")
    if bundled:
        run.keep_bundled([*LOUD, HOT])


def freeze_gateway_thread(cluster, rng):
    """Its other threads go on answering."""
    for thread in rng.sample(list(threads_of(rng.choice(cluster.gateways[:2]))), 3):
        freeze(1, 1.2, [thread])


def stutter_gateway(cluster, rng):
    gateway = rng.choice(cluster.gateways[:2])
    for _ in range(2):
        faults.pause([gateway], rng.uniform(0.1, 0.9))
        time.sleep(0.5)


def gateway_from_leader(cluster, rng):
    cuts.lose(cuts.cut([rng.choice(cluster.gateways[:2])], faults.any_cell(cluster, rng)[:1]))


def disorder(cluster, _rng):
    """Lost packets hold single connections up, so that messages on different ones overtake each other."""
    cuts.lose(cuts.cut(cluster.servers + cluster.gateways, cluster.servers), per_cent=4)


def on_a_holder(cluster, rng):
    """The server with the most copies is paused, or cut off from other servers while gateways reach it."""
    holder = [
        max(cluster.servers, key=lambda server: (server.metric("huddle_server_bundle_copies") or 0, rng.random()))
    ]
    dice = rng.random()
    if dice < 0.2:
        faults.restart(holder, 1)
    elif dice < 0.5:
        faults.pause(holder, rng.uniform(0.3, 2))
    else:
        cuts.lose(cuts.cut(holder, cluster.servers), cuts.cut(cluster.servers, holder))


FAULTS = [
    faults.kill_leader, faults.pause_leader, faults.pause_follower, faults.terminate_leader, faults.stutter,
    faults.kill_cell_and_roll_one_back, faults.kill_gateway, freeze_gateway_thread, stutter_gateway,
    gateway_from_leader, cuts.isolate_leader, cuts.isolate_follower, cuts.isolate_gateway, cuts.split_two,
    disorder, disorder,
]  # fmt: skip


def loud_sets(run, *arguments):
    """With default options, holders, leaders and followers fail while copies are taken and rewritten."""
    start(run, *arguments)
    # Nothing is loud in an idle cluster, so other readers keep the servers' two cores busy.
    burden = noise(run, SETS[2:], run.cluster.gateways[:1], "--direct", "--clients", 16)
    with counting(run, run.cluster.gateways, BUNDLES, at_least=100), burden, loudness(run, query=loud_query):
        cells = run.cluster.status()["cells"]
        run.counts["mean cell, per cent"] = busy = round(100 * sum(it["utilization"] or 0 for it in cells) / len(cells))
        run.counts["copies before the faults"] = held = sum(
            it.metric("huddle_server_bundle_copies") for it in run.cluster.servers
        )
        run.expect("a loud set was really copied", held > len(HOT), f"{held} copies, with cells {busy}% busy")
        run.inflict_all(FAULTS)


def loud_sets_limited(run):
    """The same under a fixed read limit, so that loud sets are also shed."""
    loud_sets(run, "--read-limit", 3000)


def loud_bundles(run):
    """The same with bundles, and with faults aimed at them."""
    start(run, "--read-limit", 3000, bundled=True)
    with counting(run, run.cluster.gateways, BUNDLES, at_least=100):
        with counting(run, run.cluster.servers, "huddle_server_bundle_revoked_total", at_least=10), loudness(run):
            run.inflict_all(FAULTS + [on_a_holder] * 8)


def full_bundles(run):
    """Servers fill up and empty again while they hold bundles. Their own items and the copies together must fit."""
    capacity, names = 150_000, ("huddle_server_held_bytes", "huddle_server_bundle_bytes")
    start(run, "--read-limit", 3000, "--capacity", capacity, bundled=True)

    def filler(client, gateway, rng):
        key, is_rising = f"fill:{rng.randrange(300)}", time.monotonic() % 12 < 8
        client.call(gateway(), *(["SET", key, client.fresh(rng.choice([200, 3000]))] if is_rising else ["DEL", key]))
        time.sleep(0.005)

    def gauge(_client, _gateway, rng):
        lines = (rng.choice(run.cluster.servers).get("/metrics") or "").splitlines()
        total = round(sum(float(line.split()[1]) for line in lines if line.split(" ")[0] in names))
        run.counts["most bytes of items and copies"] = max(run.counts.get("most bytes of items and copies", 0), total)
        run.expect("a server's copies count toward its capacity (4)", total <= capacity, f"{total} bytes")
        time.sleep(0.02)

    with counting(run, run.cluster.gateways, BUNDLES, at_least=100), loudness(run), beside(run, filler, gauge):
        run.inflict_all([on_a_holder, faults.kill_leader, faults.stutter])


def loud_crowd(run):
    """The same with default options and 70 more routers, so that relays and bundles start by themselves."""
    start(run, "--read-limit", 3000)
    crowd = "--direct", "--clients", 70, "--rate", 1500
    with counting(run, run.cluster.gateways, BUNDLES), loudness(run):
        with noise(run, [query(run.rng) for _ in range(2000)], run.cluster.gateways[:1], *crowd):
            time.sleep(10)
            run.inflict_all(FAULTS + [on_a_holder] * 4)


def paused_holder(run):
    """While a server with copies is paused, its keys are written, and must be the only ones that wait."""
    start(run, "--read-limit", 3000)
    reader, other = run.cluster.gateways[1], run.cluster.gateways[2].address
    client, waits = Client(run.record, "timer"), []

    def bystander(client, _gateway, _rng):
        line = client.call(other, "SET", f"once:{client.name}:{client.serial}", client.fresh(40))
        waits.append((line["start"], line["end"]))
        time.sleep(0.01)

    write_all(run, client, sum(SETS, HOT), 200)
    with noise(run, [query(run.rng) for _ in range(2000)], [reader], "--rate", 1500), beside(run, bystander, bystander):
        for _ in range(4):
            holder = run.rng.choice(run.cluster.cells())[1]
            run.cluster.call("HUDDLE.BUNDLE", run.cluster.servers.index(holder), *HOT)
            time.sleep(12)
            holder.send(signal.SIGSTOP)
            line = client.call(other, "SET", run.rng.choice(HOT), client.fresh(40))
            time.sleep(0.5)
            holder.send(signal.SIGCONT)
            client.call(reader.address, "MGET", *HOT)
            held = line["end"] - line["start"]
            beside_it = max(end - start for start, end in waits if end > line["start"])
            run.count("faults")
            run.count("writes that waited for the holder", held > 0.2)
            print(f"the held key waited {held:.3f} s, and others {beside_it:.3f} s", flush=True)
            run.expect("a paused holder delays a write by at most 0.6 s", "reply" in line and held <= 0.6, str(line))
            run.expect("a paused holder delays no other key", beside_it < 0.2, f"{beside_it:.2f} s")
    run.expect("the holder really had copies", run.counts["writes that waited for the holder"], "no write waited")


class LoudObserver(Observer):
    """The only client of the first gateway, whose packets are marked."""

    also_filter = " and ip[1] & 0xfc = 0x20"

    def probe(self):
        rng = random.Random(1)
        while not self.stopping.wait(0.001):
            start = time.time()
            said = self.read(self.gateways[0], rng.choice(["MGET", "HUDDLE.FETCH"]), query(rng))
            self.counts["probes that read no server"] += said == 0
            self.commands.append((start, 0, said))


def loud_fanout(run, read_limit=1000, rewrite_seconds=0.1, is_placed=False):
    """Fan-out is counted from a capture, while loud sets are copied and rewritten, and servers fail."""
    start(run, "--read-limit", read_limit, bundled=True)
    watched, *others = run.cluster.gateways
    cuts.nft(f"""table ip marks {{
        chain leaving {{ type filter hook output priority 0; meta skgid {watched.group} ip dscp set cs1; }}
    }}""")

    def rewrite(client, _gateway, rng):
        client.call(rng.choice(others).address, "SET", rng.choice(WRITTEN), client.fresh(200))
        time.sleep(rewrite_seconds)

    write_all(run, Client(run.record, "starter"), sum(SETS, HOT), 200)
    for number, keys in enumerate(SETS if is_placed else []):
        run.cluster.call("HUDDLE.MOVE", number % 4, *keys)
    observer = LoudObserver(run.cluster, run.folder, cells=4)
    try:
        with noise(run, [query(run.rng) for _ in range(2000)], others[:1], "--clients", 4), beside(run, rewrite):
            with counting(run, [watched], BUNDLES, at_least=100):
                time.sleep(15)
                run.inflict_all([faults.kill_leader, faults.pause_leader, faults.pause_follower, on_a_holder])
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)


def bundle_fanout(run):
    """The same when each set has been moved to one cell."""
    loud_fanout(run, read_limit=3000, rewrite_seconds=0.4, is_placed=True)


ALL = [loud_sets, loud_sets_limited, loud_bundles, full_bundles, loud_crowd, paused_holder, loud_fanout, bundle_fanout]
