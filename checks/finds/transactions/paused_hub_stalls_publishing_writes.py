#!/usr/bin/env python3
"""One paused server stops a transaction's write for over 3 s, though its key is in another cell.

The server leads the coordinator, and another takes over within about a second. MULTI, INCR, PUBLISH, EXEC is sent just
after the pause. It waits its whole deadline for a turn from the paused server, and only then commits.
`--control` pauses a host that doesn't lead.
"""

import signal
import threading
import time

import case_rig
import rig


def case(cluster):
    client = cluster.found(9, "--placement", "hash")
    leader = case_rig.coordinators_leader(cluster)
    victim = (leader + 1) % 3 if case_rig.CONTROL else leader
    (own,) = [it["cell"] for it in client.status()["servers"] if it["id"] == victim]
    (key,), watcher, replies = client.keys_of((own + 1) % 3, 1, 3), rig.Client(client.port), []
    commands = [("MULTI",), ("INCR", key), ("PUBLISH", "news", 1), ("EXEC",)]
    assert client.pipeline(commands)[-1] == [1, 0]
    cluster.processes[victim].send_signal(signal.SIGSTOP)
    began, sender = time.monotonic(), threading.Thread(target=lambda: replies.append(client.pipeline(commands)[-1]))
    sender.start()
    case_rig.until("the write shows", lambda: watcher("GET", key) == b"2", 10, 0.02)
    written = time.monotonic() - began
    sender.join()
    answered = time.monotonic() - began
    (reply,) = replies
    assert reply and (reply[0] == 2 or str(reply).startswith("UNKNOWN")), f"the write shows, but EXEC gave {reply}"
    return (
        written > 2,
        f"the write took effect after {written:.1f} s, and EXEC gave {replies[0]} after {answered:.1f} s",
    )


case_rig.main(case)
