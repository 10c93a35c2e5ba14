#!/usr/bin/env python3
"""Beside servers that are short of CPU, an MGET or MSET of several cells never gets its turn.

Twelve servers each run for 10 ms in every 110. 2,000 clients each repeat one SET (or GET, with --reads), and wait for
its reply. Three more repeat an MSET (or MGET) of 20 keys. The control leaves the servers alone.
"""

import collections
import multiprocessing
import random
import selectors
import signal
import socket
import statistics
import sys
import threading
import time

from case_rig import AT_END, CONTROL, connect, main
from rig import Error

WRITES = "--reads" not in sys.argv
SERVERS, CLIENTS, SECONDS = 12, 2000, 12
KEYS = [f"wide{i}" for i in range(20)]


def starve(process):
    while True:
        process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0.07, 0.13))
        process.send_signal(signal.SIGCONT)
        time.sleep(0.01)


def repeat(port, words, seen):
    client, end = connect(port), time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        reply = client(*words)
        text = (
            " ".join(str(reply).split()[:: max(1, len(str(reply).split()) - 1)]) if isinstance(reply, Error) else "ok"
        )
        seen.append((text, time.monotonic() - began))


def crowd(port, counts):
    selector = selectors.DefaultSelector()

    def send(link):
        link.send((b"SET k%d 1\r\n" if WRITES else b"GET k%d\r\n") % random.getrandbits(17))

    for _ in range(CLIENTS):
        link = socket.create_connection(("127.0.0.1", port))
        selector.register(link, selectors.EVENT_READ)
        send(link)
    while True:
        for key, _ in selector.select():
            counts[key.fileobj.recv(4096).startswith(b"-")] += 1
            send(key.fileobj)


def case(cluster):
    cluster.found(SERVERS).fill(KEYS, "x")
    port = cluster.gateway(range(3), "--threads", 1).port
    counts = multiprocessing.RawArray("l", 2)
    load = multiprocessing.Process(target=crowd, args=(port, counts))
    load.start()
    AT_END.callback(load.kill)
    time.sleep(2)
    for server in range(0 if CONTROL else SERVERS):
        threading.Thread(target=starve, args=[cluster.processes[server]], daemon=True).start()
    time.sleep(3)
    seen, threads = {"narrow": [], "wide": []}, []
    for n in range(3):
        wide = ["MSET", *(word for key in KEYS for word in (f"{key}-{n}", 1))] if WRITES else ["MGET", *KEYS]
        narrow = ["SET", f"one{n}", 1] if WRITES else ["GET", KEYS[n]]
        for name, words in ("narrow", narrow), ("wide", wide):
            threads.append(threading.Thread(target=repeat, args=(port, words, seen[name])))
            threads[-1].start()
    for thread in threads:
        thread.join()
    report = {
        name: (
            dict(collections.Counter(it[0] for it in all_)),
            f"median {statistics.median(it[1] for it in all_):.2f} s",
        )
        for name, all_ in seen.items()
    }
    return any(
        it[0] != "ok" for it in seen["wide"]
    ), f"{report}, the crowd had {counts[0]} answers and {counts[1]} errors"


main(case)
