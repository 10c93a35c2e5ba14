"""After a Sentinel's failover, `import --follow` and `verify` both pass on the old primary, which lacks later writes.

Sentinel promotes the replica at once, and demotes the old primary only some seconds later. The control has no failover.
"""

import time

from case_rig import CONTROL, FOLDER, REDIS, run, spawn_logged
from data_tools import Client, finish, follow, huddle, redis, status, tool, until


def check():
    cluster, old = huddle(), redis(7000, "--repl-diskless-sync-delay", 0)
    new = redis(7001, "--replicaof", "127.0.0.1", 7000)
    until("the replica has caught up", lambda: b"master_link_status:up" in new("INFO", "replication"))
    with open(f"{FOLDER}/sentinel.conf", "w") as file:
        file.write(f"port 7100\nbind 127.0.0.1\ndir {FOLDER}\nsentinel monitor shop 127.0.0.1 7000 1\n")
    spawn_logged(REDIS, file.name, "--sentinel")
    sentinel = until("Sentinel serves", lambda: Client(7100))

    def primary():
        return int(sentinel("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "shop")[1])

    old.many(("SET", f"order:{n}", "paid") for n in range(1000))
    follower = follow()
    if not CONTROL:
        until("Sentinel takes the order", lambda: sentinel("SENTINEL", "FAILOVER", "shop"))
        until("Sentinel names the replica", lambda: primary() == 7001)
    application = Client(primary())
    application.many(("SET", f"order:{n}", "paid") for n in range(1000, 1500))
    time.sleep(3)
    print(status(follower))
    code, verified = finish(follower)[0], tool("verify", "--from=redis://127.0.0.1:7000")[0]
    if code == 0 and cluster("DBSIZE") != application("DBSIZE"):
        return (
            f"import exited with 0 and verify with {verified}, "
            f"but Huddle has {cluster('DBSIZE')} of {application('DBSIZE')} keys"
        )


run(check)
