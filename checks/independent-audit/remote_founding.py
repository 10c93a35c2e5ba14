#!/usr/bin/env python3
"""Founds several clusters on other machines, one shortly after another, while somebody else cuts their power.

One cut thus meets each cluster at a different step. Each gets writes as soon as it is founded. After --seconds, with
every server running again, it must have the id that `init` printed, all its servers, and every acknowledged write.
"""

import argparse
import json
import subprocess
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from check import Audit, report
from cluster import wait_for
from load import READ_BACK_BATCH, insist, keys_used
from record import Client, lines_of


def init(options, seeds):
    """The cluster's id, or None."""
    command = [options.program, "init", "--json", "--seeds", seeds, "--listen-for", "1", "--timeout", "20"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return json.loads(result.stdout)["cluster_id"] if result.returncode == 0 else None


def found(options, number, seeds, outcomes):
    folder, address = options.folder / str(number), f"127.0.0.1:{options.port + number}"
    folder.mkdir(parents=True)
    client, end, first = Client(folder, "founder"), time.monotonic() + options.seconds, None
    with open(folder / "gateway.log", "w") as log:
        command = [options.program, "gateway", "--cluster-id=any", "--seeds", seeds, "--listen", address, "--threads", "1"]
        gateway = subprocess.Popen(command, stderr=log)
    try:
        time.sleep(number * options.gap)
        began = time.time()
        while not first and time.monotonic() < end:
            first = init(options, seeds)
        print(f"cluster {number}: init ran from {began:.2f} to {time.time():.2f}", flush=True)
        while time.monotonic() < end:
            client.call(address, "SET", f"once:{client.serial}", client.fresh(40))
            time.sleep(0.01)
        last, keys = init(options, seeds), keys_used(folder)

        def is_whole():
            servers = client.call(address, "HUDDLE.STATUS").get("reply", {}).get("servers", [])
            return sum(server["ready"] and server["cell"] is not None for server in servers) == options.servers

        verdicts = {
            "a founded cluster keeps its id": [] if first and first == last else [f"{number}: {first}, then {last}"],
            "every process comes back by itself (6)": [] if wait_for(is_whole, 30) else [f"cluster {number}"],
        }
        for at in range(0, len(keys), READ_BACK_BATCH):
            if "reply" not in insist(client, address, "MGET", *keys[at : at + READ_BACK_BATCH], final=True):
                break
        client.call(address, "HUDDLE.STATUS", final=True)
        outcomes[folder] = verdicts
    finally:
        gateway.kill()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the huddle program")
    parser.add_argument("folder", type=Path, help="for the records")
    parser.add_argument("seeds", nargs="+", help="for each cluster, HOST:PEER_PORT,...")
    parser.add_argument("--servers", type=int, default=9, help="in each cluster: a multiple of three")
    parser.add_argument("--gap", type=float, default=0.5, help="seconds between one cluster's init and the next's")
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--port", type=int, default=6500, help="the first gateway's")
    options, outcomes = parser.parse_args(), {}
    threads = [threading.Thread(target=found, args=(options, *pair, outcomes)) for pair in enumerate(options.seeds)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    verdicts, counts = defaultdict(list), Counter(clusters=len(outcomes))
    verdicts["the clients ran to the end"] = ["see their output"] * (len(threads) - len(outcomes))
    for folder, own in outcomes.items():
        audit = Audit(lines_of(folder))
        own |= {"each key is linearizable (1, 2, 6)": audit.latest_values(), "all is read back": audit.read_back()}
        own["each cluster took writes"] = [] if audit.counts["writes answered"] else [str(folder)]
        counts.update(audit.counts)
        for promise, breaches in own.items():
            verdicts[promise] += breaches
    raise SystemExit(0 if report(verdicts, counts) else 1)


if __name__ == "__main__":
    main()
