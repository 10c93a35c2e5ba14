#!/usr/bin/env python3
"""A primary of a Redis Cluster dies, and `redis-cli --cluster fix` or its like gives its slots to the others.

`import --follow` then deletes the only copy of that third of the keys, and exits with 0.
`--new-node` gives the slots to a new, empty primary, with the same result. With `--control` the dead one restarts
empty, under its own name: the import stops, and Huddle keeps its keys.
"""

import signal
import sys
import time

import case_rig
import rig

SLOTS = range(0, 5461), range(5461, 10922), range(10922, 16384)


def node(cluster, port):
    return case_rig.redis(cluster, port, "--cluster-enabled", "yes", "--cluster-node-timeout", 2000)


def await_agreement(nodes):
    marks = b"cluster_state:ok", b"cluster_known_nodes:%d" % len(nodes)
    case_rig.until("Redis serves", lambda: all(mark in it("CLUSTER", "INFO") for it in nodes for mark in marks))


def case(cluster):
    client, nodes = cluster.found(3), [node(cluster, 7000 + i) for i in range(3)]
    for it, slots in zip(nodes, SLOTS, strict=True):
        assert it.pipeline([("CLUSTER", "ADDSLOTS", *slots), ("CLUSTER", "MEET", "127.0.0.1", 7000)]) == ["OK"] * 2
    await_agreement(nodes)
    keys = [f"order:{i}" for i in range(3000)]
    assert sum(it.pipeline([("SET", key, "v") for key in keys]).count("OK") for it in nodes) == len(keys)
    follow = case_rig.start_tool(client, "import", "--from", "redis://127.0.0.1:7000", "--follow", "--json")
    case_rig.until("all is copied", lambda: case_rig.existing(client, keys) == len(keys))
    time.sleep(1)

    dead = nodes.pop()
    name = dead("CLUSTER", "MYID")
    dead.process.kill()
    time.sleep(5)
    if case_rig.CONTROL:
        nodes.append(node(cluster, 7002))
    else:
        assert all(it("CLUSTER", "FORGET", name) == "OK" for it in nodes)
        if "--new-node" in sys.argv:
            nodes.append(node(cluster, 7003))
            nodes[-1]("CLUSTER", "MEET", "127.0.0.1", 7000)
        assert nodes[-1]("CLUSTER", "ADDSLOTS", *SLOTS[2]) == "OK"
    await_agreement(nodes)
    rig.within(10, lambda: follow.poll() is not None)
    follow.send_signal(signal.SIGINT)
    code, output = case_rig.ended(follow)
    lost = len(keys) - case_rig.existing(client, keys)
    return lost, f"Huddle has lost {lost} of {len(keys)} keys, and the import exits with {code}: {output[-300:]}"


case_rig.main(case)
