#!/usr/bin/env python3
"""One seed's address now belongs to a cluster of another name. `huddle recover` then plans for whichever cluster
answers first, even if `--strangers` names that address. The plan names no cluster, and says that nothing is lost.
Applying it recovers the other cluster and exits with 0, while the operator's own cell stays down.

`--control` leaves that address out of `--seeds`.
"""

import json

import case_rig
from rig import Error, within

KEYS = [f"k{i}" for i in range(100)]


def start_another_cluster(cluster):
    """Its server 0 has the addresses of the lost server 0."""
    places = [0, 11, 12]
    hosts = ",".join(f"{n}={cluster.seeds([place])}" for n, place in enumerate(places))
    for n, place in enumerate(places):
        name, options = f"other-{n}", ("--cluster=test", "--founders=3", "--coordinators", hosts)
        addresses = cluster.address(place), cluster.seeds([place])
        cluster.launch(name, cluster.new_server(name, n, cluster.data(name), *addresses, *options))
    cluster.tool("init", "--seeds", cluster.seeds(places), "--listen-for=0").check_returncode()


def case(cluster):
    client = cluster.found(6, "--cluster=shop")
    client.fill(KEYS, "v")
    cluster.stop(0, 1)
    start_another_cluster(cluster)
    cluster.start(6, 7)
    seeds = cluster.seeds([1, 2, 6, 7] if case_rig.CONTROL else [0, 1, 2, 6, 7])
    words = "recover", "--json", "--seeds", seeds, "--strangers", cluster.seeds([0])

    def run(*more):
        done = cluster.tool(*words, *more)
        return done.returncode, json.loads(done.stdout)

    assert within(30, lambda: 7 in run()[1].get("answering", [])), "no plan for the own cluster"
    foreign = [plan for _, plan in (run() for _ in range(60)) if plan.get("answering") == [0, 1, 2]]
    if not foreign:
        return None
    is_applied = within(60, lambda: run("--apply", foreign[0]["hash"])[0] == 0)
    is_down = isinstance(client("MGET", *KEYS), Error)
    return (
        f"{len(foreign)} of 60 plans were for the other cluster, and called every cell whole. "
        f"--apply exited with 0: {is_applied}. The own cluster is still down: {is_down}"
    )


case_rig.main(case)
