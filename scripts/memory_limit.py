"""Real limits on servers' memory, the kernel's cache of their files included, for target_cell.py. It needs root."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path


def default_parent() -> Path:
    """This process's own group under version 1 of control groups. Under version 2 that can't have limited children."""
    lines = [line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines()]
    own = [f"memory{path}" for _, controllers, path in lines if controllers == "memory"]
    return Path("/sys/fs/cgroup", *own)


class MemoryGroup:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def add(self, pid: int) -> None:
        (self.folder / "cgroup.procs").write_text(str(pid))

    def limit(self, bytes_max: int) -> None:
        (file,) = [it for it in (self.folder / "memory.max", self.folder / "memory.limit_in_bytes") if it.exists()]
        file.write_text(str(bytes_max))


@contextlib.contextmanager
def memory_groups(parent: Path, count: int) -> Iterator[list[MemoryGroup]]:
    """Their processes must have ended before this does."""
    with contextlib.ExitStack() as stack:
        folders = [parent / f"huddle-lab-{os.getpid()}-{number}" for number in range(count)]
        for folder in folders:
            folder.mkdir()
            stack.callback(folder.rmdir)
        yield [MemoryGroup(folder) for folder in folders]
