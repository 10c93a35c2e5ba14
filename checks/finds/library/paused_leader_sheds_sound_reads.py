#!/usr/bin/env python3
"""One paused server makes a nearly idle gateway refuse reads of other cells as "(overloaded)", on shared connections.

Six connections each send 100 commands a second without waiting, as six Node processes do: four GETs of a key in a
sound cell for each INCR of a key in cell 1. That cell's leader is paused for 3 s, four times. The control pauses a
follower instead.
"""

import collections
import queue
import signal
import threading
import time

import rig
from case_rig import CONTROL, main


def case(cluster):
    client = cluster.found(9)
    pages, counters = client.keys_of(0, 6, 3), client.keys_of(1, 6, 3)
    client.fill(pages, "tea")
    replies, done = [], threading.Event()

    def send(shared, sent, page, counter):
        while not done.is_set():
            for command in [["GET", page]] * 4 + [["INCR", counter]]:
                shared.send_all([command])
                sent.put(command[0])
                time.sleep(0.01)
        sent.put(None)

    def receive(shared, sent):
        for name in iter(sent.get, None):
            reply = shared.read()
            replies.append(
                f"{name} {reply.split()[0]} {reply.split()[-1]}" if isinstance(reply, rig.Error) else f"{name} ok"
            )

    threads = []
    for keys in zip(pages, counters, strict=False):
        ends = rig.Client(client.port), queue.Queue()
        threads += [threading.Thread(target=send, args=ends + keys), threading.Thread(target=receive, args=ends)]
    for thread in threads:
        thread.start()
    for _ in range(4):
        time.sleep(3)
        client.wait_for_cells(3)
        victim = cluster.processes[rig.roles(client, 1)[1 if CONTROL else 0]]
        victim.send_signal(signal.SIGSTOP)
        time.sleep(3)
        victim.send_signal(signal.SIGCONT)
    done.set()
    for thread in threads:
        thread.join()
    counts = dict(collections.Counter(replies))
    return any(not it.endswith(" ok") for it in counts), str(counts)


main(case)
