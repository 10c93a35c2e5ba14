#!/usr/bin/env python3
"""Deleting a cluster's last user stops a cell that can't hear the coordinator, though the gateway reaches it.

Cell 1's servers lose their links to cell 0's, which host the coordinator. Its keys are still served (P30). Then the
only user is deleted. --control: another user remains.
"""

import time

from backup_cluster import Cluster
from case_rig import CONTROL, Refused, run
from harness.namespaces import nft


def check():
    cluster = Cluster(6)
    client = cluster.client()
    key = next(it for it in range(99) if client("HUDDLE.LOCATE", it) == [1])
    for user in ["old", "other"] if CONTROL else ["old"]:
        client("ACL", "SETUSER", user, "on", ">word")
    time.sleep(5)
    links = [(a, b) for a in range(6) for b in range(6) if a // 3 != b // 3]
    rules = "".join(f"meta skgid {cluster.base + a} tcp dport {cluster.data_port(b) + 1} drop; " for a, b in links)
    nft(f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}")
    time.sleep(2)
    client("SET", key, "v")
    (deleted,) = client.pipeline([("ACL", "DELUSER", "old")])
    replies, end = [], time.monotonic() + 15
    while time.monotonic() < end:
        replies += client.pipeline([("SET", key, "v")]) + client.pipeline([("GET", key)])
        time.sleep(0.2)
    failed = [it for it in replies if isinstance(it, Refused)]
    return (
        failed,
        f"DELUSER gave {deleted!r}; {len(failed)} of {len(replies)} commands failed; the last: {replies[-2:]}",
    )


run(check)
