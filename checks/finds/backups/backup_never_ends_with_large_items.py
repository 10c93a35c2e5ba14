#!/usr/bin/env python3
"""A backup of large items gets nowhere over a link of ordinary speed, and fails. No fault, and default options.

One cell has 24 strings of 16 MB. The link between the backup's gateway and the servers carries 200 Mbit a second,
so all of them need 16 s. The backup keeps that link full, and gives up after a minute, blaming a healthy cell.
With --control the same bytes are in strings of 100 KB, on the same link. It needs `tc` with htb.
"""

import re
import subprocess
import time

from backup_cluster import Cluster
from case_rig import CONTROL, FOLDER, run, until
from harness.backups import read_backup

ITEM_BYTES = 100_000 if CONTROL else 16_000_000
ITEMS = 384_000_000 // ITEM_BYTES


def shell(line):
    return subprocess.run(line, shell=True, check=True, capture_output=True, text=True).stdout


def check():
    cluster = Cluster(3)
    client = cluster.client()
    for n in range(ITEMS):
        until("an item is written", lambda n=n: client("SET", f"key{n}", bytes([n % 256]) * ITEM_BYTES))
    shell("tc qdisc add dev lo root handle 1: htb")
    shell("tc class add dev lo parent 1: classid 1:10 htb rate 200mbit burst 256k cburst 256k quantum 65536")
    rules = (
        f"meta skgid {cluster.port(1)} tcp dport {cluster.base}-{cluster.base + 5} ct mark set 1; "
        'ct mark 1 meta priority set "1:10";'
    )
    shell(f"nft 'table ip narrow {{ chain out {{ type filter hook output priority 0; {rules} }}; }}'")
    cluster.start_gateway(1)
    cluster.wait_healthy()
    began = time.monotonic()
    assert len(cluster.client(1)("GET", "key0")) == ITEM_BYTES
    print(f"a GET of one item over that link takes {time.monotonic() - began:.2f} s")
    backup = cluster.begin("backup", f"--to={FOLDER}/b", f"--gateway=127.0.0.1:{cluster.port(1)}")
    try:
        code = backup.wait(140)
    except subprocess.TimeoutExpired:
        return "the backup of 384 MB hadn't ended after 140 s"
    sent = int(re.search(r"Sent (\d+)", shell("tc -s class show dev lo"))[1]) // 10**6
    seen = (
        f"the link carried {sent} MB for 384 MB of items, "
        f"and the backup exited with {code}: {backup.output().splitlines()[-1]}"
    )
    print(seen)
    if code != 0:
        return seen
    assert sent > 100, "the link wasn't narrowed"
    assert len(list(read_backup(f"{FOLDER}/b"))) == ITEMS


run(check)
