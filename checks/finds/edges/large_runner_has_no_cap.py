#!/usr/bin/env python3
"""The process that runs a script of over 12 MiB may allocate without any limit outside Lua."""

import re
from pathlib import Path

from case_rig import main


def case(cluster):
    client = cluster.found(3)
    assert client("EVAL", "return #string.rep('x', 13000000)", 0) == 13_000_000
    runners = [it for it in Path("/proc").glob("[0-9]*") if b"script-runner" in (it / "cmdline").read_bytes()]
    limits = [re.search(r"Max data size +(\w+)", (it / "limits").read_text())[1] for it in runners]
    assert limits
    return "unlimited" in limits, f"the runners may allocate {limits}"


main(case)
