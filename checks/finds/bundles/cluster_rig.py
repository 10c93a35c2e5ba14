"""Starts servers and gateways as separate processes, for the scripts beside this file."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

from harness.client import Client

CONTROL = "--control" in sys.argv
GATEWAY = 100  # Processes are numbered: servers from 0, gateways from here.


def until(test, seconds, what):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if result := test():
                return result
        except OSError:
            pass
        time.sleep(0.05)
    raise RuntimeError(f"waited in vain for {what}")


class Cluster:
    """Each process has a group id of its own, by which `nft` can drop its packets."""

    def __init__(self, servers, gateways=1, spares=0, server_options=(), gateway_options=(), threads=lambda n: 1):
        self.folder, self.processes = tempfile.mkdtemp(), {}
        self.servers, self.spares, self.gateways, self.threads = servers, spares, gateways, threads
        self.server_options, self.gateway_options = server_options, gateway_options

    def __enter__(self):
        try:
            for n in range(self.servers + self.spares):
                self.start(n)
            init = [os.environ["HUDDLE"], "init", "--seeds", "127.0.0.1:8000", "--listen-for", "0", "--timeout", "60"]
            subprocess.run(init, check=True, capture_output=True)
            for n in range(self.gateways):
                self.start(GATEWAY + n)
            for n in [*range(self.servers), *range(GATEWAY, GATEWAY + self.gateways)]:
                until(lambda n=n: self.page(n, "ready"), 60, f"process {n}")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for n in self.processes:
            self.kill(n)
        shutil.rmtree(self.folder, ignore_errors=True)

    def start(self, n):
        if n < GATEWAY:
            words = [
                "server",
                "--id",
                n,
                "--dir",
                f"{self.folder}/{n}",
                "--founders",
                self.servers,
                *self.server_options,
            ]
            words += ["--coordinators", ",".join(f"{it}=127.0.0.1:{8000 + it}" for it in range(3))]
            words += ["--peer-listen", f"127.0.0.1:{8000 + n}"]
        else:
            words = [
                "gateway",
                "--seeds",
                "127.0.0.1:8000,127.0.0.1:8001,127.0.0.1:8002",
                "--cluster-id",
                "any",
                *self.gateway_options,
            ]
        words += ["--listen", f"127.0.0.1:{7000 + n}", "--http", f"127.0.0.1:{9000 + n}", "--threads", self.threads(n)]
        with open(f"{self.folder}/{n}.log", "a") as log:
            self.processes[n] = subprocess.Popen(
                [os.environ["HUDDLE"], *map(str, words)], stdout=log, stderr=log, group=20000 + n
            )

    def kill(self, n):
        self.processes[n].kill()
        self.processes[n].wait()

    def pause(self, *numbers):
        for n in numbers:
            self.processes[n].send_signal(signal.SIGSTOP)

    def resume(self, *numbers):
        for n in numbers:
            self.processes[n].send_signal(signal.SIGCONT)

    def drop(self, *rules):
        """Replaces the rules. Each is (sender, port), and None stands for any."""
        text = (
            "add table inet cuts\nflush table inet cuts\nadd chain "
            "inet cuts out { type filter hook output priority 0; }\n"
        )
        for sender, port in rules:
            text += "add rule inet cuts out " + (f"meta skgid {20000 + sender} " if sender is not None else "")
            text += (f"tcp dport {port} " if port else "") + "drop\n"
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def client(self, gateway=0, timeout=20):
        return Client(f"127.0.0.1:{7000 + GATEWAY + gateway}", timeout)

    def page(self, n, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(f"http://127.0.0.1:{9000 + n}/{name}", timeout=2).read().decode() or "ok"

    def metrics(self, n):
        return {
            name: float(value) for name, value in re.findall(r"^huddle_(\S+) (\S+)$", self.page(n, "metrics"), re.M)
        }


def status(client):
    return json.loads(client("HUDDLE.STATUS"))


def keys_by_cell(client, prefix, count=400):
    """Names of absent keys, by their home."""
    names, found = [f"{prefix}{number}" for number in range(count)], {}
    assert client("MSET", *(word for name in names for word in (name, ""))) == "OK"
    for name, owner in zip(names, client("HUDDLE.LOCATE", *names), strict=False):
        found.setdefault(owner, []).append(name)
    assert client("DEL", *names) == count
    return found


def main(test):
    """`test` returns whether the bug showed, and what it saw."""
    try:
        showed, seen = test()
    except Exception:
        traceback.print_exc()
        print("the set-up broke")
        sys.exit(2)
    print(seen)
    sys.exit(1 if showed else 0)
