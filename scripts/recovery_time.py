#!/usr/bin/env python3
"""Times `huddle recover` on one machine, after one cell is lost and another is left with one disk.

The first cell is the lost one, so the coordinator goes with it. The script prints one JSON object, whose
times are in seconds. It fails if any key is wrong afterwards. Set TMPDIR to say where the data goes.
"""

import argparse
import json
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any

import lab

LOST, SALVAGED = 0, 1
BATCH = 2000
PATIENCE_SECONDS = 1800


def batches(keys: list[str]) -> Iterator[list[str]]:
    return (keys[start : start + BATCH] for start in range(0, len(keys), BATCH))


def retry(cluster: lab.Huddle, *words: str) -> Any:
    """Repeats a command until it gets no error."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return cluster.call(*words)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def stock(cluster: lab.Huddle, count: int) -> dict[int, list[str]]:
    """Writes keys whose values are their names, and returns each cell's."""
    owned: dict[int, list[str]] = {}
    for batch in batches([f"item:{number}" for number in range(count)]):
        for key, cell in zip(batch, retry(cluster, "HUDDLE.LOCATE", *batch), strict=True):
            owned.setdefault(int(cell), []).append(key)
    # A write of every cell's keys at once would be a commit across all of them.
    for keys in owned.values():
        for batch in batches(keys):
            retry(cluster, "MSET", *(word for key in batch for word in (key, key)))
    return owned


def strike(cluster: lab.Huddle) -> None:
    """Kills the lost cell and both followers of the salvaged one, of which one returns empty."""
    servers = cluster.status()["servers"]
    followers = [it["id"] for it in servers if it["cell"] == SALVAGED and not it["leads"]]
    for server in followers + [it["id"] for it in servers if it["cell"] == LOST]:
        cluster.signal(server, signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(cluster.servers[followers[0]]["dir"])
    cluster.restart(followers[0])


def recover(cluster: lab.Huddle, *words: str) -> dict[str, Any]:
    seed = cluster.servers[max(cluster.servers)]["peer_address"]
    command = [cluster.program, "recover", "--json", "--seeds", seed, *words]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as tool:
        assert tool.stdout
        report: dict[str, Any] = json.loads(tool.stdout.readline())
        # It would now wait for the cells, whose stages are timed here.
        tool.kill()
    return report


def seconds_until(condition: Callable[[], object], what: str, since: float) -> float:
    lab.wait_until(condition, what, PATIENCE_SECONDS)
    lab.note(what)
    return round(time.monotonic() - since, 2)


def check(cluster: lab.Huddle, owned: dict[int, list[str]]) -> None:
    """The salvaged disk was its cell's leader's, long after the last write, so it lacks nothing."""
    for cell, keys in owned.items():
        for batch in batches(keys):
            if cell == LOST:
                assert retry(cluster, "EXISTS", *batch) == "0", "a lost key exists"
            else:
                assert retry(cluster, "EXISTS", *batch) == str(len(batch)), f"cell {cell} lacks a key"
                assert retry(cluster, "MGET", *batch) == batch, f"cell {cell} has a wrong value"


def measure(cluster: lab.Huddle, items: int) -> dict[str, float]:
    owned = stock(cluster, items)
    lab.note("the items are written")
    time.sleep(2)
    strike(cluster)
    answering = len(cluster.servers) - 4
    lab.wait_until(lambda: len(recover(cluster).get("answering", [])) == answering, "a plan")

    began = time.monotonic()
    plan = recover(cluster)
    times = {"plan": round(time.monotonic() - began, 2)}
    damaged = {it["cell"]: it["verdict"] for it in plan["cells"] if it["verdict"] != "whole"}
    assert damaged == {LOST: "lost", SALVAGED: "salvaged"}, damaged

    began = time.monotonic()
    done = recover(cluster, "--apply", plan["hash"], "--others-are-off")
    assert done["applied"], done.get("error")
    times["apply"] = round(time.monotonic() - began, 2)
    whole = [keys[0] for cell, keys in owned.items() if cell not in damaged]
    times["whole_cells_serve"] = seconds_until(lambda: retry(cluster, "MGET", *whole), "whole cells serve", began)
    times["mended"] = seconds_until(lambda: is_mended(cluster), "the mend has ended", began)
    check(cluster, owned)
    return times


def is_mended(cluster: lab.Huddle) -> bool:
    status = json.loads(retry(cluster, "HUDDLE.STATUS"))
    return bool(status["lost_cells"]) and status["recovery"] is None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--servers", type=int, default=399, help="a multiple of 3, and at least 9")
    parser.add_argument("--items", type=int, default=1_000_000)
    options = parser.parse_args()
    lab.prepare()
    # With hashing no item moves, so the script knows which keys are lost.
    with lab.Huddle(options.program, options.servers, "--placement", "hash") as cluster:
        times = measure(cluster, options.items)
    print(json.dumps({"servers": options.servers, "items": options.items, **times}))


if __name__ == "__main__":
    main()
