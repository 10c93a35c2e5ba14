#!/usr/bin/env python3
"""Measures pipelines through a gateway. Every reply is checked.

rate       queries a second for gathered sets of 100 keys, read by one MGET or by 100 pipelined GETs
parts      the queries that one pipeline of 100 GETs becomes, when it is written in several parts
flood      a gateway's peak memory when --clients pipeline GETs of 1 MiB and never read
unrelated  the items moved by pipelines whose commands have nothing to do with each other
"""

import argparse
import itertools
import multiprocessing
import random
import signal
import socket
import sys
import time
from pathlib import Path

from lab import PROGRAM, Connection, Huddle, prepare

SET_KEYS = 100


def command(*words):
    return b"*%d\r\n" % len(words) + b"".join(map(bulk, words))


def bulk(word):
    return b"$%d\r\n%s\r\n" % (len(word), word)


def value_of(key, value_bytes):
    return (key * value_bytes)[:value_bytes]


def exchange(way, groups, value_bytes):
    """A pipeline that reads each group of keys, and the reply that it must get."""
    values = [b"".join(bulk(value_of(key, value_bytes)) for key in keys) for keys in groups]
    if way == "get":
        return b"".join(command(b"GET", key) for keys in groups for key in keys), b"".join(values)
    reply = b"".join(b"*%d\r\n%s" % (len(keys), each) for keys, each in zip(groups, values, strict=True))
    return b"".join(command(b"MGET", *keys) for keys in groups), reply


def ask(link, request, expected, buffer):
    link.sendall(request)
    view, received = memoryview(buffer), 0
    while received < len(expected):
        received += link.recv_into(view[received:len(expected)]) or sys.exit("the gateway hung up")
        assert buffer[0] != ord("-"), buffer[:200]
    assert buffer.startswith(expected), "a wrong answer"


def connect(address):
    link = Connection(address).socket
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def fill(address, keys, value_bytes):
    link = connect(address)
    for start in range(0, len(keys), 500):
        pairs = [word for key in keys[start:start + 500] for word in (key, value_of(key, value_bytes))]
        ask(link, command(b"MSET", *pairs), b"+OK\r\n", bytearray(200))


def make_sets(count, size):
    return [[b"set:%03d:%03d" % (number, item) for item in range(size)] for number in range(count)]


def loop(address, exchanges, seconds, seed):
    link, chance, buffer, done = connect(address), random.Random(seed), bytearray(1 << 20), 0
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        ask(link, *chance.choice(exchanges), buffer)
        done += 1
    return done / seconds


def make_pool(size):
    return multiprocessing.Pool(size, signal.signal, (signal.SIGTERM, signal.SIG_DFL))


