#!/usr/bin/env python3
"""`export` exits with 0 though a primary of the Redis Cluster died during it, and took exported keys along.

One primary is to get only the keys of one tag. Its replica has lost its link, and the primary is killed once it has
those keys. The export is paused until the replica has taken over, which stands for an export that takes longer than a
failover. The control pauses it as long, and kills nothing.
"""

import signal
import time

from case_rig import CONTROL, ended, main, ok, redis, set_all, start_tool
from rig import within


def case(cluster):
    client = cluster.found(3)
    options = ["--cluster-enabled", "yes", "--repl-diskless-sync-delay", "0", "--cluster-node-timeout", "1000"]
    doomed, *_, replica = nodes = [redis(cluster, 7000 + n, *options) for n in range(4)]
    for n, node in enumerate(nodes):
        node("CLUSTER", "SET-CONFIG-EPOCH", n + 1)
        if node is not replica:
            ok(node, "CLUSTER", "ADDSLOTSRANGE", 16384 * n // 3, 16384 * (n + 1) // 3 - 1)
        node("CLUSTER", "MEET", "127.0.0.1", 7000)
    for word in b"cluster_known_nodes:4", b"cluster_state:ok":
        assert within(30, lambda word=word: all(word in it("CLUSTER", "INFO") for it in nodes))
    ok(replica, "CLUSTER", "REPLICATE", doomed("CLUSTER", "MYID"))
    assert within(
        30,
        lambda: b"master_link_status:up" in replica("INFO") and all(b"slave" in it("CLUSTER", "NODES") for it in nodes),
    )

    tags = {f"{{shop{n}}}": doomed("CLUSTER", "KEYSLOT", f"shop{n}") < 16384 // 3 for n in range(90)}
    set_all(client, list(tags), "x")
    first = next(tag for tag in map(bytes.decode, client("SCAN", 0, "COUNT", 1000)[1]) if tags[tag])
    client("DEL", *tags)
    keys = [f"{tag}:{n}" for tag in tags if tag == first or not tags[tag] for n in range(3000)]
    client.fill(keys, "x" * 100)

    if not CONTROL:
        ok(replica, "CONFIG", "SET", "masterauth", "wrong", "masteruser", "nobody")
        doomed("CLIENT", "KILL", "TYPE", "replica")
    export = start_tool(client, "export", "--to=redis://127.0.0.1:7001", "--connections=1")
    while doomed("DBSIZE") < 3000:
        assert export.poll() is None, ended(export)
    time.sleep(0.2)
    export.send_signal(signal.SIGSTOP)
    written = sum(it("DBSIZE") for it in nodes[:3])
    assert written < len(keys) * 0.9, written
    if not CONTROL:
        doomed.process.kill()
        assert within(30, lambda: b"role:master" in replica("INFO"))
    primaries = nodes[:3] if CONTROL else nodes[1:]
    time.sleep(3 if CONTROL else 1)
    assert within(30, lambda: all(b"cluster_state:ok" in it("CLUSTER", "INFO") for it in primaries))
    export.send_signal(signal.SIGCONT)
    code, output = ended(export)
    held = sum(it("DBSIZE") for it in primaries)
    return code == 0 and held < len(keys), (
        f"paused at {written} keys; exit code {code} ({output[:200]}); the Redis Cluster has {held} of {len(keys)} keys"
    )


main(case)
