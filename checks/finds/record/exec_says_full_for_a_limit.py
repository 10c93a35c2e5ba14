#!/usr/bin/env python3
"""An empty cluster answers FULL to a transaction that passes a limit of size.

Promise A3 says that FULL means a cell at its capacity, or disks short of space, and the guide tells an operator to
make room. A client that waits and retries after FULL never ends. Outside a transaction the same command gets ERR.
`--control` sends it there.
"""

from case_rig import CONTROL
from clock_lab import bad, run_in_lab


def case(lab):
    client, command = lab.found(3), ("APPEND", "k", b"x" * 10**7)
    assert client(*command) == 10**7
    reply = client.pipeline([command] if CONTROL else [("MULTI",), command, ("EXEC",)])[-1]
    is_full = bad(reply) and reply.startswith("FULL")
    return is_full, f"a cell that is 0.3% full answered {reply}"


run_in_lab(case)
