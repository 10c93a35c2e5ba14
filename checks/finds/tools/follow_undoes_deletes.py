"""`import --follow` brings back keys that clients deleted in Huddle, if they have an expiry.

The control gives the keys no expiry. The import then fails and leaves them deleted, as the guide says.
With --change, Redis changes the keys. Without it, Redis only drops the import's connection.
"""

import sys

from case_rig import CONTROL, run
from data_tools import caught_up, finish, follow, huddle, redis


def check():
    cluster, source = huddle(), redis()
    keys = [f"session:{n}" for n in range(1000)]
    source.many(("SET", key, "logged in", *([] if CONTROL else ["EX", 86400])) for key in keys)
    follower = follow()
    assert cluster("DEL", *keys[:50]) == 50
    if "--change" in sys.argv:
        source.many(("APPEND", key, "!") for key in keys[:50])
    else:
        source("CLIENT", "KILL", "TYPE", "pubsub")
        caught_up(follower, passes=2)
    code, output = finish(follower)
    print(f"exit code {code}: {output[:400]}")
    if back := cluster("EXISTS", *keys[:50]):
        return f"{back} of 50 keys whose DEL Huddle had confirmed are back, and the import exited with {code}"


run(check)
