#!/usr/bin/env python3
"""HUDDLE.MOVE moves a key that is outside the user's patterns, and its count tells whether the key exists.

The control asks HUDDLE.LOCATE instead.
"""

from case_rig import CONTROL, main, ok
from rig import Client


def case(cluster):
    operator = cluster.found(6)
    key, absent = operator.keys_of(0, 2, 2)
    ok(operator, "SET", key, "private")
    ok(operator, "ACL", "SETUSER", "shop", "on", ">word", "~cart:*", "+@read", "+huddle.move", "+huddle.bundle")
    shop = Client(operator.port)
    assert shop("AUTH", "shop", "word") == "OK"
    commands = (
        [("HUDDLE.LOCATE", key)]
        if CONTROL
        else [("HUDDLE.MOVE", 1, key), ("HUDDLE.MOVE", 1, absent), ("HUDDLE.BUNDLE", 0, key)]
    )
    replies = [str(shop(*it))[:6] for it in commands]
    return (
        set(replies) != {"NOPERM"},
        f"a user with only ~cart:* sent {commands} and got {replies}; "
        f"the key is in cell {operator('HUDDLE.LOCATE', key)[0]}",
    )


main(case)
