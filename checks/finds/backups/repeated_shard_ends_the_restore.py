#!/usr/bin/env python3
"""A shard that is repeated as its error advises ends the whole restore, and another backup's shard is then taken.

`--control` gives `--only-missing` from the start, so that nothing is repeated.
"""

import os

import case_rig
import rig


def case(cluster):
    client = cluster.found(3)
    keys = [f"k{i}" for i in range(1000)]
    for day in "monday", "tuesday":
        client.fill(keys, day)
        os.mkdir(folder := f"{cluster.folder}/{day}")
        shard = f"{rig.HUDDLE} backup --gateway {client.address} --snapshot $HUDDLE_SNAPSHOT --shard %/2 --to {folder}"
        assert case_rig.tool(client, "backup", "--run", f"seq 2 | xargs -I % {shard}")[0] == 0
    case_rig.ok(client, "FLUSHALL")
    client.fill(keys[:20], "a client's")

    def restore(day, shard, *words):
        code, said = case_rig.tool(client, "restore", "--from", f"{cluster.folder}/{day}", "--shard", shard, *words)
        print(day, shard, *words, "->", code, said)
        return code, said

    if not case_rig.CONTROL:
        code, said = restore("monday", "1/2")
        assert code and "--only-missing" in said
    code, said = restore("monday", "1/2", "--only-missing")
    assert code == 0
    names_the_rest, mixes = "2/2" in said, restore("tuesday", "2/2", "--only-missing")[0] == 0
    values = client("MGET", *keys)
    return mixes or not names_the_rest, (
        f"the report named the shard that was left: {names_the_rest}; of one MSET's keys, "
        f"{values.count(b'monday')} are Monday's and {values.count(b'tuesday')} Tuesday's"
    )


case_rig.main(case)
