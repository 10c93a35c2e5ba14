"""Clients that write throughout an upgrade, and a check of the cluster against all that they were told."""

import contextlib
import random
import threading
import time
from dataclasses import dataclass, field

from harness.client import GatewayError, TextClient
from local_cluster import FAILURES, Cluster, wait_until

WRITERS = 6
COUNTERS_EACH = 8
KEYS_PER_READ = 500


@dataclass
class Counter:
    """The last value that was confirmed, and how many increments had no answer and may yet count."""

    confirmed: int = 0
    in_doubt: int = 0

    def see(self, name: str, value: int, added: int) -> None:
        skipped = value - self.confirmed - added
        assert 0 <= skipped <= self.in_doubt, f"{name} is {value} after adding {added} to {self}"
        self.confirmed, self.in_doubt = value, self.in_doubt - skipped


@dataclass
class Writer:
    """It has keys of its own. Apart from the counters, each is written once, and perhaps deleted once."""

    cluster: Cluster
    number: int
    counters: dict[str, Counter] = field(default_factory=dict)
    # What each key may hold, with None for an absent one.
    possible: dict[str, set[str | None]] = field(default_factory=dict)
    confirmed: int = 0
    failure: Exception | None = None

    def run(self, stopping: threading.Event) -> None:
        draw = random.Random(self.number)
        while not stopping.is_set():
            try:
                with self.cluster.connect(gateway=self.number % 2) as client:
                    while not stopping.is_set():
                        self.step(client, draw)
            except FAILURES:
                time.sleep(0.05)
            except Exception as error:
                self.failure = error
                return

    def step(self, client: TextClient, draw: random.Random) -> None:
        name = f"counter:{self.number}:{draw.randrange(COUNTERS_EACH)}"
        counter = self.counters.setdefault(name, Counter())
        counter.in_doubt += 1
        try:
            value = client("INCR", name)
        except GatewayError as error:
            counter.in_doubt -= str(error).startswith("UNAVAILABLE")
            raise
        counter.in_doubt -= 1
        counter.see(name, value, 1)

        key = f"key:{self.number}:{len(self.possible)}"
        self.possible[key] = {None, key}
        client("SET", key, key)
        self.possible[key] = {key}
        self.confirmed += 2

        key = f"key:{self.number}:{draw.randrange(len(self.possible))}"
        assert client("GET", key) in self.possible[key], f"{key} was read wrongly"
        if self.possible[key] == {key} and draw.random() < 0.3:
            self.possible[key].add(None)
            client("DEL", key)
            self.possible[key] = {None}
            self.confirmed += 1


class Load:
    """Writers at gateways 0 and 1, and an operator who keeps moving their counters."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.stopping = cluster, threading.Event()
        self.writers = [Writer(cluster, number) for number in range(WRITERS)]
        self.threads = [threading.Thread(target=it.run, args=[self.stopping], daemon=True) for it in self.writers]
        self.threads.append(threading.Thread(target=self.move, daemon=True))
        for thread in self.threads:
            thread.start()

    def move(self) -> None:
        draw = random.Random(0)
        while not self.stopping.wait(0.02):
            keys = [f"counter:{number}:{draw.randrange(COUNTERS_EACH)}" for number in range(WRITERS)]
            with contextlib.suppress(*FAILURES):
                self.cluster.call("HUDDLE.MOVE", draw.randrange(2), *keys)

    def confirmed(self) -> int:
        for writer in self.writers:
            if writer.failure:
                raise writer.failure
        return sum(writer.confirmed for writer in self.writers)

    def goes_on(self, writes: int = 2000) -> None:
        goal = self.confirmed() + writes
        wait_until("writes are confirmed", lambda: self.confirmed() >= goal)

    def stop(self) -> None:
        self.stopping.set()
        for thread in self.threads:
            thread.join()

    def check(self) -> None:
        """Reads every key that was ever written."""
        self.confirmed()
        for writer in self.writers:
            for name, counter in writer.counters.items():
                counter.see(name, int(self.cluster.call_patiently("GET", name) or 0), 0)
            keys = list(writer.possible)
            for start in range(0, len(keys), KEYS_PER_READ):
                part = keys[start : start + KEYS_PER_READ]
                for key, value in zip(part, self.cluster.call_patiently("MGET", *part), strict=True):
                    assert value in writer.possible[key], f"{key} is {value}, not in {writer.possible[key]}"
