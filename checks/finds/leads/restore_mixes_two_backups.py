#!/usr/bin/env python3
"""Shards of two backups are restored together, each with exit code 0, and leave half of each transaction.

A backup in two shards goes to one folder on each "machine", as in docs/backup.md. The next one, to the same folders,
can't reach machine 2, and fails. Each machine then restores its own shard. In the control the second backup succeeds.
"""

import os

import rig
from case_rig import CONTROL, main, ok, tool

PAIRS = [(f"debit:{n}", f"credit:{n}") for n in range(2000)]


def case(cluster):
    client = cluster.found(6)
    for machine in 1, 2:
        os.makedirs(f"{cluster.folder}/host{machine}/monday")

    def write_and_back_up(value, reach):
        assert set(client.pipeline([("MSET", a, value, b, value) for a, b in PAIRS])) == {"OK"}
        shard = f"{rig.HUDDLE} backup --gateway {client.address} --shard %/2 --to {cluster.folder}/host%/monday"
        return tool(client, "backup", "--run", f"seq 2 | xargs -P 2 -I % sh -c '{reach} && {shard}'")

    assert write_and_back_up("first", "true")[0] == 0
    code, output = write_and_back_up("second", "true" if CONTROL else "test % = 1")
    print(f"the second backup, exit code {code}: {output}")
    assert (code == 0) == CONTROL
    ok(client, "FLUSHALL")
    restores = [tool(client, "restore", f"--from={cluster.folder}/host{n}/monday", f"--shard={n}/2") for n in (1, 2)]
    print(*restores, sep="\n")
    codes = [code for code, _ in restores]
    torn = sum(a != b for a, b in client.pipeline([("MGET", *pair) for pair in PAIRS]))
    return codes == [
        0,
        0,
    ] and torn, f"the restores exited with {codes}, and {torn} of {len(PAIRS)} MSETs are half applied"


main(case)
