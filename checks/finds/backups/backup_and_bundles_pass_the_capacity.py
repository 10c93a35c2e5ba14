#!/usr/bin/env python3
"""A backup's old values and a server's bundles each take the same free capacity, so the server holds more than that.

The old values are shown to be held by reading the backup afterwards. `--control` orders no bundle.
"""

import os
import time

import case_rig

CAPACITY, VALUE_BYTES = 2_000_000, 2000


def case(cluster):
    client, backup = cluster.found(24, "--capacity", CAPACITY, "--threads", 1), f"{cluster.folder}/shop.backup"
    keys = [client.keys_of(cell, 450, 8) for cell in range(8)]
    for own in keys:
        for key in own:
            client.send_all([("SET", key, os.urandom(VALUE_BYTES))])
        assert {client.read() for _ in own} == {"OK"}
    server = client.status()["cells"][0]["servers"][1]
    for others in [] if case_rig.CONTROL else keys[1:]:
        client("HUDDLE.BUNDLE", server, *others[:70])
    holder = case_rig.start_tool(client, "backup", "--run", "echo $HUDDLE_SNAPSHOT; sleep 60")
    instant = holder.stdout.readline().strip()
    for key in keys[0]:
        case_rig.ok(client, "SET", key, "n" * VALUE_BYTES)
    time.sleep(1)
    shown = client.status()["servers"][server]
    code, output = case_rig.tool(client, "backup", "--snapshot", instant, "--to", backup)
    assert code == 0 or "LAPSED" in output, output
    # Only the old values are random, so a file of this size has them all.
    assert code or os.path.getsize(backup) > sum(map(len, keys)) * VALUE_BYTES
    parts = shown["bytes"], shown["bundles"]["bytes"], 0 if code else len(keys[0]) * VALUE_BYTES
    return sum(parts) > CAPACITY, f"items, bundles and old values took {parts}: {sum(parts)} of {CAPACITY} bytes"


case_rig.main(case)
