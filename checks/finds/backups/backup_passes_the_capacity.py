#!/usr/bin/env python3
"""During a backup, a server holds nearly twice its capacity in values. Promise B7 forbids that.

One cell of 8 MB holds 7 MB of random values. While `backup --run` holds its instant, each is overwritten. The bug
shows if the cell then gives out both all the old values and all the new ones. A refused write, or a failed backup,
would keep this promise. --control: only a tenth of them are overwritten, which fits.
"""

import os

from backup_cluster import Cluster
from case_rig import CONTROL, FOLDER, run, until
from harness.backups import read_backup
from rig import HUDDLE

CAPACITY = 8_000_000


def check():
    cluster = Cluster(3, f"--capacity={CAPACITY}")
    client, gateway, path = cluster.client(), f"--gateway=127.0.0.1:{cluster.port()}", f"{FOLDER}/shop.backup"
    client.many((("SET", n, os.urandom(10_000)) for n in range(700)), step=5)
    script = f"touch {FOLDER}/held; until [ -e {FOLDER}/go ]; do sleep 0.1; done; {HUDDLE} backup {gateway} --to {path}"
    backup = cluster.begin("backup", gateway, "--run", script)
    try:
        until("the instant is held", lambda: os.path.exists(f"{FOLDER}/held"))
        client.many((("SET", n, os.urandom(10_000)) for n in range(70 if CONTROL else 700)), raises=False, step=5)
        shown = cluster.status()["cells"][0]["bytes"]
    finally:
        open(f"{FOLDER}/go", "w").close()
    old = {value for _, _, value in read_backup(path)} if backup.wait(60) == 0 else set()
    held = sum(map(len, old | set(client("MGET", *range(700)))))
    if held > CAPACITY:
        return (
            f"the servers held {held} bytes of values at once, with a capacity of {CAPACITY}. The status showed {shown}"
        )


run(check)
