#!/usr/bin/env python3
"""Times each family of commands on one key of several sizes, through a gateway and on a Redis that has no disk.

Usage: scripts/collections_beside_redis.py PROGRAM. Each figure is commands a second, from 32 connections.
"""

import subprocess
import sys

from lab import Connection, Huddle, Redis

SIZES = [10, 1000, 30_000, 1_000_000]
# A sorted set of more such members passes 16 MiB.
SORTED_MAX = 300_000
# Each R is a random number. Writes add at most ten members, so an item keeps its size.
COMMANDS = [
    "HGET hash 7",
    "HINCRBY hash R 1",
    "SISMEMBER set 7",
    "SINTER set few",
    "ZINCRBY sorted 7 R",
    "ZREVRANK sorted 7",
    "ZRANGE sorted 0 9 WITHSCORES",
    "LSET list 5 R",
    "LRANGE list 0 9",
    "RPOPLPUSH list list",
    "PFADD sketch R",
    "PFCOUNT sketch",
    "BITFIELD bits INCRBY u8 0 1",
]
SECONDS = 0.4


def fill(address: str, size: int) -> None:
    connection = Connection(address)
    connection.call("DEL", "hash", "set", "sorted", "list", "sketch", "bits")
    connection.call("SADD", "few", *range(10))
    connection.call("SETBIT", "bits", size, 1)
    for start in range(0, size, 10_000):
        numbers = range(start, min(size, start + 10_000))
        for words in ("SADD", "set"), ("RPUSH", "list"), ("PFADD", "sketch"):
            connection.call(*words, *numbers)
        connection.call("HSET", "hash", *(word for number in numbers for word in (number, 1)))
        if start < SORTED_MAX:
            connection.call("ZADD", "sorted", *(word for number in numbers for word in (number, number)))
    assert [int(connection.call(*words)) for words in [("HLEN", "hash"), ("SCARD", "set")]] == [size, size]


def rate(address: str, command: str, count: int) -> float:
    host, port = address.split(":")
    words = ["__rand_int__" if word == "R" else word for word in command.split()]
    options = ["-h", host, "-p", port, "-c", str(min(32, count // 4)), "-n", str(count), "-r", "10", "--csv"]
    output = subprocess.run(["redis-benchmark", *options, *words], capture_output=True, text=True, check=False).stdout
    # After an error it prints only its heading.
    lines = output.splitlines()[1:]
    return min(float(lines[-1].split(",")[1].strip('"')), count * 1000) if lines else 0


def settled_rate(address: str, command: str) -> float:
    count, found = 4, rate(address, command, 4)
    while count < found * SECONDS / 2:
        count = int(found * SECONDS)
        found = rate(address, command, count)
    return found


def main() -> None:
    rows = dict.fromkeys(COMMANDS, "")
    with Huddle(sys.argv[1], 6) as huddle, Redis(1) as redis:
        addresses = [huddle.addresses, redis.addresses]
        for size in SIZES:
            for address in addresses:
                fill(address, size)
            for command in COMMANDS:
                rows[command] += " " + "/".join(f"{settled_rate(address, command):.0f}" for address in addresses)
    print("Huddle/Redis with", *SIZES, "elements")
    for command, row in rows.items():
        print(command.split()[0] + row)


if __name__ == "__main__":
    main()
