"""Runs one case on a fresh cluster, and turns its result into an exit code."""

import glob
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback

from harness import disks
from rig import Cluster, within

CONTROL = "--control" in sys.argv


def wait_for_mend(client):
    """Waits until a recovery that was just applied has ended."""

    def has_ended():
        status = client.status()
        return status and status["generation"] != "0" and not status["recovery"] and status["coordinator"]["up"]

    assert within(60, has_ended), "the recovery didn't end"


def run(case, tidy=lambda cluster: None):
    """`case` returns what went wrong, or None."""
    cluster = Cluster(tempfile.mkdtemp())
    try:
        wrong = case(cluster)
        code, line = (1, wrong) if wrong else (0, "nothing went wrong")
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"the set-up broke: {error!r}"
    cluster.stop(*list(cluster.processes))
    tidy(cluster)
    shutil.rmtree(cluster.folder, ignore_errors=True)
    print(line)
    sys.exit(code)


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


def unmount(cluster):
    for image in glob.glob(f"{cluster.folder}/disk-*.image"):
        subprocess.run(["umount", image.removesuffix(".image")], check=False)