def rate(args):
    sets = make_sets(32, SET_KEYS)
    options = "--move-budget", 10**6, "--read-limit", 10**9, f"--gateway-arg=--threads={args.threads}"
    with Huddle(args.program, args.servers, *options) as cluster, make_pool(args.clients) as pool:
        for value_bytes in args.value_bytes:
            fill(cluster.addresses, [*itertools.chain(*sets)], value_bytes)
            for number, keys in enumerate(sets):
                cluster.call("HUDDLE.MOVE", number % (args.servers // 3), *(key.decode() for key in keys))
            for way in args.ways:
                exchanges = [exchange(way, [keys], value_bytes) for keys in sets]
                for seconds in 0.5, args.seconds:
                    rates = pool.starmap(loop, [(cluster.addresses, exchanges, seconds, seed) for seed in range(args.clients)])
                print(f"{way} of {value_bytes} bytes: {sum(rates):.0f} queries a second", flush=True)


def parts(args):
    with Huddle(args.program, args.servers) as cluster:
        def queries():
            return int(cluster.call("INFO", "huddle").split("huddle_queries:")[1].split()[0])

        for part_keys, keys in zip([100, 40, 1], make_sets(3, SET_KEYS), strict=True):
            fill(cluster.addresses, keys, 100)
            link, buffer, before = connect(cluster.addresses), bytearray(1 << 20), queries()
            requests = [exchange("get", [keys[at:at + part_keys]], 100)[0] for at in range(0, SET_KEYS, part_keys)]
            expected = exchange("get", [keys], 100)[1]
            for _ in range(2000):
                for request in requests[:-1]:
                    link.sendall(request)
                ask(link, requests[-1], expected, buffer)
                time.sleep(0.001)
            link.sendall(command(b"HUDDLE.LAST"))
            fanout = int(link.recv(100)[1:])
            print(f"{len(requests)} writes: {(queries() - before) / 2000:.3f} queries each; the last read {fanout} servers")


def flood(args):
    with Huddle(args.program, 3, f"--gateway-arg=--threads={args.threads}") as cluster:
        keys = make_sets(1, 40)[0]
        for key in keys:
            fill(cluster.addresses, [key], 1 << 20)
        links = [connect(cluster.addresses) for _ in range(args.clients)]
        for link in links:
            link.sendall(b"".join(command(b"GET", key) for key in keys) * 5)
        time.sleep(args.seconds)
        status = Path(f"/proc/{cluster.gateways[0]['pid']}/status").read_text()
        print(f"peak: {int(status.split('VmHWM:')[1].split()[0]) >> 10} MiB")


def unrelated(args):
    chance = random.Random(1)
    catalogue, sets = [b"item:%d" % number for number in range(20_000)], make_sets(200, 20)
    popularity = list(itertools.accumulate(1 / rank for rank in range(1, len(catalogue) + 1)))
    cases = {
        "100 GETs, uniform": lambda: ("get", [chance.sample(catalogue, 100)]),
        "100 GETs, Zipf": lambda: ("get", [chance.choices(catalogue, cum_weights=popularity, k=100)]),
        "8 GETs, uniform": lambda: ("get", [chance.sample(catalogue, 8)]),
        "8 GETs, Zipf": lambda: ("get", [chance.choices(catalogue, cum_weights=popularity, k=8)]),
        "1 MGET of a set": lambda: ("mget", chance.sample(sets, 1)),
        "2 MGETs of sets": lambda: ("mget", chance.sample(sets, 2)),
        "8 MGETs of sets": lambda: ("mget", chance.sample(sets, 8)),
    }
    for name in args.cases or cases:
        with Huddle(args.program, args.servers, "--move-budget", 10**6) as cluster:
            fill(cluster.addresses, catalogue + [*itertools.chain(*sets)], 100)
            link, buffer, started = connect(cluster.addresses), bytearray(1 << 20), time.monotonic()
            for sent in range(int(args.rate * args.seconds)):
                time.sleep(max(0, started + sent / args.rate - time.monotonic()))
                ask(link, *exchange(*cases[name](), 100), buffer)
            time.sleep(2)
            moves, fanout = cluster.status()["moves"], 0
            for keys in sets:
                ask(link, *exchange("mget", [keys], 100), buffer)
                link.sendall(command(b"HUDDLE.LAST"))
                fanout += int(link.recv(100)[1:]) / len(sets)
            print(f"{name}: {moves} moves in {sent + 1} pipelines; a set is then on {fanout:.2f} servers", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("measure", choices=["rate", "parts", "flood", "unrelated"])
    parser.add_argument("--program", default=PROGRAM)
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--threads", type=int, default=2, help="rate, flood: the gateway's threads")
    parser.add_argument("--clients", type=int, default=16, help="rate, flood: connections")
    parser.add_argument("--value-bytes", type=int, nargs="+", default=[100, 2048], help="rate")
    parser.add_argument("--ways", nargs="+", choices=["mget", "get"], default=["mget", "get"], help="rate")
    parser.add_argument("--rate", type=float, default=1000, help="unrelated: pipelines a second")
    parser.add_argument("--cases", nargs="+", help="unrelated: only these")
    args = parser.parse_args()
    prepare()
    {"rate": rate, "parts": parts, "flood": flood, "unrelated": unrelated}[args.measure](args)


if __name__ == "__main__":
    main()
