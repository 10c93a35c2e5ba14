"""A drill in which queries' requests, and the servers that they wait for, are counted from a packet capture."""

import contextlib
import operator
import signal
import threading
import time
from collections.abc import Iterator
from typing import Any

from cluster import Cluster, wait_for
from cost_observer import KEY_PREFIX, CostObserver
from harness.client import GatewayError
from record import Connection

PROMISE = "an observer counts the same requests and servers waited for"
CELLS = 9
GATEWAYS = 10  # with more than eight, servers ask their peers, and gateways hear no witnesses
QUERIES = 200
WRITERS = 8
WAIT_SECONDS = 60


@contextlib.contextmanager
def observed(run: Any, name: str, gateways: list[Any]) -> Iterator[CostObserver]:
    observer = CostObserver(run.cluster, gateways, run.folder / f"{name}.pcap")
    try:
        yield observer
    finally:
        run.verdicts[f"{PROMISE}: {name}"] = observer.finish()
    said = [it.servers_waited_for for it in observer.queries]
    run.counts |= {
        f"{name}: queries": len(said),
        f"{name}: requests captured": observer.captured,
        f"{name}: servers waited for": sum(said),
        f"{name}: queries with the capture's count of those": sum(map(operator.eq, said, observer.needed)),
    }


def read_many(observer: CostObserver, keys: list[str]) -> None:
    """A query that fails on a busy machine must be counted rightly too."""
    for _ in range(QUERIES):
        with contextlib.suppress(GatewayError):
            observer.read(keys)


def fanout(gateway: Any, keys: list[str]) -> int:
    return int(Connection(gateway.address).call(["HUDDLE.FETCH", *keys])[0])


def count_bundled(run: Any, keys: list[str]) -> None:
    gateways, holder = run.cluster.gateways, run.cluster.cells()[CELLS - 1][1]

    def are_bundled() -> bool:
        run.cluster.call("HUDDLE.BUNDLE", run.cluster.servers.index(holder), *keys)
        return all([fanout(gateway, keys) == 1 for gateway in gateways])

    run.expect("the keys were bundled", wait_for(are_bundled, WAIT_SECONDS), "some gateway never read one server")
    with observed(run, "bundled", gateways) as observer:
        read_many(observer, keys)


def count_repeated(run: Any, keys: list[str]) -> None:
    reading, writing = run.cluster.gateways[:2]
    stopping = threading.Event()

    def write(own: list[str]) -> None:
        connection = Connection(writing.address)
        while not stopping.is_set():
            for key in own:
                with contextlib.suppress(GatewayError):
                    connection.call(["SET", key, str(time.time())])

    def have_repeated() -> bool:
        read_many(observer, keys)
        return bool(reading.metric("huddle_queries_repeated_total"))

    writers = [threading.Thread(target=write, args=[keys[first::WRITERS]], daemon=True) for first in range(WRITERS)]
    for writer in writers:
        writer.start()
    with observed(run, "repeated", [reading]) as observer:
        run.expect("queries were repeated", wait_for(have_repeated, WAIT_SECONDS), "no write overtook one")
        stopping.set()
    for name in "repeated", "held":
        run.counts[f"queries {name}"] = round(reading.metric(f"huddle_queries_{name}_total") or 0)


def drill_costs(run: Any) -> None:
    """Bundled queries through many gateways, and then gathered, scattered and repeated ones through one."""
    options = ["--servers", 3 * CELLS, "--gateways", GATEWAYS, "--threads", 1, "--placement", "hash"]
    cluster: Any = Cluster(run.options.program, run.folder / "cluster", run.options.port, options)
    run.cluster = cluster
    run.await_everyone("the start")
    keys = [f"{KEY_PREFIX}{number}" for number in range(400)]
    cluster.call("MSET", *[word for key in keys for word in (key, "value")])
    count_bundled(run, keys[:40])

    for gateway in cluster.gateways[2:]:
        gateway.stop(signal.SIGTERM)
    keys, reading = keys[40:], cluster.gateways[0]
    gathered = [key for key, cell in zip(keys, cluster.call("HUDDLE.LOCATE", *keys), strict=True) if cell == 0]
    for name, own in ("gathered", gathered), ("scattered", keys[:12]):
        with observed(run, name, [reading]) as observer:
            read_many(observer, own)
    count_repeated(run, keys[:24])


ALL = [drill_costs]
