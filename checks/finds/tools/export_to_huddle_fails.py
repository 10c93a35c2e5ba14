#!/usr/bin/env python3
"""`export` to another Huddle fails with "INFO lacks evicted_keys". The control exports to a Redis."""

from case_rig import CONTROL, run
from data_tools import huddle, redis, tool


def check():
    cluster, _ = huddle(), redis() if CONTROL else huddle(7000)
    cluster("SET", "order", "paid")
    code, output = tool("export", "--to=redis://127.0.0.1:7000")
    return code and output


run(check)
