"""Limits how much of each server's table the kernel keeps in its cache, for full_cell.py.

It evicts in the file's order, so it keeps no busy page. That is harsher than a machine with so little memory.
"""

import contextlib
import ctypes
import mmap
import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from large_cell import MADV_PAGEOUT, PROCESS_MADVISE

CACHESTAT = 451
STEP_BYTES = 16 << 20


def system_call(*arguments: object) -> None:
    if ctypes.CDLL(None, use_errno=True).syscall(*arguments) < 0:
        raise OSError(ctypes.get_errno(), f"system call {arguments[0]}")


def cached_bytes(descriptor: int) -> int:
    whole_file, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    system_call(CACHESTAT, descriptor, whole_file, counts, 0)
    return int(counts[0]) * mmap.PAGESIZE


def evict(pid: int, bytes_max: int, stopped: threading.Event) -> None:
    maps = [line.split() for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
    span, *_, path = max((it for it in maps if "/table-" in it[-1]), key=lambda it: os.path.getsize(it[-1]))
    address, offset = int(span.split("-")[0], 16), 0
    with open(path) as table, open(os.pidfd_open(pid)) as process:
        while not stopped.wait(0.05):
            while cached_bytes(table.fileno()) > bytes_max and not stopped.is_set():
                mapped = (ctypes.c_size_t * 2)(address + offset, STEP_BYTES)
                system_call(PROCESS_MADVISE, process.fileno(), mapped, ctypes.c_size_t(1), MADV_PAGEOUT, 0)
                os.posix_fadvise(table.fileno(), offset, STEP_BYTES, os.POSIX_FADV_DONTNEED)
                offset = offset + STEP_BYTES if offset + STEP_BYTES < os.path.getsize(path) else 0


@contextlib.contextmanager
def cache_limit(pids: list[int], bytes_each: int) -> Iterator[None]:
    stopped = threading.Event()
    with ThreadPoolExecutor(len(pids)) as pool:
        evictions = [pool.submit(evict, pid, bytes_each, stopped) for pid in pids]
        try:
            yield
        finally:
            stopped.set()
        for eviction in evictions:
            eviction.result()
