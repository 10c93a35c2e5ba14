"""What the measuring scripts share: local clusters that clean up, and runs of `huddle bench`.

Only the standard library is needed. Only processes started here are ever signalled.
"""

import contextlib
import ctypes
import json
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

PROGRAM = str(Path(__file__).resolve().parent.parent / "target" / "release" / "huddle")
STARTED = time.monotonic()
# What `huddle bench` reports beside fan-out. A release before 0.8 counts neither.
COSTS = "servers_waited_for", "requests_per_query"
# A key of about six digits, and what capacity charges for each record.
ITEM_OVERHEAD_BYTES = 6 + 16


def prepare():
    """Allows many sockets, and makes SIGTERM clean up as Ctrl-C does."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 1 << 20) if hard > 0 else 10240, hard))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))


def note(text):
    print(f"[{time.monotonic() - STARTED:5.0f} s] {text}", file=sys.stderr, flush=True)


def wait_until(condition, what, seconds=120):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.1)


def is_ok(url):
    with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=1):
        return True


class Connection:
    """Sends Redis commands whose replies are strings, numbers, nil, or lists of those."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=30)
        self.replies = self.socket.makefile("rb")

    def call(self, *words):
        words = [str(word).encode() for word in words]
        bulks = b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)
        self.socket.sendall(b"*%d\r\n" % len(words) + bulks)
        return self.reply()

    def reply(self):
        line = self.replies.readline().decode().rstrip()
        if line[:1] == "*":
            return [self.reply() for _ in range(int(line[1:]))]
        if line == "$-1":
            return None
        if line[:1] not in ("+", ":", "$"):
            raise ConnectionError(line)
        return self.replies.read(int(line[1:]) + 2)[:-2].decode() if line[0] == "$" else line[1:]


def call(address, *words):
    return Connection(address).call(*words)


def cpu_seconds(process):
    """The CPU time so far of a server or a gateway. Linux only."""
    # The process's own clock also counts the threads that have ended.
    clock = ctypes.c_int()
    if error := ctypes.CDLL(None).clock_getcpuclockid(process["pid"], ctypes.byref(clock)):
        raise OSError(error, os.strerror(error))
    return time.clock_gettime(clock.value)


def stolen_seconds():
    """How long this virtual machine's cores have waited for the host's."""
    with contextlib.suppress(OSError), open("/proc/stat") as totals:
        return int(totals.readline().split()[8]) / 100
    return 0


