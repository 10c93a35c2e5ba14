#!/usr/bin/env python3
"""Stops some threads of a process while its others run: `freeze.py TIMES SECONDS THREAD_ID...`."""

import ctypes
import os
import sys
import time

PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, WAIT_FOR_THREADS = 0x4206, 0x4207, 17, 0x40000000


def main(times, seconds, *threads):
    def ptrace(request, thread):
        if libc.ptrace(request, thread, None, None):
            raise OSError(ctypes.get_errno(), f"thread {thread} can't be traced")

    libc, threads = ctypes.CDLL(None, use_errno=True), list(map(int, threads))
    for _ in range(int(times)):
        for thread in threads:
            ptrace(PTRACE_SEIZE, thread)
            ptrace(PTRACE_INTERRUPT, thread)
            os.waitpid(thread, WAIT_FOR_THREADS)
        time.sleep(float(seconds))
        for thread in threads:
            ptrace(PTRACE_DETACH, thread)
        time.sleep(0.003)


if __name__ == "__main__":
    main(*sys.argv[1:])
