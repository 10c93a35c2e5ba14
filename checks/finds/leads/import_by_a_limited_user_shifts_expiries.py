#!/usr/bin/env python3
"""An import from Redis 7, by a user with a key pattern, changes the expiries. Run again, it fails.

The user may read `app:*`, which is all that Redis has. In the control it may read every key.
"""

from case_rig import CONTROL, main, ok, redis, set_all, tool


def case(cluster):
    client, source = cluster.found(3), redis(cluster)
    keys = [f"app:{n}" for n in range(20_000)]
    set_all(source, keys, "x", "EX", 3600)
    ok(
        source,
        "ACL",
        "SETUSER",
        "app",
        "on",
        ">secret",
        "~*" if CONTROL else "~app:*",
        *["+@read", "+select", "+multi", "+exec", "+info", "+pubsub|numsub"],
    )
    runs = [tool(client, "import", "--from=redis://app:secret@127.0.0.1:7000") for _ in range(2)]
    times = [it.pipeline([("PEXPIRETIME", key) for key in keys]) for it in (source, client)]
    shifts = [a - b for a, b in zip(*times, strict=False) if a != b]
    return runs[0][0] == 0 and (shifts or runs[1][0]), (
        f"the import exited with {runs[0][0]}; {len(shifts)} of {len(keys)} expiries differ, by up to "
        f"{max(shifts, default=0)} ms; run again, it exited with {runs[1][0]}: {runs[1][1][:90]}"
    )


main(case)
