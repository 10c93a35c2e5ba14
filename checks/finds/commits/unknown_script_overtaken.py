"""A script that ended as UNKNOWN takes effect after its connection's later command on a key that it wrote without
declaring it. The control declares the key."""

import time

import rig
from case_rig import CONTROL, main
from delays import Delay, found_behind
from rig import Error


def case(cluster):
    delay = Delay(b"the-late-value")
    client = found_behind(cluster, delay, 3)
    assert client("SET", "k", "old") == "OK"
    keys = [1, "k"] if CONTROL else [0]
    first = client("EVAL", "return redis.call('SET', 'k', ARGV[1])", *keys, delay.marker)
    print("EVAL:", first)
    assert isinstance(first, Error) and first.startswith("UNKNOWN"), first
    # The gateway has tried each leader in turn. Now only its link to the present leader stays slow.
    time.sleep(8)
    leader, *followers = rig.roles(client, 0)
    delay.release(*followers)
    for _ in range(2):
        second = client("GET", "k")
        print("GET on the same connection:", second)
        if not isinstance(second, Error):
            break
    delay.release(leader)
    time.sleep(1.5)
    third = client("GET", "k")
    print("GET once the link has caught up:", third)
    if second == b"old" and third == delay.marker:
        return "the script took effect after its connection's later GET of the key that it wrote"


main(case)
