#!/usr/bin/env python3
"""Each server's memory grows for as long as it runs, though its cell always holds the same 20,000 small keys.

They are rewritten with `SET ... EX`. Each write gives the index of expiries a new table key, and the table's Bloom
filter never forgets one. It grows in steps, at about 3, 12, 23 and 35 million writes, and this case waits for the first
two. 0.7's filter stopped at 53 MiB, which only a longer run would pass. `--control` leaves the expiry out. It needs
`redis-benchmark`.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

from case_rig import CONTROL, info, main, spawn

KEYS = 20_000
WARM_WRITES, ALL_WRITES = 1_500_000, 12_500_000
SECONDS_MAX = 280
GROWTH_MIB_MIN = 24


def case(cluster):
    client = cluster.found(3, "--threads", 1)
    command = "SET", "session:__rand_int__", "1", *(["KEEPTTL"] if CONTROL else ["EX", 3600])
    options = "-p", client.port, "-c", 4, "-P", 1000, "-r", KEYS, "-n", 2 * ALL_WRITES
    spawn("redis-benchmark", *options, *command, stdout=subprocess.DEVNULL)
    deadline = time.monotonic() + SECONDS_MAX

    def own_mib(server):
        status = Path(f"/proc/{cluster.processes[server].pid}/status").read_text()
        return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) >> 10

    def memory_after(count):
        while (writes := info(client, "total_commands_processed")) < count:
            assert time.monotonic() < deadline, f"only {writes} writes were made in time"
            time.sleep(0.5)
        memory = [own_mib(server) for server in range(3)]
        print(f"after {writes / 1e6:.1f} million writes: {memory} MiB", file=sys.stderr)
        return memory

    first, *_, last = map(memory_after, range(WARM_WRITES, ALL_WRITES + 1, 1_000_000))
    assert client("DBSIZE") == KEYS
    growth = [later - earlier for earlier, later in zip(first, last, strict=True)]
    writes = (ALL_WRITES - WARM_WRITES) // 10**6
    return min(growth) >= GROWTH_MIB_MIN, f"the servers grew by {growth} MiB in {writes} million writes to {KEYS} keys"


main(case)
