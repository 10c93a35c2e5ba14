"""Scenarios for the library, zones, new certificates and addresses, imports and hot keys.

LIBRARY names the program of `checks/library-front`, which puts the client library behind a socket. Without it, `library` is left out.
These also need `redis-server` and `redis-benchmark`.
"""

import asyncio, contextlib, itertools, json, multiprocessing, os, shutil, signal, subprocess, threading, time
import load
from cluster import Cluster, shell, within
from record import Connection, failed, named, now
from scenarios import MANY_MOVES, nothing_failed

LIBRARY = os.environ.get("LIBRARY") and os.path.abspath(os.environ["LIBRARY"])


def library(c):
    """Three programs with the library share their keys with every kind of client of a gateway. One reads by quorum, and one has siblings."""

    def prepare(process):
        if process in c.gateways[:3]:
            process.command[0] = LIBRARY

    c.capacity = 30 << 20
    c.found(
        9,
        options=f"{MANY_MOVES} --capacity {c.capacity} --read-limit 3000",
        gateways=["", "--threads 2", "--reads quorum", ""],
        prepare=prepare,
    )
    programs, client = c.gateways[:3], c.client("drill", c.gateways[0])
    lost, well, large = c.keys_of(1, 20), c.keys_of(2, 20), c.keys_of(0, 40, b"d:large")
    replies = [client("SET", key, load.value(client, 1 << 20)) for key in large]
    c.expect(
        "unsaved",
        any(failed(it) and named(it) == {key: "FULL"} for key, it in zip(large, replies)),
        f"40 MiB for a cell of 30 ended with {replies[-1]}",
    )
    assert within(30, lambda: not failed(client("DEL", *large))) and within(30, lambda: c.order("PAUSE") == "OK", 1)
    for down, up in (c.stop, c.start), (c.pause, c.resume):
        c.recover(), c.fill(client, lost + well)
        two = c.cell(1)[1:]
        down(*two)
        for _ in range(2):  # The leader takes the first write, and has stepped down by the second.
            reply = client(*load.mset(client, well + lost))
            c.expect(
                "unsaved",
                failed(reply) and (named(reply, well + lost) or {}).keys() == set(well + lost),
                f"a write to a cell that is down got {reply}",
            )
        reply = client("MGET", *well, *lost)
        c.expect(
            "unreachable",
            failed(reply) and named(reply, well + lost) == dict.fromkeys(lost, "UNAVAILABLE"),
            f"a read of a cell that is down got {str(reply)[:200]}",
        )
        up(*two), c.recover(), c.read_back(lost + well)
    assert within(30, lambda: c.order("RESUME") == "OK", 1)
    c.gateways = c.gateways[3:]  # The library has no scripts or watches.
    c.mixed_load(moves=False, extras=False)
    c.gateways = programs + c.gateways
    for program in programs:
        (
            c.run(load.reader, program),
            c.run(load.writer, program),
            c.run(load.adder, program, scripts=False),
            c.run(load.listener, program),
        )
    c.run(load.announcer), c.run(load.mover, copies=3), c.run(load.counter, *programs, database=1)
    c.run(load.big, *programs), c.run(load.scanner, *programs, library=None), c.run(load.flusher, *programs, database=2)
    c.chaos(
        "kill kill_in_move kill_two kill_all kill_coordinator kill_gateway pause pause_cell pause_gateway pause_leader_and_gateway "
        "split cut_gateway deaf_gateway one_way resets hung_syncs old_disk empty_disk",
        60,
        1,
    )
    c.finish(lost + well)


