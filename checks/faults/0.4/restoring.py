#!/usr/bin/env python3
"""Cases that were added in 0.5: what is left of bugs 4, 17 and 109, and the guide's way back to a kept disk.

    restoring.py [CASE...]        HUDDLE names the program, and PREVIOUS names 0.3
"""

import os, shutil, sys, time

sys.dont_write_bytecode = True
from known import HOSTS, PREVIOUS, obeys, passes, read, require, require_latest, saves, within
from replicas import roles, touch, with_sync_faults


def paused_server_of_0_3_returns_beside_its_successor(cluster):
    """As `paused_server_returns_beside_its_successor`, but only server 0 and the successor have been upgraded."""
    cluster.programs = dict.fromkeys([0, 1, 2, 51], PREVIOUS)
    client = cluster.found(3)
    assert saves(client, "k", "old")
    cluster.stop(0), cluster.programs.pop(0), cluster.start(0), client.wait_for_cells(1), time.sleep(2)
    cluster.programs[52] = PREVIOUS
    cluster.pause(2)
    cluster.ids[3] = 2
    cluster.start(3)
    assert within(20, lambda: "ready=true" in open(f"{cluster.folder}/3.log").read())
    time.sleep(2)
    cluster.separate([0, 3, 51], [1, 2, 52]), cluster.resume(2)
    assert saves(client, "k", "new")
    time.sleep(5)
    require_latest(cluster.gateway([1, 2]), "k", b"new", "both sides of the partition serve")


def paused_server_of_0_3_returns_beside_an_upgraded_peer(cluster):
    """Only the two machines with one id run 0.3. Server 0 has the write, and answers server 1, but its disk hangs, so it can't lead."""
    cluster.programs = dict.fromkeys([0, 1, 2, 3, 51], PREVIOUS)
    client = cluster.found(3)
    assert saves(client, "k", "old")
    with_sync_faults(cluster)
    for server in (0, 1):
        cluster.stop(server), cluster.programs.pop(server), cluster.start(server), client.wait_for_cells(1), time.sleep(2)
    cluster.programs[52] = PREVIOUS
    cluster.pause(2)
    cluster.ids[3] = 2
    cluster.start(3)
    assert within(20, lambda: "cell=0 ready=true" in open(f"{cluster.folder}/3.log").read())
    time.sleep(2)
    cluster.separate([0, 3, 51], [1, 2, 52])
    assert saves(client, "k", "new")
    cluster.stop(3), touch(f"{cluster.folder}/hang-0"), time.sleep(4)
    cluster.separate_only([0, 51], [2, 52]), time.sleep(3), cluster.resume(2), time.sleep(6)
    require_latest(cluster.gateway([1, 2]), "k", b"new", "the superseded machine has voted", seconds=5)
    os.remove(f"{cluster.folder}/hang-0"), cluster.heal(), cluster.stop(2), cluster.start(2)
    found = read(cluster.gateway(HOSTS), "k", 40)
    require(found == b"new", f"b'new' was confirmed, and GET gave {found}: it has restarted")


def two_old_disks_of_0_3_meet_the_third(cluster):
    """As `two_old_disks_split_a_cell_for_good`, but only the third has been upgraded. Its disk must outlast the meeting."""
    cluster.programs = dict.fromkeys([0, 1, 2, 51], PREVIOUS)
    client = cluster.found(3)
    assert saves(client, "k", "old")
    cluster.stop(2), time.sleep(10), cluster.back_up(0), cluster.back_up(1)
    cluster.programs.pop(2), cluster.start(2), client.wait_for_cells(1), time.sleep(2)
    cluster.stop(0, 1), cluster.start(0, 1), client.wait_for_cells(1)
    assert saves(client, "k", "new")
    time.sleep(2), cluster.stop(*HOSTS), cluster.restore(0), cluster.restore(1), cluster.start(0, 1)
    assert all(saves(client, "other", n) for n in range(30))
    cluster.start(2), time.sleep(10)
    require_latest(client, "k", b"new", "all three run", seconds=3)
    cluster.stop(*HOSTS), cluster.wipe(0), cluster.wipe(1), cluster.programs.clear()
    cluster.more_options[2] = ["--trust-own-disk"]
    cluster.start(*HOSTS)
    found = read(cluster.gateway(HOSTS), "k", 40)
    require(found == b"new", f"b'new' was confirmed, and GET gave {found}: the third's disk was trusted")


def only_the_old_disk_of_0_3_hears_the_third(cluster):
    """The other old disk has been upgraded, and is cut off from the third."""
    cluster.programs = dict.fromkeys([0, 1, 2, 51], PREVIOUS)
    client = cluster.found(3)
    assert saves(client, "k", "old")
    cluster.stop(2), time.sleep(10), cluster.back_up(0), cluster.back_up(1)
    cluster.programs.pop(2), cluster.start(2), client.wait_for_cells(1), time.sleep(2)
    assert saves(client, "k", "new")
    time.sleep(2), cluster.stop(*HOSTS), cluster.restore(0), cluster.restore(1), cluster.programs.pop(1)
    cluster.separate_only([1], [2]), cluster.start(2), time.sleep(2), cluster.start(0, 1), time.sleep(20)
    require_latest(client, "k", b"new", "all three run", seconds=5)
    require("has an old disk" in open(f"{cluster.folder}/2.log").read(), "the third doesn't say why it waits")


