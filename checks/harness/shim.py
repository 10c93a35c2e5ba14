"""Breaks the syncs and clocks of a running process, and sees its socket writes, through `shim.c`. It needs `cc`."""

import functools
import os
import struct
import subprocess
from pathlib import Path
from typing import NamedTuple

WORK, HANG, FAIL, SLOW = range(4)
# The places of the numbers that change, in `struct control`.
SYNCS, SHIFT_NANOS, FROZEN_NANOS, IS_STOPPED = range(4)


class Lag(NamedTuple):
    """How a sync waits when it is told to."""

    # A slow one takes this long, and a random part of the spread.
    micros: int
    spread_micros: int = 0
    # How often a hung one looks whether it may go on.
    poll_micros: int = 10_000
    # Whether the data is already safe meanwhile.
    is_after_sync: bool = False


@functools.cache
def library(folder: Path) -> Path:
    path = folder / "shim.so"
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", path, Path(__file__).with_name("shim.c")], check=True)
    return path


class Shim:
    """Controls the process that is started with `environment`. Its faults last through restarts.

    Clocks are left alone without a `clock_rate`, since changing them makes each look at one a system call.
    """

    def __init__(self, path: Path, lag: Lag, clock_rate: float | None = None, writes: Path | None = None) -> None:
        self.path, self.frozen_nanos = path, 0
        path.write_bytes(struct.pack("8q", WORK, 0, 0, False, *lag))
        variables = {"LD_PRELOAD": library(path.parent), "SHIM": path, "SHIM_RATE": clock_rate, "SHIM_WRITES": writes}
        self.environment = {name: str(value) for name, value in variables.items() if value}

    def write(self, place: int, number: int) -> None:
        with self.path.open("r+b") as file:
            os.pwrite(file.fileno(), struct.pack("q", number), 8 * place)

    def set_syncs(self, how: int) -> None:
        self.write(SYNCS, how)

    def shift_clock(self, seconds: float) -> None:
        """Its time of day is wrong by that much, to the millisecond."""
        self.write(SHIFT_NANOS, round(seconds * 1000) * 1_000_000)

    def stop_clock(self, is_stopped: bool, with_time_of_day: bool = False) -> None:
        """Its monotonic clock, on which leases rely. A server notices that, unless its time of day stops too."""
        self.write(IS_STOPPED, is_stopped * (1 + with_time_of_day))

    def hide_pause(self, seconds: float) -> None:
        """Turns all clocks of a paused process back, as if they had stood still for so long."""
        self.frozen_nanos += int(seconds * 1e9)
        self.write(FROZEN_NANOS, self.frozen_nanos)
