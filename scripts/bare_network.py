#!/usr/bin/env python3
"""The system `bare` of `machines.py`: what the network carries, and how soon, with no store behind it.

A server answers each request with as many bytes as it asks for. Each of a client's processes stands for one gateway.
It has a connection to every server, and sends each query, on schedule, to a random one. A wait counts from when
the query was due. The client prints a timeline like that of `huddle bench`.
"""

import argparse
import collections
import contextlib
import json
import math
import multiprocessing
import os
import random
import select
import socket
import time

VALUES_IN_A_REPLY = 107
REPLY_BYTES_MAX = 1 << 20
LENGTH_BYTES = 4
# These two are as in `huddle bench`.
PATIENCE_SECONDS = 5
BUCKET_RATIO = 1.06


def serve(port: int) -> None:
    values, links = memoryview(os.urandom(REPLY_BYTES_MAX)), {}
    listener, poller = socket.create_server(("", port), backlog=4096), select.epoll()
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    poller.register(listener, select.EPOLLIN)
    while True:
        for descriptor, _ in poller.poll():
            if descriptor == listener.fileno():
                link = listener.accept()[0]
                links[link.fileno()] = link
                poller.register(link, select.EPOLLIN)
                continue
            with contextlib.suppress(OSError):
                if length := links[descriptor].recv(LENGTH_BYTES, socket.MSG_WAITALL):
                    links[descriptor].sendall(values[: int.from_bytes(length)])
                    continue
            links.pop(descriptor).close()


def schedule(options: argparse.Namespace) -> collections.deque[float]:
    """When each of one process's queries is due."""
    rate, ramp, offset = options.rate / options.processes, options.ramp, random.random()
    at_full_rate = ((step + offset) / rate for step in range(int(rate * (options.seconds - ramp / 2))))
    return collections.deque(math.sqrt(2 * it * ramp) if it < ramp / 2 else it + ramp / 2 for it in at_full_rate)


def play(options: argparse.Namespace) -> list[tuple[int, collections.Counter[int]]]:
    """For each second, how many queries were due, and the waits of those that were answered."""
    poller, buffer, reply_bytes = select.epoll(), bytearray(REPLY_BYTES_MAX), options.value_bytes * VALUES_IN_A_REPLY
    links = [socket.create_connection(server.split(":")) for server in options.servers]
    for link in links:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        poller.register(link, select.EPOLLIN)
    by_descriptor, unsent = {link.fileno(): link for link in links}, schedule(options)
    awaited: dict[int, collections.deque[float]] = collections.defaultdict(collections.deque)
    received: collections.Counter[int] = collections.Counter()
    due = collections.Counter(map(int, unsent))
    waits = [collections.Counter[int]() for _ in range(options.seconds)]
    end = options.seconds + PATIENCE_SECONDS
    while (now := time.time() - options.start_at) < end and (unsent or any(awaited.values())):
        if unsent and unsent[0] <= now:
            link = random.choice(links)
            link.sendall(reply_bytes.to_bytes(LENGTH_BYTES))
            awaited[link.fileno()].append(unsent.popleft())
        # epoll's own timeout would be rounded up to a millisecond.
        select.select([poller], [], [], max(options.start_at + (unsent[0] if unsent else end) - time.time(), 0))
        for descriptor, _ in poller.poll(0):
            count = received[descriptor] + by_descriptor[descriptor].recv_into(buffer)
            replies, received[descriptor] = divmod(count, reply_bytes)
            for asked in (awaited[descriptor].popleft() for _ in range(replies)):
                micros = max((time.time() - options.start_at - asked) * 1e6, 1)
                waits[int(asked)][round(BUCKET_RATIO ** math.ceil(math.log(micros, BUCKET_RATIO)))] += 1
    return [(due[second], answered) for second, answered in enumerate(waits)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--listen", type=int, metavar="PORT", help="be a server")
    parser.add_argument("--servers", nargs="+", metavar="HOST:PORT", help="be a client of these")
    parser.add_argument("--rate", type=float)
    parser.add_argument("--value-bytes", type=int, default=2048)
    for name in ("processes", "start-at", "ramp", "seconds"):
        parser.add_argument(f"--{name}", type=int)
    options = parser.parse_args()
    if options.listen:
        return serve(options.listen)
    with multiprocessing.Pool(options.processes) as pool:
        processes = pool.map(play, [options] * options.processes, chunksize=1)
    timeline = []
    for shares in zip(*processes, strict=True):
        waits = sum((answered for _, answered in shares), collections.Counter[int]())
        failed = sum(due for due, _ in shares) - waits.total()
        reads = {"queries": waits.total(), "fanout": 1, "read_waits": list(waits.items()), "read_errors": failed}
        timeline.append(reads | {"write_waits": [], "write_errors": 0})
    print(json.dumps({"timeline": timeline}))


if __name__ == "__main__":
    main()
