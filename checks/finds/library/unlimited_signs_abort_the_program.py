#!/usr/bin/env python3
"""A program sets `router.hint_bytes_max` and `router.sign_bytes_max` to `usize::MAX`, for no limit, and reads pages.

It connects and works. Once the cluster has gathered a page and sends the first sign, the library asks for 270 PB, and
the whole program aborts. The control leaves `sign_bytes_max` at its default.
"""

import case_rig
import library_program


def case(cluster):
    path = library_program.program()
    cluster.found(9)
    ended = library_program.call(path, cluster, "read-pages", 128 << 20 if case_rig.CONTROL else 2**64 - 1)
    said = (ended.stderr or ended.stdout).strip().splitlines()[0]
    has_aborted = "memory allocation" in said
    assert has_aborted or ended.returncode == 0 and " 0 signs" not in said, said
    return has_aborted, f"the program's exit code was {ended.returncode}: {said}"


case_rig.main(case)