def relay(port, target, delay):
    """Passes connections on, and holds what comes back for `delay.value` seconds."""

    async def carry(reader, writer, is_late):
        queue = asyncio.Queue(1000)

        async def take():
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    await queue.put((now() + delay.value * is_late, data))
            await queue.put(None)

        taking = asyncio.create_task(take())
        while piece := await queue.get():
            await asyncio.sleep(piece[0] - now()), writer.write(piece[1])
        writer.close(), await taking

    async def join(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            replies, requests = await asyncio.open_connection("127.0.0.1", target)
            await asyncio.gather(carry(reader, requests, False), carry(replies, writer, True))

    async def serve():
        await (await asyncio.start_server(join, "127.0.0.1", port)).serve_forever()

    asyncio.run(serve())


def zones(c):
    """One gateway reads, in zone 0. First that zone's servers are well, and then their replies take 0.3 s."""
    delay = multiprocessing.RawValue("d")

    def prepare(process):
        if process in c.servers:
            process.command += ["--domain", f"zone{process.id % 3}"]
        if process in c.servers[::3]:
            (
                process.ports.append(port := process.ports[0] + 2000),
                process.command.extend(["--advertise", f"127.0.0.1:{port}"]),
            )
            multiprocessing.Process(target=relay, args=[port, process.ports[0], delay], daemon=True).start()

    def read_for(seconds):
        """The part of all visits that zone 0 had, and each read's start and end."""
        visits = lambda: [server.metrics()["server_visits_total"] for server in c.servers]
        before, end, spans = visits(), now() + seconds, []
        while (start := now()) < end:
            client("MGET", *c.rng.sample(load.REGISTERS, 60)), spans.append((start, now())), time.sleep(0.005)
        gained = [b - a for a, b in zip(before, visits())]
        return round(sum(gained[::3]) / sum(gained), 3), spans

    c.found(9, options="--placement hash", gateways=["--domain zone0", "--domain zone1", ""], prepare=prepare)
    client = c.client("drill", c.gateways[0])
    c.fill(c.client("first", c.gateways[-1]), load.REGISTERS), read_for(1)
    c.figures["near"], _ = share, spans = read_for(8)
    usual = sorted(end - start for start, end in spans)[len(spans) // 2]
    slow = [
        end for start, end in spans if end - start > 3 * usual + 0.002
    ]  # Each rightly sends one cell of three elsewhere for 0.5 s.
    covered = sum(
        min(0.5, later - end) for end, later in zip(slow, slow[1:] + [spans[-1][1]])
    )  # A burst excuses only its own time.
    c.figures["slow reads"] = len(slow)
    if 0.8 - min(len(slow) * 0.5 / 3, covered) / 8 <= share < 0.8:
        c.log("not judged, since the zone's servers weren't well:", share)
    else:
        c.expect("near", share >= 0.8, f"the gateway's own zone answered {share:.0%} of its reads")
    delay.value = 0.3
    c.figures["slow"], _ = share, spans = read_for(10)
    delayed = sum(end - start > c.allowed(0.25, start, end, slack=0) for start, end in spans)
    c.expect(
        "slow_is_avoided",
        delayed <= 3 * 3 and share < 0.1,
        f"three slow servers delayed {delayed} of {len(spans)} reads, and had {share:.0%} of the visits",
    )
    c.mixed_load(), time.sleep(5)
    delay.value = 0
    for down, up in (c.stop, c.start), (c.pause, c.resume):
        c.recover(), down(*c.servers[::3]), time.sleep(4), up(*c.servers[::3])
    c.chaos("kill pause split cut_from_gateways deaf_gateway", 10), c.finish()


def new_certificates(c):
    """The three rounds of restarts in operating.md, beside every kind of client."""
    old, new, live = (f"{c.data}/{name}" for name in ("old", "new", "live"))
    c.tool("certs", "--dir", old), c.tool("certs", "--dir", new), shutil.copytree(old, live)
    c.found(6, options=f"{MANY_MOVES} --certs {live}", init=f"--certs {live}", gateways=[f"--certs {live}"] * 3)
    c.mixed_load(extras=False)

    def admits(member):
        """Whether a gateway that trusts both authorities can read with that certificate."""
        shell(
            f"rm -rf {live}.guest && cp -r {member} {live}.guest && cat {old}/ca.pem {new}/ca.pem > {live}.guest/ca.pem"
        )
        guest = c.add_gateway(f"--certs {live}.guest")
        c.gateways.remove(guest), c.start(guest)
        reads = within(8, lambda: not failed(c.ask("GET", "k", gateway=guest)))
        c.stop(guest)
        return reads

    c.expect("changed", admits(old) and not admits(new), "before the change, the wrong certificates were taken")
    calm = []
    for authorities, member in ([old, new], old), ([old, new], new), ([new], new):
        shell(
            f"cat {' '.join(it + '/ca.pem' for it in authorities)} > {live}/ca.pem && cp {member}/member.pem {member}/member.key {live}"
        )
        for process in c.rng.sample(c.servers + c.gateways, 9):
            start = now()
            c.log("restart", process), c.stop(process, how=signal.SIGTERM), c.start(process)
            assert c.expect(
                "changed", within(60, process.ready, 0.02), f"{process} isn't ready with new certificates"
            ), "the change stopped"
            time.sleep(0.5)
            if process in c.servers:
                calm.append((start, now()))
        start, _ = now(), time.sleep(4)
        calm.append((start, now()))
    c.expect("changed", admits(new) and not admits(old), "after the change, the wrong certificates were taken")
    c.chaos("kill kill_all split empty_disk", 5), c.finish(), nothing_failed(c, calm)


def new_addresses(c):
    """Every server moves to other ports while one gateway is paused and another is cut off. Their seeds name one of the new addresses."""

    def prepare(process):
        if process in c.gateways:
            process.command[process.command.index("--seeds") + 1] = "127.0.0.1:21001,127.0.0.1:23001"

    c.found(6, options=f"{MANY_MOVES} --replace-after 0", prepare=prepare), c.mixed_load(extras=False)
    paused, cut_off, _ = c.gateways
    for server in c.servers:
        server.ports += [port + 2000 for port in server.ports]
    c.pause(paused), c.disturb(cut_off), c.cut([cut_off], c.servers)
    for server in c.rng.sample(c.servers, 6):
        c.log("move", server), c.stop(server, how=c.rng.choice([signal.SIGTERM, signal.SIGKILL]))
        for option, port in zip(("--listen", "--peer-listen"), server.ports[2:]):
            server.command[server.command.index(option) + 1] = f"127.0.0.1:{port}"
        c.start(server), time.sleep(4), c.recover()
    c.heal(), c.resume(paused)
    for gateway in paused, cut_off:
        client = c.client(f"drill-{gateway}", gateway)
        serves = within(
            60,
            lambda: (
                not failed(client("MGET", *load.REGISTERS[:100]))
                and client(*load.mset(client, load.REGISTERS[:20])) == "OK"
            ),
        )
        assert c.expect("asks_seeds", serves, f"{gateway} serves nothing 60 s after it could reach a seed again"), (
            "a gateway is lost"
        )
    c.undisturb(cut_off), c.chaos("kill kill_cell pause split", 5), c.finish()


def imports(c):
    """A Redis is imported again and again, with new values each time, while servers and the gateway fail and the imported keys move."""
    subprocess.Popen(
        ["redis-server", "--port", "23000", "--save", "", "--databases", "20", "--dir", c.data],
        stdout=subprocess.DEVNULL,
    )
    c.found(9, options=MANY_MOVES), c.mixed_load(moves=False, extras=False)
    source, keys, done, errors = Connection(23000), [b"i:%d\xff\r\n" % i for i in range(90)], threading.Event(), []
    unfit = {"type_stream": 1, "key_too_long": 1, "value_too_long": 2, "database_above_15": 3}

    def refill(turn):
        source("FLUSHALL")
        for database in range(16):
            commands = [("SELECT", database)]
            for i, key in enumerate(keys):
                text = b"%d.%d.%d" % (turn, database, i) + load.NOISE[: c.rng.choice([0, 100, 20_000])]
                commands.append(
                    [("SET", key, text), ("HSET", key, turn, text, "b", i), ("SADD", key, text, i)][(i + turn) % 3]
                )
                if c.rng.random() < 0.3:
                    commands.append(("PEXPIREAT", key, int(time.time() * 1000) + 3_600_000 + i))
            source.pipeline(commands)
        source.pipeline(
            [
                ("XADD", "s", "*", 1, 1),
                ("SET", "k" * 481, 1),
                ("SET", "long", load.NOISE * 16 + b"x"),
                ("HSET", "wide", 1, load.NOISE * 16, 2, 2),
                ("SELECT", 17),
                ("MSET", 1, 1, 2, 2, 3, 3),
            ]
        )

    def contents(connection, database):
        """Each key's type, expiry and value. None if a read failed."""
        reads = [(name, key) for key in keys for name in ("TYPE", "PEXPIRETIME", "GET", "HGETALL", "SMEMBERS")]
        replies = connection.pipeline([("SELECT", database), *reads])[1:]
        if any(failed(it) and not it.startswith("-WRONGTYPE") for it in replies):
            return None
        tidy = lambda name, it: (
            None
            if failed(it)
            else dict(zip(it[::2], it[1::2]))
            if name == "HGETALL"
            else set(it)
            if name == "SMEMBERS"
            else it
        )
        return {read: tidy(read[0], it) for read, it in zip(reads, replies)}

    def import_once(turn):
        refill(turn)
        assert within(30, c.gateways[0].ready)
        start, result = (
            now(),
            c.tool(
                "import",
                "--replace",
                "--allow-skipped",
                "--gateway",
                f"127.0.0.1:{c.gateways[0].port}",
                "--from",
                "redis://127.0.0.1:23000",
                "--json",
            ),
        )
        c.log("import", turn, result.returncode, result.stdout[:200], result.stderr[-200:])
        if result.returncode:  # It needs its gateway at the start.
            excused = now() - start > 60 or any(
                name == "g0" and a <= start + 1 and start - 1 <= b for name, a, b in c.disturbances
            )
            return c.expect("copied", excused, f"an import gave up after {now() - start:.0f} s: {result.stderr[-200:]}")
        report = json.loads(result.stdout)
        c.expect(
            "counted",
            (report["written"], report["skipped"], report["skipped_by_reason"])
            == (16 * len(keys), sum(unfit.values()), unfit),
            result.stdout,
        )
        for database in range(16):
            expected, found = (
                contents(source, database),
                within(60, lambda: contents(Connection(c.gateways[-1].port), database)),
            )
            wrong = [(read, str(found[read])[:40], str(it)[:40]) for read, it in expected.items() if found[read] != it]
            c.expect(
                "copied",
                not wrong,
                f"after import {turn}, {len(wrong)} reads of database {database} differ from Redis's, such as {wrong[:2]}",
            )

    def importer():
        try:
            for turn in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
                import_once(turn)
        except Exception as error:
            errors.append(error)

    def shuttle(client, rng, cluster):
        while True:
            with contextlib.closing(Connection(c.gateways[-1].port)) as connection:
                connection.pipeline(
                    [
                        ("SELECT", rng.randrange(16)),
                        ("HUDDLE.MOVE", rng.choice(cluster.cell_numbers()), *rng.sample(keys, 20)),
                    ]
                )
            yield 0.05

    c.run(shuttle, copies=2)
    thread = threading.Thread(target=importer, daemon=True)
    (
        thread.start(),
        c.chaos(
            "kill kill_in_move kill_cell kill_all kill_gateway kill_gateway pause pause_cell split cut_gateway resets empty_disk",
            45,
        ),
    )
    done.set(), thread.join()
    assert not errors, errors
    c.finish(at_rest=False)


def hot_key(c: Cluster) -> None:
    """One key is read and written so much that it turns hot, and is then read by looks while servers fail.
    The servers' clocks run at a fifth of the true rate, so a load that a small machine can offer seems five times as great."""
    hot = load.LOUD[0]

    def prepare(process):
        if process in c.servers:
            process.command[-1], process.rate = 1, 0.2

    def rewriter(client, rng, cluster):
        while True:
            client(*load.mset(client, [hot, rng.choice(load.LOUD[1:])][: rng.choice([1, 1, 1, 2])]))
            yield 0.01

    def looker(client, rng, cluster):
        while True:
            client("MGET", hot, *rng.sample(load.LOUD[1:] + load.REGISTERS[:20], 4))
            yield 0.01

    def looks() -> int:
        return int(sum(server.metrics()["server_looks_total"] for server in c.servers))

    c.found(12, options=MANY_MOVES, gateways=["", "--threads 2", ""], prepare=prepare)
    c.fill(c.client("drill", c.gateways[0]), load.LOUD + load.REGISTERS)
    noise = subprocess.Popen(
        f"redis-benchmark -p {c.gateways[-1].port} -c 100 -r 1000 -l -q MGET {hot.decode()} z:__rand_int__".split(),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    c.run(rewriter, copies=12), c.run(looker, copies=4), c.run(load.mover, rest=0.5)
    within(30, looks, 0.5)
    c.figures["looks before faults"] = looks()
    c.chaos("split kill pause cut_from_servers one_way", 30, 3)
    c.figures["looks after them"] = looks()
    c.count("+looks", min(c.figures.values()))
    noise.kill(), c.finish(load.LOUD + load.REGISTERS)


ALL = [library] * bool(LIBRARY) + [imports, new_certificates, new_addresses, hot_key, zones]
