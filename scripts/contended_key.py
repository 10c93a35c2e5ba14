#!/usr/bin/env python3
"""Scripts a second on one key that 32 clients on four gateways share, alone and beside plain writes to it.

Usage: scripts/contended_key.py [--program PROGRAM] [--seconds 10]

Each script reads the counter and writes the next number. The counter must end at the number of replies.
"""

import argparse
import multiprocessing
import time

import lab

INCREMENT = "local sum = (redis.call('GET', KEYS[1]) or 0) + 1 redis.call('SET', KEYS[1], sum) return sum"
SCRIPT_CLIENTS = 32


def add_until(address, command, end):
    """The seconds that each increment took, and the number of errors."""
    connection, times, errors = lab.Connection(address), [], 0
    while (started := time.time()) < end:
        try:
            connection.call(*command)
            times.append(time.time() - started)
        except ConnectionError:
            errors += 1
    return times, errors


def measure(addresses, plain_clients, seconds):
    key, end = f"{len(addresses)}:{plain_clients}", time.time() + seconds
    commands = [["EVAL", INCREMENT, 1, key]] * SCRIPT_CLIENTS + [["INCR", key]] * plain_clients
    with multiprocessing.Pool(len(commands)) as pool:
        work = [(addresses[number % len(addresses)], command, end) for number, command in enumerate(commands)]
        results = pool.starmap(add_until, work, chunksize=1)
    counts = [len(times) for times, _ in results]
    assert int(lab.call(addresses[0], "GET", key)) == sum(counts), "an increment was lost or doubled"
    times = sorted(each for times, _ in results[:SCRIPT_CLIENTS] for each in times) or [float("nan")]
    scripts = counts[:SCRIPT_CLIENTS]
    print(f"{len(addresses)} gateways, {plain_clients} plain writers: {sum(scripts) / seconds:.0f} scripts/s,",
          f"p99 {times[len(times) * 99 // 100] * 1000:.0f} ms, worst {times[-1] * 1000:.0f} ms,",
          f"{sum(errors for _, errors in results)} errors, {min(scripts)} to {max(scripts)} for each client,",
          f"{sum(counts[SCRIPT_CLIENTS:]) / seconds:.0f} INCR/s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--seconds", type=int, default=10)
    args = parser.parse_args()
    with lab.Huddle(args.program, 9, "--gateways", 4) as cluster:
        addresses = [gateway["address"] for gateway in cluster.gateways]
        for gateways, plain_clients in (1, 0), (4, 0), (4, 1), (4, 8):
            measure(addresses[:gateways], plain_clients, args.seconds)


if __name__ == "__main__":
    main()
