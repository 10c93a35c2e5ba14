#!/usr/bin/env python3
"""Bug 75: hundreds of gateways that once ran short of CPU never answer again.

    starving.py        HUDDLE names the program

It starts 300 servers and 240 gateways on eight cores, which must be otherwise idle. Standard library only.
"""

import contextlib, json, os, subprocess, sys, tempfile, time
from pathlib import Path

HUDDLE = os.environ.get("HUDDLE", "target/release/huddle")
CORES = sorted(os.sched_getaffinity(0))
AMPLE, SCARCE = CORES[:8], CORES[:3]
RATE, SQUEEZE_FROM, SQUEEZE_UNTIL, SECONDS = 500, 4, 27, 90


def pin(pids, cores):
    for thread in (thread for pid in pids for thread in os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(ProcessLookupError): os.sched_setaffinity(int(thread), cores)


def starved_gateways_never_recover(folder):
    """gateway.md: a gateway that is offered more than it or the servers can do "goes on answering"."""
    manifest = json.loads(Path(folder, "cluster.json").read_text())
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


def passes(case):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        up = f"up --servers 300 --gateways 240 --threads 1 --gateway-arg=--threads=1 --port 7000 --dir {folder}"
        with subprocess.Popen([HUDDLE, *up.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as cluster:
            try:
                assert any(line.startswith("ready") for line in cluster.stdout), "set-up: the cluster didn't start"
                case(folder)
                print("pass", case.__name__, flush=True)
                return True
            except AssertionError as failure:
                print(f"FAIL {case.__name__}: {failure}", flush=True)
                return False
            finally:
                cluster.terminate(), cluster.communicate()


if __name__ == "__main__":
    sys.exit(not all(map(passes, CASES)))
