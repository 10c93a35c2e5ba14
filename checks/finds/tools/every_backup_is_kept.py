#!/usr/bin/env python3
"""Every nightly backup leaves a .kept file if values merely vary in size, though no key goes and the bytes stay level.

In the control all values have one size.
"""

import glob
import os
import random

from case_rig import CONTROL, FOLDER, run
from data_tools import huddle, tool


def check():
    cluster, path, sizes = huddle(), f"{FOLDER}/shop.backup", random.Random(1)
    for _ in range(5):
        cluster.many(
            ("SET", f"cart:{n}", os.urandom(1000 if CONTROL else sizes.randint(100, 2000))) for n in range(5000)
        )
        code, output = tool("backup", f"--to={path}")
        assert code == 0
    print(output)
    if kept := glob.glob(path + ".kept-*"):
        return f"five backups left {len(kept)} more files, of {list(map(os.path.getsize, kept))} bytes"


run(check)
