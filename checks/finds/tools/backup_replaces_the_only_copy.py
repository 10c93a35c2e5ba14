"""A backup replaces the earlier one though it lacks most of that one's bytes, if a few large keys held them.

A database has 300,000 small keys, and three large hashes with over 80% of its bytes. The hashes are deleted by
mistake, and the nightly backup runs. The control spreads the same bytes over 30,000 keys, and deletes those.
"""

import glob
import os

from case_rig import CONTROL, FOLDER, run
from data_tools import huddle, tool


def check():
    cluster, path = huddle(), f"{FOLDER}/shop.backup"
    for first in range(0, 300_000, 1000):
        cluster("MSET", *[word for n in range(first, first + 1000) for word in (f"seen:{n}", 1)])
    names = [f"ledger:{n if CONTROL else n % 3}" for n in range(30_000)]
    cluster.many(("HSET", name, n, os.urandom(1400)) for n, name in enumerate(names))
    print(*tool("backup", f"--to={path}"))
    before = os.path.getsize(path)
    cluster("DEL", *set(names))
    code, output = tool("backup", f"--to={path}")
    print(code, output)
    if code == 0 and not glob.glob(path + ".kept-*"):
        return f"a backup of {os.path.getsize(path)} bytes replaced one of {before}, and no copy of that was kept"


run(check)