def capacity(items, value_bytes, servers, slack):
    """Room for a server's share of numbered items, and `slack` more."""
    return round(items * (value_bytes + ITEM_OVERHEAD_BYTES) / (servers // 3) * (1 + slack))


def bench(program, *options, on_line=None):
    """Runs `huddle bench` and returns its JSON. `on_line` sees each line of its progress."""
    command = [program, "bench", *map(str, options), "--json"]
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            try:
                for line in process.stderr:
                    if os.environ.get("VERBOSE") or line.startswith(("error", "wrong", "a ", "loaded", "lost")):
                        note("  " + line.rstrip())
                    if on_line:
                        on_line(line)
            except BaseException:
                process.kill()
                raise
        if output.tell() == 0:
            raise RuntimeError(f"this failed: {' '.join(command)[:300]}")
        output.seek(0)
        return json.load(output)


def costs(run):
    """Those figures of a run, in words."""
    servers, requests = ("-" if run.get(name) is None else f"{run[name]:.1f}" for name in COSTS)
    return f"{servers} servers waited for, {requests} requests"


def at_second(second, action):
    """An `on_line` that acts just after that second of a run has begun."""

    def on_line(line):
        if line.split()[:2] == ["measuring", str(second)]:
            time.sleep(0.05)
            action()

    return on_line


class Huddle:
    """A cluster from `huddle up`, in a folder that is removed afterwards."""

    def __init__(self, program, servers, *options):
        self.program = program
        self.folder = tempfile.mkdtemp(prefix="huddle-lab-")
        self.command = [program, "up", "--servers", servers, "--dir", self.folder, "--port", 0, *options]
        self.restarted, self.servers, self.gateways = {}, {}, []

    def __enter__(self):
        self.up = subprocess.Popen([str(word) for word in self.command], stdout=subprocess.PIPE)
        try:
            if not self.up.stdout.readline().startswith(b"ready"):
                raise RuntimeError("huddle up failed")
        except BaseException:
            self.__exit__()
            raise
        manifest = json.loads(Path(self.folder, "cluster.json").read_text())
        self.servers = {server["id"]: server for server in manifest["servers"]}
        self.gateways = manifest["gateways"]
        self.addresses = ",".join(gateway["address"] for gateway in self.gateways)
        return self

    def __exit__(self, *_):
        for process in self.restarted.values():
            process.kill()
            process.wait()
        self.up.terminate()
        self.up.wait()
        shutil.rmtree(self.folder, ignore_errors=True)

    def call(self, *words):
        return call(self.gateways[0]["address"], *words)

    def status(self):
        return json.loads(self.call("HUDDLE.STATUS"))

    def is_whole(self):
        """Whether every seated server is ready, and every cell has a leader."""
        seated = [server for server in self.status()["servers"] if server["cell"] is not None]
        leaders = sum(bool(server.get("leads")) for server in seated)
        return all(server.get("ready") for server in seated) and leaders * 3 == len(seated)

    def busiest(self, leads):
        """The id of the leader, or of the busier follower, in the cell that has served most."""
        seated = [server for server in self.status()["servers"] if server["cell"] is not None]
        served = {}
        for server in seated:
            served[server["cell"]] = served.get(server["cell"], 0) + server["items_served"]
        chosen = [server for server in seated if server["leads"] == leads]
        return max(chosen, key=lambda server: (served[server["cell"]], server["items_served"]))["id"]

    def signal(self, server, number):
        os.kill(self.servers[server]["pid"], number)

    def restart(self, server):
        """Runs the command of a server that has been killed."""
        if server in self.restarted:
            self.restarted[server].wait()
        with open(Path(self.folder, "logs", f"server-{server}.log"), "ab") as log:
            process = subprocess.Popen(self.servers[server]["command"], stdout=log, stderr=log)
        self.restarted[server], self.servers[server]["pid"] = process, process.pid

    def freeze(self):
        """Stops every process, so that it takes nothing from another system's run."""
        for process in [*self.gateways, *self.servers.values()]:
            os.kill(process["pid"], signal.SIGSTOP)

    def thaw(self):
        for process in [*self.servers.values(), *self.gateways]:
            os.kill(process["pid"], signal.SIGCONT)
        # Leases that ran out meanwhile bring elections, which must not fall into a measurement.
        time.sleep(2)
        wait_until(self.is_whole, "the cluster to be whole")


class Redis:
    """Separate stock Redis servers, with no persistence."""

    def __init__(self, servers):
        self.count, self.processes = servers, []

    def options(self, port):
        return ["--port", str(port), "--bind", "127.0.0.1", "--save", "", "--appendonly", "no"]

    def __enter__(self):
        try:
            addresses = []
            for port in free_ports(self.count):
                options = self.options(port)
                self.processes.append(subprocess.Popen(["redis-server", *options], stdout=subprocess.DEVNULL))
                addresses.append(f"127.0.0.1:{port}")
            for address, process in zip(addresses, self.processes):
                wait_until(lambda: is_served_by(address, process), f"Redis at {address}", 30)
        except BaseException:
            self.__exit__()
            raise
        self.addresses = ",".join(addresses)
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def freeze(self):
        for process in self.processes:
            process.send_signal(signal.SIGSTOP)

    def thaw(self):
        for process in self.processes:
            process.send_signal(signal.SIGCONT)


class RedisCluster(Redis):
    """A stock Redis Cluster. The primaries come first in `addresses`."""

    def __init__(self, primaries, replicas_each=0):
        super().__init__(primaries * (1 + replicas_each))
        self.replicas_each, self.folder = replicas_each, tempfile.TemporaryDirectory()

    def options(self, port):
        bus_port, = free_ports(1)
        return [*super().options(port), "--dir", self.folder.name, "--dbfilename", f"{port}.rdb",
                "--cluster-enabled", "yes", "--cluster-port", str(bus_port), "--cluster-config-file", f"{port}.conf"]

    def __enter__(self):
        nodes = super().__enter__().addresses.split(",")
        try:
            subprocess.run(["redis-cli", "--cluster", "create", *nodes, "--cluster-yes", "--cluster-replicas",
                            str(self.replicas_each)], check=True, stdout=subprocess.DEVNULL, timeout=120)
            wait_until(lambda: all("cluster_state:ok" in call(node, "CLUSTER", "INFO") for node in nodes), "its slots")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        super().__exit__()
        self.folder.cleanup()


@contextlib.contextmanager
def twemproxy(redis):
    """One twemproxy in front of all of `redis`'s servers: its address and its process id."""
    port, statistics_port = free_ports(2)
    address = f"127.0.0.1:{port}"
    lines = [f"listen: {address}", "redis: true", "preconnect: true", "hash: murmur", "distribution: modula"]
    lines += ["servers:", *(f" - {shard}:1" for shard in redis.addresses.split(","))]

    def answers():
        with contextlib.suppress(OSError):
            return call(address, "PING") and proxy.poll() is None

    with tempfile.NamedTemporaryFile("w") as file:
        print("pool:", *lines, sep="\n  ", file=file, flush=True)
        command = ["nutcracker", "-c", file.name, "-a", "127.0.0.1", "-s", str(statistics_port), "-o", os.devnull]
        with subprocess.Popen(command) as proxy:
            try:
                wait_until(answers, "twemproxy", 30)
                yield address, proxy.pid
            finally:
                proxy.terminate()


def is_served_by(address, process):
    """Somebody else's Redis may have taken the port, and must not be written to."""
    try:
        return f"process_id:{process.pid}" in call(address, "INFO", "server").split()
    except OSError:
        return False


def free_ports(count):
    """Ports below those that the system gives to outgoing connections.

    On Linux each stays reserved until this process ends, as in `tools/launch/src/ports.rs`. A server can listen
    there, but no search finds it again, even before that server has started or after it has died.
    """
    for port in random.sample(range(10_000, 32_768), 22_768):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
            if sys.platform == "linux":
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.detach()
        yield port
        count -= 1
        if count == 0:
            return
