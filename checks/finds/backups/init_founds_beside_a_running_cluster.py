#!/usr/bin/env python3
"""`init` founds a second cluster while the first is up and in reach, and an emptied member then joins the wrong one.

A cluster of three grows by a cell. Its first cell is drained, and those servers are stopped and retired, as the guide
says. Later they are started again, with their usual commands, on empty folders. Nobody calls them, and their logs ask
for `huddle init`. P11 says that this is safe to repeat. Then the members' disks are changed one at a time, each once
`/ready` has passed on the last. P9 says that they catch up.
--control: the three servers aren't retired.
"""

import shutil
import signal

from backup_cluster import Cluster
from case_rig import CONTROL, run, until


def check():
    cluster = Cluster(3, spares=3)
    cluster.client()("SET", "tea", "green")
    until("a cell is added", lambda: cluster.tool("admin", "add-cell")[0] == 0)
    until("the drain begins", lambda: cluster.tool("admin", "drain", 0)[0] == 0)
    until("it ends", lambda: [it["id"] for it in cluster.status()["cells"]] == [1])
    cluster.kill(*cluster.servers[:3], how=signal.SIGTERM)
    for n in range(3):
        until("it is retired", lambda n=n: CONTROL or cluster.tool("admin", "retire", n)[0] == 0)
        shutil.rmtree(cluster.folder(n))
    for n in range(3):
        cluster.start(n)
    code, said = cluster.run("init", "--seeds=" + ",".join(map(cluster.peer, range(3))), seconds=40)
    wrong = []
    if code == 0 and cluster.id not in said:
        wrong.append(f"beside the healthy cluster {cluster.id}, init said: {said.splitlines()[-1]}")
    cluster.wait_healthy()
    for n in (3, 4, 5):
        cluster.kill(cluster.servers[n], how=signal.SIGTERM)
        shutil.rmtree(cluster.folder(n))
        cluster.start(n)
        until("it is ready", lambda n=n: cluster.ready(cluster.servers[n]))
    try:
        until("the key is read", lambda: cluster.client()("GET", "tea") == b"green", 10)
    except TimeoutError:
        ids = [cluster.affiliation(n)["Member"] for n in (3, 4, 5)]
        wrong.append(
            "each emptied member said that it was ready, "
            f"and the key is lost. They are in {[f'{it:016x}' for it in ids]}"
        )
    return "\n".join(wrong)


run(check)
