"""The barrier of `machines.py`. Machine 0 learns the others' figures, and they its time. Nothing else is passed."""

import contextlib
import json
import socket
import time
from collections.abc import Iterable
from typing import Any

WAIT_SECONDS_MAX = 120
# Once so small a part of the machines is missing, they are left out if none comes for so long.
LAST_PART, LAST_SECONDS_MAX = 0.02, 25


class Meeting:
    def __init__(self, address: tuple[str, int], index: int, guests: set[int]) -> None:
        self.address, self.index, self.guests = address, index, guests
        self.times: list[float] = []
        self.listener = socket.create_server(("", address[1]), backlog=len(guests)) if index == 0 else None

    def meet(self, own: Any = None, lost: Iterable[int] = ()) -> tuple[float, list[Any]]:
        """Returns machine 0's time when the last one came, and on machine 0 everybody's figures."""
        self.guests -= set(lost)
        if self.listener:
            figures = [own, *self.receive(self.listener)]
            return self.times[-1], figures
        with self.connect() as link:
            link.sendall(json.dumps([self.index, len(self.times), own]).encode() + b"\n")
            self.times.append(float(link.makefile().readline()))
        return self.times[-1], []

    def receive(self, listener: socket.socket) -> list[Any]:
        links: dict[int, socket.socket] = {}
        figures = []
        while missing := self.guests - links.keys():
            listener.settimeout(LAST_SECONDS_MAX if len(missing) <= LAST_PART * len(self.guests) else WAIT_SECONDS_MAX)
            try:
                link = listener.accept()[0]
            except TimeoutError:
                print(f"left out, since they didn't come: machines {sorted(missing)}")
                self.guests -= missing
                break
            link.settimeout(LAST_SECONDS_MAX)
            with contextlib.suppress(OSError, ValueError):
                index, number, said = json.loads(link.makefile().readline())
                if number < len(self.times):
                    answer(link, self.times[number])
                else:
                    links[index] = link
                    figures.append(said)
        self.times.append(time.time())
        for link in links.values():
            answer(link, self.times[-1])
        return figures

    def connect(self) -> socket.socket:
        deadline = time.monotonic() + WAIT_SECONDS_MAX
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                return socket.create_connection(self.address, timeout=2 * WAIT_SECONDS_MAX)
            time.sleep(0.5)
        raise TimeoutError(f"nobody answers at {self.address}")


def answer(link: socket.socket, at: float) -> None:
    with contextlib.suppress(OSError), link:
        link.sendall(f"{at}\n".encode())
