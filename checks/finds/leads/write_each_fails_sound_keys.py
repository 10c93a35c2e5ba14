#!/usr/bin/env python3
"""The library's `write_each` fails 100 keys of a sound cell, because one more key has moved to a cell that is down.

In the control that key is at home in the dead cell.
"""

import time

import rig
from case_rig import CONTROL, ended, main, spawn


def case(cluster):
    program, client = "target/debug/examples/write_each", cluster.found(9)
    *sound, moved = client.keys_of(0, 101, 3)
    lost = client.keys_of(1, 1, 3)[0] if CONTROL else moved
    client.fill([*sound, lost], "old")
    client("HUDDLE.MOVE", 1, lost)
    assert client("HUDDLE.LOCATE", lost) == [1]
    time.sleep(1)
    cluster.stop(*rig.roles(client, 1)[:2])
    time.sleep(3)
    code, applied = ended(spawn(program, cluster.seeds([0]), *sound, lost))
    assert code == 0, applied
    new = client("MGET", *sound).count(b"new")
    return new < len(
        sound
    ), f"write_each applied {applied} changes, and {new} of the {len(sound)} keys of the sound cell are new"


main(case)
