#!/usr/bin/env python3
"""With no fault, a `FLUSHDB` that meets the end of a drain stalls for 3 s, and gets `UNKNOWN` or `UNAVAILABLE`.

It goes on asking the removed cell's former servers until its deadline. `--control` adds and drains no cell.
"""

import threading
import time

import case_rig
import rig


def case(cluster):
    client, errors, done = cluster.found(6), [], threading.Event()
    client.fill([f"k{i}" for i in range(300)], "saved")

    def flush(database):
        own = rig.Client(client.port)
        case_rig.ok(own, "SELECT", database)
        while not done.is_set():
            started = time.monotonic()
            if (reply := own("FLUSHDB")) != "OK":
                errors.append(f"{reply} after {time.monotonic() - started:.1f} s")

    threads = [threading.Thread(target=flush, args=[it], daemon=True) for it in (1, 2, 3)]
    for thread in threads:
        thread.start()
    for cell in range(1, 7):
        if case_rig.CONTROL:
            time.sleep(3)
            continue
        case_rig.ok(client, "HUDDLE.ADMIN", "DRAIN", cell)
        client.wait_for_cells(1)
        time.sleep(3)
        if errors:
            break
        case_rig.ok(client, "HUDDLE.ADMIN", "ADD-CELL")
        client.wait_for_cells(2)
    done.set()
    for thread in threads:
        thread.join()
    return errors, f"{len(errors)} flushes failed: {errors[:3]}"


case_rig.main(case)
