#!/usr/bin/env python3
"""Redis loads an old file that has the same keys. `--follow` overwrites every newer value, and exits with 0.

Its connections break just before, so it hears of no flush, and the survey after a break looks only for missing keys.
`--control` breaks none: the import stops since four fifths differ, and Huddle keeps its values.
"""

import signal

import case_rig
from data_tools import caught_up, finish, follow, huddle, redis

KEYS = [f"account:{i}" for i in range(3000)]


def case():
    client, source = huddle(), redis(7000, "--enable-debug-command", "local")
    source.many([*(("SET", key, "old") for key in KEYS), ["SAVE"], *(("SET", key, "new") for key in KEYS)])
    follower = follow()
    follower.send_signal(signal.SIGSTOP)
    cuts = [] if case_rig.CONTROL else [("CLIENT", "KILL", "TYPE", kind) for kind in ("pubsub", "normal")]
    source.many([*cuts, ("DEBUG", "RELOAD", "NOSAVE")])
    follower.send_signal(signal.SIGCONT)
    caught_up(follower, 2)
    code, output = finish(follower)
    old = client("MGET", *KEYS).count(b"old")
    return old, f"{old} of {len(KEYS)} keys have gone back in Huddle, and it exits with {code}: {output[:300]}"


case_rig.run(case)