def two_old_disks_of_0_3_give_the_thirds_seat_away(cluster):
    """The spare runs 0.3 too. The third's disk must outlast the upgrade, and the guide's way back must work."""
    cluster.programs = dict.fromkeys([*range(7), 51], PREVIOUS)
    client = cluster.found(6, spares=[6])
    [key] = client.keys_of(1, 1, cells=2)
    assert saves(client, key, "old")
    cluster.stop(5), time.sleep(10), cluster.back_up(3), cluster.back_up(4), cluster.start(5)
    time.sleep(5)
    assert saves(client, key, "new")
    time.sleep(1), cluster.stop(3, 4, 5), cluster.restore(3), cluster.restore(4), cluster.start(3, 4)
    assert saves(client, key, "forked", seconds=40)
    assert within(30, lambda: client("HUDDLE.ADMIN", "REPLACE", 5) == "OK")
    time.sleep(8), cluster.stop(*cluster.processes), cluster.programs.clear(), cluster.start(*range(7))
    client = cluster.gateway(range(7))
    assert within(40, lambda: (client.status() or {}).get("format_version") == 7)
    time.sleep(15)
    require(os.path.exists(f"{cluster.data(5)}/cell-1"), "the last sound disk is deleted")
    require("it keeps its disk" in open(f"{cluster.folder}/5.log").read(), "the last sound disk isn't named")
    put_kept_disk_back(cluster, client, key)


def leader_of_0_3_cuts_a_transaction(cluster):
    """As `transaction_is_cut_during_an_upgrade`, but only a follower has been upgraded."""
    cluster.programs = dict.fromkeys([0, 1, 2, 51], PREVIOUS)
    client = cluster.found(3)
    follower = roles(client, 0)[1]
    cluster.stop(follower), cluster.programs.pop(follower), cluster.start(follower), client.wait_for_cells(1)
    assert roles(client, 0)[0] != follower and client("HSET", "h", "a", "saved") == 1
    client("MULTI"), client("DEL", "h"), client("HSET", "h", "a", b"x" * 700_000, "b", b"x" * 700_000)
    reply = client("EXEC")
    require(client("HGET", "h", "a") is not None, f"the hash is gone, and EXEC said {reply}")


def stray_rebuild_beside_0_3_undoes_a_write_off(cluster):
    """Only cell 2 is upgraded. While it is cut off and written off, the coordinator is rebuilt on it, on a false word."""
    cluster.programs = dict.fromkeys([*range(9), 51], PREVIOUS)
    client = cluster.found(9)
    [key] = client.keys_of(2, 1, cells=3)
    for server in (6, 7, 8): cluster.stop(server), cluster.programs.pop(server), cluster.start(server), client.wait_for_cells(3)
    stranded = cluster.gateway([6, 7, 8])
    assert saves(stranded, key, "old")
    cluster.separate([6, 7, 8, 52], [*range(6), 51]), time.sleep(11)
    assert obeys(client, "WRITE-OFF", 2, "ACCEPT-DATA-LOSS") and saves(client, key, "new", 25)
    assert obeys(stranded, "REBUILD-COORDINATOR")
    time.sleep(3), cluster.heal()
    require(not within(30, lambda: stranded("GET", key) == b"old"), "after 'new' was saved, GET gave the written-off value")


def kept_disk_is_put_back(cluster):
    """operating.md, "A disk that is kept". Two old disks have given the last sound one's seat away."""
    client = cluster.found(6, spares=[6])
    [key] = client.keys_of(1, 1, cells=2)
    assert saves(client, key, "old")
    cluster.stop(5), time.sleep(10), cluster.back_up(3), cluster.back_up(4), cluster.start(5)
    time.sleep(5)
    assert saves(client, key, "new")
    time.sleep(1), cluster.stop(*range(7)), cluster.restore(3), cluster.restore(4)
    for witness in (0, 1, 2, 6): os.remove(f"{cluster.data(witness)}/milestones")
    cluster.start(0, 1, 2, 3, 4, 6)
    assert saves(client, key, "forked", seconds=40)
    assert within(30, lambda: client("HUDDLE.ADMIN", "REPLACE", 5) == "OK")
    time.sleep(8), cluster.start(5)
    assert within(40, lambda: "it keeps its disk" in open(f"{cluster.folder}/5.log").read())
    put_kept_disk_back(cluster, client, key)


def put_kept_disk_back(cluster, client, key):
    cluster.stop(3, 4, 5, 6)
    for holder in (3, 4, 6): shutil.move(f"{cluster.data(holder)}/cell-1", cluster.data(f"aside-{holder}"))
    shutil.move(f"{cluster.data(5)}/cell-1", f"{cluster.data(6)}/cell-1")
    cluster.start(6, extra=["--trust-own-disk"]), cluster.start(3, 4, 5)
    found = read(client, key, seconds=60)
    require(found == b"new", f"the kept disk is back, and GET gave {found}")
    require(saves(client, key, "later", seconds=30), "the kept disk is back, and nothing is saved")


CASES = [paused_server_of_0_3_returns_beside_its_successor, paused_server_of_0_3_returns_beside_an_upgraded_peer, two_old_disks_of_0_3_meet_the_third,
         only_the_old_disk_of_0_3_hears_the_third, two_old_disks_of_0_3_give_the_thirds_seat_away, leader_of_0_3_cuts_a_transaction,
         stray_rebuild_beside_0_3_undoes_a_write_off, kept_disk_is_put_back]

if __name__ == "__main__":
    by_name = {case.__name__: case for case in CASES}
    sys.exit(not all([passes(by_name[name]) for name in sys.argv[1:] or by_name]))
