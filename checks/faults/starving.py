"""Bug 75: hundreds of gateways that once ran short of CPU never answer again.

It starts 300 servers and 240 gateways on eight cores, which must be otherwise idle. Standard library only.
"""

import contextlib, json, os, subprocess, time
from pathlib import Path

from harness.launcher import Up
from rig import HUDDLE

CORES = sorted(os.sched_getaffinity(0))
AMPLE, SCARCE = CORES[:8], CORES[:3]
RATE, SQUEEZE_FROM, SQUEEZE_UNTIL, SECONDS = 500, 4, 27, 90


class Cluster(Up):
    def __init__(self, folder):
        subprocess.run(["mount", "-t", "tmpfs", "data", folder], check=True)
        super().__init__([HUDDLE, *"up --servers 300 --gateways 240 --threads 1 --gateway-arg=--threads=1 --port 7000".split()], Path(folder, "cluster"))


def pin(pids, cores):
    for thread in (thread for pid in pids for thread in os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(ProcessLookupError): os.sched_setaffinity(int(thread), cores)


def starved_gateways_never_recover(cluster):
    """gateway.md: a gateway that is offered more than it or the servers can do "goes on answering"."""
    manifest = json.loads(Path(cluster.folder, "cluster.json").read_text())
    pids = [it["pid"] for it in manifest["servers"] + manifest["gateways"]]
    gateways = ",".join(it["address"] for it in manifest["gateways"])
    bench = [HUDDLE, "bench", "builtin:tallow,scale=0.15,hours=2,seed=1", "--value-bytes", "64"]
    loading = subprocess.run([*bench, "--gateway", manifest["gateways"][0]["address"], "--load-only"], capture_output=True, text=True)
    assert loading.returncode == 0, f"set-up: {loading.stderr[-300:]}"
    pin(pids, AMPLE)
    start = int(time.time()) + 10
    options = f"--load none --rate {RATE} --ramp 20 --warmup 20 --seconds {SECONDS - 20} --clients 240 --start-at {start} --json"
    with subprocess.Popen([*bench, "--gateway", gateways, *options.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as load:
        for second, cores in ((SQUEEZE_FROM, SCARCE), (SQUEEZE_UNTIL, AMPLE)):
            time.sleep(max(0, start + second - time.time()))
            pin(pids, cores)
        report = load.communicate()[0]
    assert report, "set-up: the load gave no report"
    rate = sum(it["queries"] for it in json.loads(report)["timeline"][SECONDS - 10:SECONDS]) / 10
    assert rate >= RATE / 2, f"a minute after all cores were back, {rate:.0f} of {RATE} queries a second were answered"


CASES = [starved_gateways_never_recover]
