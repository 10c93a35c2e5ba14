#!/usr/bin/env python3
"""After `huddle admin capacity` has raised the capacity, no new server starts with the shipped settings.

deploy/server.toml says that its capacity is "read only when the cluster is founded", and the chart that it "counts
only" then. All servers here get that file's settings. The capacity is doubled, and a fourth server is started, as for
growing or for replacing a machine. With --control the capacity isn't raised.
"""

from pathlib import Path

from backup_cluster import Cluster
from case_rig import CONTROL, FOLDER, run, until


def check():
    settings = [
        line
        for line in Path("deploy/server.toml").read_text().splitlines(keepends=True)
        if line.startswith(("capacity", "founding-capacity", "move-budget"))
    ]
    with open(f"{FOLDER}/server.toml", "w") as file:
        file.writelines(settings)
    cluster = Cluster(3, f"--config={FOLDER}/server.toml")
    if not CONTROL:
        assert cluster.tool("admin", "capacity", "60GB")[0] == 0
    new = cluster.start(3)
    until("it joins or exits", lambda: not new.is_running() or "is a spare" in cluster.tool("status")[1])
    if not new.is_running():
        return f"the new server exited with {new.child.returncode}: {new.log.read_text().splitlines()[-1]}"


run(check)
