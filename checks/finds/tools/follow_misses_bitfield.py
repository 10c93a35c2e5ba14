"""`import --follow` misses the key that a failed BITFIELD creates or lengthens, since Redis doesn't announce it.

The control's increment doesn't overflow.
"""

from case_rig import CONTROL, run
from data_tools import finish, follow, huddle, redis


def check():
    cluster, source = huddle(), redis()
    follower = follow()
    source("BITFIELD", "quota", "OVERFLOW", "FAIL", "INCRBY", "u8", 0, 1 if CONTROL else -1)
    code, _ = finish(follower)
    if code == 0 and cluster("GET", "quota") != source("GET", "quota"):
        return f"the import exited with 0, but Redis has {source('GET', 'quota')}, and Huddle {cluster('GET', 'quota')}"


run(check)
