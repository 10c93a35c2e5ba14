"""Real ext4 file systems, each in a file beside its folder, whose power can be cut. It needs root and loop devices."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


def make_disk(disk: str | Path, size: str, options: str = "defaults", *mkfs_options: str) -> None:
    os.makedirs(disk, exist_ok=True)
    subprocess.run(["mkfs.ext4", "-q", *mkfs_options, f"{disk}.image", size], check=True, capture_output=True)
    mount(disk, options)


def mount(disk: str | Path, options: str) -> None:
    subprocess.run(["mount", "-o", f"loop,{options}", f"{disk}.image", disk], check=True)


def shut_down(disk: str | Path) -> None:
    """All that wasn't synced is lost, and the disk fails until it is mounted again."""
    handle = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(handle, EXT4_SHUTDOWN, WITHOUT_FLUSH)
    os.close(handle)


def mount_again(disk: str | Path, options: str = "defaults") -> None:
    subprocess.run(["umount", disk], check=True)
    mount(disk, options)
