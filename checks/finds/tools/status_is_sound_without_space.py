#!/usr/bin/env python3
"""All three disks are short of space, and new keys get `FULL`. `huddle status` exits with 0.

With `--control` they have room, and it must.
"""

import os
import shutil
import subprocess

import case_rig


def case(cluster):
    disks = f"{cluster.folder}/disks"
    subprocess.run(f"mkdir {disks} && mount -t tmpfs -o size=8G none {disks}", shell=True, check=True)
    cluster.data = lambda server: f"{disks}/{server}"
    client = cluster.found(3)
    if not case_rig.CONTROL:
        subprocess.run(["mount", "-o", "remount,size=512M", disks], check=True)
        with open(f"{disks}/filler", "w") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disks).free - (32 << 20))
        case_rig.until("all say so", lambda: case_rig.tool(client, "status")[1].count("NEEDS-SPACE") == 3)
    code, output = case_rig.tool(client, "status")
    return code != (0 if case_rig.CONTROL else 3), f"it exits with {code}: {output[-100:]}"


case_rig.main(case)
