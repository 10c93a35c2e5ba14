"""Extra recording clients, which run beside a scenario's faults."""

import contextlib
import json
import random
import threading
import time

from record import Client


@contextlib.contextmanager
def in_background(task, subjects):
    """Runs `task(subject, stopping)` on a thread for each subject. After the block, sets that event and waits."""
    stopping = threading.Event()
    threads = [threading.Thread(target=task, args=(subject, stopping), daemon=True) for subject in subjects]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stopping.set()
        for thread in threads:
            thread.join()


@contextlib.contextmanager
def beside(run, *steps, client_type=Client):
    """Repeats each `step(client, gateway, rng)` on a thread of its own."""
    finished = []

    def repeat(number, stopping):
        name = f"{steps[number].__name__}{number}".replace("_", "")
        client, rng = client_type(run.record, name), random.Random(f"{run.options.seed} {name}")
        while not stopping.is_set():
            steps[number](client, lambda: rng.choice(run.cluster.gateways).address, rng)
        finished.append(name)

    try:
        with in_background(repeat, range(len(steps))):
            yield
    finally:
        run.expect("the clients ran to the end", len(finished) == len(steps), "see their output")


def gauges(run):
    """For each server, a step that records what the server itself says that it holds."""

    def of(server):
        def gauge(client, _gateway, _rng):
            start, held = time.monotonic(), server.metric("huddle_server_held_bytes")
            if held is not None:
                line = {"start": start, "end": time.monotonic(), "command": ["HELD", server.name.split("-")[1]]}
                print(json.dumps(line | {"reply": int(held)}), file=client.log)
            time.sleep(0.02 if held is None else 0.2)  # quick to catch it as it starts

        return gauge

    return [of(server) for server in run.cluster.servers]


def write_all(run, client, keys, size):
    """Writes each key until that is acknowledged."""
    for key in keys:
        for _ in range(60):
            if "reply" in client.call(run.cluster.gateways[2].address, "SET", key, client.fresh(size)):
                break
            time.sleep(0.2)
