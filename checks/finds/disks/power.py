"""Gives servers real file systems, and cuts their power."""

import glob
import os
import signal
import subprocess

from case_rig import AT_END, FOLDER, main
from harness import disks
from rig import Client


def run_on_disks(case):
    Client.no_delay = False
    AT_END.callback(unmount)
    main(case)


def use_real_disks(cluster, count, options="defaults"):
    """Gives each server an ext4 file system of its own, mounted with those options. It needs root."""
    for server in range(count):
        disks.make_disk(f"{cluster.folder}/disk-{server}", "8G", options)
    cluster.data = lambda server: f"{cluster.folder}/disk-{server}/data"


def use_xfs_disks(cluster, count):
    """The same with XFS and its default options. It needs `mkfs.xfs`."""
    for server in range(count):
        disk = f"{cluster.folder}/disk-{server}"
        os.makedirs(disk)
        subprocess.run(["mkfs.xfs", "-q", "-d", f"file,name={disk}.image,size=8g"], check=True)
        disks.mount(disk, "defaults")
    cluster.data = lambda server: f"{cluster.folder}/disk-{server}/data"


def cut_power(cluster, *servers):
    """Those servers stop, and their disks lose what wasn't synced."""
    for server in servers:
        cluster.processes[server].send_signal(signal.SIGSTOP)
    for server in servers:
        disks.shut_down(f"{cluster.folder}/disk-{server}")
    cluster.stop(*servers)
    for server in servers:
        disks.mount_again(f"{cluster.folder}/disk-{server}")


def unmount():
    for image in glob.glob(f"{FOLDER}/disk-*.image"):
        subprocess.run(["umount", image.removesuffix(".image")], check=False)
