"""Checks the age of every answer for a sample of keys, across the machines of `machines.py`, without a clock.

Each client's machine writes the keys of one read group in turn, and gives each write the next number. It tells the
group's readers on other machines of each confirmed write by a datagram, and they tell each other what they have read.
An answer must be the whole group as it was after one write, and no older than any that its reader had heard of.
"""

import collections
import contextlib
import socket
import threading
import time
from collections.abc import Callable, Sequence

import lab

GROUP_KEYS = 20
READERS = 3
# Reads must outnumber writes by far, or the group would never be copied.
READ_SECONDS, WRITE_SECONDS = 0.1, 0.5
Address = tuple[str, int]


def group_after(write: int) -> list[int]:
    """The values after that write. The first writes make the keys, and write `n` stores `n` in key `n % GROUP_KEYS`."""
    return [write - (write - key) % GROUP_KEYS for key in range(GROUP_KEYS)]


def judge(values: list[int], heard: int) -> str:
    """
    >>> judge(group_after(30), 30), judge(group_after(30), 31)
    ('right', 'stale')
    >>> judge(group_after(29)[:11] + group_after(31)[11:], 0)
    'torn'
    """
    if values != group_after(max(values)):
        return "torn"
    return "right" if max(values) >= heard else "stale"


class Sample:
    """One machine's part: it writes its own group, and reads those of the machines before it."""

    def __init__(self, index: int, machines: Sequence[Address], gateways: Sequence[str], at: int, seconds: int) -> None:
        self.index, self.machines, self.gateways, self.at, self.end = index, machines, gateways, at, at + seconds
        self.heard = {(index - step) % len(machines): 0 for step in range(1, READERS + 1)}
        self.news = {group: threading.Event() for group in self.heard}
        self.verdicts: list[str] = []
        self.socket = socket.socket(type=socket.SOCK_DGRAM)

    def run(self) -> dict[str, int]:
        """Returns how many answers and writes had each verdict."""
        with self.socket:
            self.socket.bind(("", self.machines[self.index][1]))
            self.socket.settimeout(1)
            threads = [threading.Thread(target=self.read, args=(group,)) for group in self.heard]
            threads.append(threading.Thread(target=self.write))
            for thread in threads:
                thread.start()
            while any(thread.is_alive() for thread in threads):
                with contextlib.suppress(TimeoutError):
                    group, write = map(int, self.socket.recv(64).split())
                    if write > self.heard[group]:
                        self.heard[group] = write
                        self.news[group].set()
        return collections.Counter(self.verdicts)

    def keys(self, group: int) -> list[str]:
        return [f"age:{self.at}:{group}:{key}" for key in range(GROUP_KEYS)]

    def tell(self, group: int, write: int) -> None:
        for step in range(1, READERS + 1):
            self.socket.sendto(f"{group} {write}".encode(), self.machines[(group + step) % len(self.machines)])

    def repeat(self, group: int, step: Callable[[lab.Connection], None]) -> None:
        """Takes steps until the end, with a new connection after each error."""
        time.sleep(max(self.at - time.time(), 0))
        while time.time() < self.end:
            try:
                connection = lab.Connection(self.gateways[group % len(self.gateways)])
                while time.time() < self.end:
                    step(connection)
            except OSError:
                self.verdicts.append("failed")
                time.sleep(READ_SECONDS)

    def write(self) -> None:
        keys, write = self.keys(self.index), 0

        def step(connection: lab.Connection) -> None:
            nonlocal write
            # A try that ended as unknown may land at any time, so each has a condition that only one can meet.
            condition = ["NX"] if write < GROUP_KEYS else ["IFEQ", write - GROUP_KEYS]
            connection.call("SET", keys[write % GROUP_KEYS], write, *condition)
            self.verdicts.append("written")
            if write >= GROUP_KEYS - 1:
                self.tell(self.index, write)
                time.sleep(WRITE_SECONDS)
            write += 1

        self.repeat(self.index, step)

    def read(self, group: int) -> None:
        def step(connection: lab.Connection) -> None:
            self.news[group].wait(READ_SECONDS)
            self.news[group].clear()
            if heard := self.heard[group]:
                values = [-1 if value is None else int(value) for value in connection.call("MGET", *self.keys(group))]
                self.verdicts.append(judge(values, heard))
                if max(values) > heard:
                    self.tell(group, max(values))

        self.repeat(group, step)
