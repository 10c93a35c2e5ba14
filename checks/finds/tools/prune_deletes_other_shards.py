"""The guide's steps for twemproxy, when they are taken a second time, lose a whole shard with exit codes of 0.

It says to run one import for each Redis, and to follow again with --replace --prune. The control leaves --prune out.
"""

from case_rig import CONTROL, run
from data_tools import finish, follow, huddle, redis


def check():
    cluster, ports = huddle(), [7000, 7001]
    for port in ports:
        redis(port).many(("SET", f"{port}:{n}", n) for n in range(1000))
    assert [finish(it)[0] for it in [follow(port) for port in ports]] == [0, 0] and cluster("DBSIZE") == 2000
    again = [follow(port, "--replace", *([] if CONTROL else ["--prune"])) for port in ports]
    ends = [finish(it) for it in again]
    print(*ends, sep="\n")
    if cluster("DBSIZE") != 2000 and [code for code, _ in ends] == [0, 0]:
        return f"both imports exited with 0, and Huddle has {cluster('DBSIZE')} of 2000 keys"


run(check)
