"""Scenarios with keys and values of every size."""

import faults
from expectations import READ_LIMIT, check_pipelines, refusal
from faults import live_flips
from record import Connection, GatewayError

LARGEST = 1 << 20
EDGES = [size + step for size in (1024, 2048, 4096, 8192, 65_536) for step in range(-64, 9, 4)]


def large_values(run):
    """Every kind of fault, with values of up to 1 MiB: logs get trimmed, and catching up takes a while."""
    run.start("--servers", 12, threads=1)
    run.start_load("--sizes", *map(str, [40, 200, 2000, 30_000] * 5 + [1 << 20]))
    run.inflict_all()


def mixed_sizes(run):
    """Every kind of fault, and more damage, while values change between sizes around a page, and up to 1 MiB."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    sizes = [*range(900, 5200, 7), *EDGES, *[40] * 60, *range(9000, 40_000, 1500), LARGEST - 1, LARGEST]
    run.start_load("--pipeliners", "1", "--sizes", *map(str, sizes))
    run.inflict_all(faults.ALL + [faults.corrupt, faults.cut_logs] * 2 + [live_flips(run)] * 6)
    check_pipelines(run)


def every_size(run):
    """Binary keys and values of every size are rewritten with other sizes, moved, damaged and read back."""
    run.start("--servers", 6, "--move-budget", 1_000_000)
    rng, promise = run.rng, "every byte of every size comes back (1, 2, 6)"
    sizes = [*range(8400), *EDGES, *[LARGEST - n for n in (0, 1, 16, 4096)], *rng.sample(range(LARGEST), 8)]
    stems = [rng.randbytes(1 + n % 478).decode("latin-1") for n in range(len(sizes))]
    endings = "", "\0", "\1", "\0\0", "\0\1", "\xff"  # in case the pieces of a value are filed under longer keys
    keys, truth = list(dict.fromkeys(stem + end for stem in stems for end in endings))[: len(sizes)], {}
    batches = [keys[at : at + 100] for at in range(0, len(keys), 100)]

    def rewrite():
        for key, size in zip(keys, rng.sample(sizes, len(sizes))):
            truth[key] = rng.choice([rng.randbytes(size)] * 4 + [bytes(size)]).decode("latin-1")
        for batch in batches:
            run.cluster.call("MSET", *[word for key in batch for word in (key, truth[key])])
        for key in rng.sample(keys, 200):
            run.cluster.call("DEL", key)
            truth[key] = None

    def compare(when):
        for batch in batches:
            try:
                values = Connection(rng.choice(run.cluster.gateways).address).call(["MGET", *batch])
            except (OSError, GatewayError):
                values = run.cluster.call("MGET", *batch)
            for key, value in zip(batch, values, strict=True):
                run.expect(promise, value == truth[key], f"{when}: {key[:20]!r}, of {len(truth[key] or '')} bytes")
        run.counts["values compared"] = run.counts.get("values compared", 0) + len(keys)

    for fault in (
        faults.kill_everything,
        faults.wipe,
        faults.corrupt,
        faults.roll_back,
        live_flips(run),
        faults.cut_logs,
    ):
        rewrite()
        compare("after writing")
        for batch in rng.sample(batches, 10):
            run.cluster.call("HUDDLE.MOVE", rng.randrange(2), *batch)
        run.inflict(fault)
        compare(f"after {fault.__name__}")
    for server in run.cluster.servers:  # until every disk has been made from a snapshot
        run.inflict(lambda *_: faults.restart([server], 0, server.wipe))
    compare("after every disk was rebuilt")


def limits(run):
    """What is beyond the gateway's limits is refused and changes nothing."""
    run.start("--servers", 3)
    connection, promise = Connection(run.cluster.gateways[0].address), "the gateway's limits are as documented"
    for key, value in ("k" * 480, "v"), ("k", "v" * (16 << 20)):
        connection.call(["SET", key, value])
        run.expect(promise, connection.call(["GET", key]) == value, "the largest key or value")
    for words in (
        ["MSET", "new", "v", "k" * 481, "v"],
        ["MSET", "new", "v", "k", "v" * ((16 << 20) + 1)],
        ["MGET", *map(str, range(65_537))],
        ["APPEND", "k", "v"],
        ["HSET", "new", "a", "v" * 8_400_000, "b", "v" * 8_400_000],
        ["MSETNX", "new", "v", "k" * 481, "v"],
        ["WATCH", "new", "k" * 481],
        ["WATCH", *map(str, range(65_537))],
    ):  # fmt: skip
        run.expect(promise, refusal(connection, *words), f"{str(words)[:60]} was obeyed")
    run.expect(promise, connection.call(["GET", "new"]) is None, "a refused command wrote a key")
    run.expect(promise, connection.call(["MGET", *map(str, range(65_536))]) == [None] * 65_536, "65,536 keys")


ALL = [large_values, mixed_sizes, every_size, limits]
