#!/usr/bin/env python3
"""Compares builds of Huddle, and Redis behind twemproxy, in an open loop on separate machines.

Start it with the same words on every machine, but for --index. The first --servers machines are
servers, and the next --clients run a gateway (or the proxies) and `huddle bench`. Machine 0 keeps
the others in step, and prints the figures. Use it only on a network that you trust.

    peak.py --hosts 'db{}' --index I --servers 48 --clients 12 --dir /data/huddle \\
        'builtin:bazaar,scale=0.4,hours=2 --rate 8000' \\
        'builtin:bazaar,scale=0.4,hours=2 --rate 8000 --program ./older-huddle' \\
        'builtin:bazaar,scale=0.4,hours=2 --rate 8000 --twemproxy' \\
        'builtin:flash,scale=0.4 --rate 24000 --climb --seconds 60 --server="--placement hash"'

Each quoted *run* starts a new cluster, loads it, and plays its trace. `peak.py --run-help` lists a
run's options. It destroys no machine: name those that you will with --lose, in the last run, and it
says when that run starts, and leaves their figures out.
"""

import argparse
import contextlib
import json
import os
import shlex
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

import lab
import machines
import peak_report

MEETING_SECONDS_MAX = 300
# `huddle bench` waits 5 s for its last answers, and may then read back what it wrote.
END_SECONDS_MAX = 45


def run_parser():
    parser = argparse.ArgumentParser(prog="a run:", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("trace")
    parser.add_argument("--rate", type=float, help="queries a second in all; without it, a closed loop")
    parser.add_argument("--climb", action="store_true", help="rise evenly to that rate, over the whole run")
    parser.add_argument("--warmup", type=int, default=15, help="seconds that the last line leaves out")
    parser.add_argument("--seconds", type=int, default=20, help="seconds after those")
    parser.add_argument("--step", type=int, default=5, help="seconds in each line")
    parser.add_argument("--value-bytes", type=int, default=2048, help="of every item")
    parser.add_argument("--whole", action="store_true", help="load every item, draw parts, and read back the writes")
    parser.add_argument("--delay", type=int, default=6, help="seconds in which a client makes its trace again")
    parser.add_argument("--lose", type=int, nargs="+", default=[], help="machines that you will destroy in this run")
    parser.add_argument("--slow-ms", type=int, help="say what the queries that took this long waited for")
    parser.add_argument("--twemproxy", action="store_true", help="Redis behind twemproxy, instead of Huddle")
    parser.add_argument("--program", help="another build, for the servers and gateways")
    parser.add_argument("--env", action="append", default=[], metavar="NAME=VALUE", help="for those processes")
    for name in ("server", "gateway", "bench"):
        parser.add_argument(f"--{name}", type=shlex.split, default=[], help=f"more words for `huddle {name}`")
    return parser


class Meeting:
    """A barrier for all machines. Machine 0 learns what each has to say."""

    def __init__(self, options):
        self.is_host = options.index == 0
        if self.is_host:
            count = options.servers + options.clients - 1
            with socket.create_server(("", options.port - 1), backlog=count) as listener:
                listener.settimeout(MEETING_SECONDS_MAX)
                sockets = [listener.accept()[0] for _ in range(count)]
        else:
            sockets = [connect((machines.host_of(options, 0), options.port - 1))]
        for one in sockets:
            one.settimeout(MEETING_SECONDS_MAX)
        links = [one.makefile("rw") for one in sockets]
        if self.is_host:
            self.links = dict(sorted((int(link.readline()), link) for link in links))
        else:
            self.links = {0: links[0]}
            print(options.index, file=links[0], flush=True)

    def forget(self, indices):
        self.links = {index: link for index, link in self.links.items() if index not in indices}

    def meet(self, own=None):
        """Returns machine 0's time when the last one came, and on machine 0 all that was said."""
        if not self.is_host:
            print(json.dumps(own), file=self.links[0], flush=True)
            return float(self.links[0].readline()), []
        said = [own, *(json.loads(link.readline()) for link in self.links.values())]
        now = time.time()
        for link in self.links.values():
            print(now, file=link, flush=True)
        return now, said


def connect(address):
    for _ in range(MEETING_SECONDS_MAX):
        with contextlib.suppress(OSError):
            return socket.create_connection(address, timeout=5)
        time.sleep(1)
    raise TimeoutError(f"nobody answers at {address}")


class Machine:
    """This machine's part in one run."""

    def __init__(self, options, run, cleanup):
        self.options, self.run, self.cleanup = options, run, cleanup
        self.is_server = options.index < options.servers
        self.log = cleanup.enter_context(open(options.dir / "log", "w"))

    def start(self, role, *words, program=None, stdout=None):
        """Starts one of the roles of `machines.py`, until the end of the run."""
        shared = [f"--{name}={getattr(self.options, name)}" for name in ("hosts", "first", "servers", "port")]
        shared.append(f"--program={program or self.run.program or self.options.program}")
        command = [sys.executable, machines.__file__, role, *shared, *map(str, words)]
        environment = os.environ | dict(pair.split("=", 1) for pair in self.run.env)
        process = subprocess.Popen(command, stdout=stdout or self.log, stderr=self.log, env=environment)
        self.cleanup.callback(lambda: (process.kill(), process.wait()))
        return process

    def start_server(self):
        if self.run.twemproxy:
            self.start("redis")
            return time.sleep(1)
        folder = self.options.dir / "server"
        shutil.rmtree(folder, ignore_errors=True)
        self.start("server", "--id", self.options.index, "--dir", folder, "--", *self.run.server)
        if self.options.index == 0:
            self.start("init").wait(MEETING_SECONDS_MAX)

    def start_gateway(self):
        if self.run.twemproxy:
            for proxy in range(machines.PROXIES):
                self.start("twemproxy", "--id", proxy, "--dir", self.options.dir)
        else:
            self.start("gateway", "--", *self.run.gateway)
        time.sleep(2)
        if self.run.slow_ms:
            settings = ["slowlog-log-slower-than", self.run.slow_ms * 1000, "slowlog-max-len", 10000]
            lab.Connection(f"127.0.0.1:{self.options.port}").call("CONFIG", "SET", *settings)

    def bench(self, *words, seconds_max, at=0):
        """Every build is measured by the same one, unless its own library is to be used."""
        part = f"{self.options.index - self.options.servers}/{self.options.clients}"
        program = None if "--direct" in self.run.bench else self.options.program
        target = ["--twemproxy"] * self.run.twemproxy
        words = [self.run.trace, "--value-bytes", self.run.value_bytes, *["--draw-part"] * self.run.whole, *words]
        process = self.start(
            "client", "--part", part, "--at", at, *target, "--", *words, program=program, stdout=subprocess.PIPE
        )
        with contextlib.suppress(subprocess.TimeoutExpired, ValueError):
            return json.loads(process.communicate(timeout=seconds_max)[0])

    def play(self, at):
        run, seconds = self.run, self.run.warmup + self.run.seconds
        words = ["--load", "none", "--warmup", run.warmup, "--seconds", run.seconds, *run.bench]
        if run.whole:
            words.append("--read-back")
        if "--clients" not in words:
            words += ["--clients", 8]
        if run.rate:
            words += ["--rate", run.rate / self.options.clients, "--ramp", seconds if run.climb else run.warmup * 0.6]
        return self.bench(*words, at=at, seconds_max=run.delay + seconds + END_SECONDS_MAX)


def carry_out(options, run, meeting):
    """Returns what every machine found, on machine 0."""
    with contextlib.ExitStack() as cleanup:
        machine = Machine(options, run, cleanup)
        if machine.is_server:
            machine.start_server()
        meeting.meet()
        if not machine.is_server:
            machine.start_gateway()
            load = "all" if run.whole else "read"
            machine.bench("--load", load, "--load-only", "--clients", 8, seconds_max=MEETING_SECONDS_MAX - 30)
        at = int(meeting.meet()[0]) + run.delay
        if meeting.is_host and run.lose:
            print(f"second 0 is at {at}", file=sys.stderr, flush=True)
        recorder = machine.start(
            "record", "--at", at, "--seconds", run.warmup + run.seconds, "--step", 1, stdout=subprocess.PIPE
        )
        found = {"is_server": machine.is_server, "bench": None if machine.is_server else machine.play(at)}
        found |= json.loads(recorder.communicate()[0])
        found["slow"] = [] if machine.is_server or not run.slow_ms else slow_queries(options, at + run.warmup)
        # If an unplanned loss of a machine breaks the meeting, the others' figures are still on their disks.
        (options.dir / "found.json").write_text(json.dumps(found))
        meeting.forget(run.lose)
        return meeting.meet(found)[1]


def slow_queries(options, since):
    """What the gateway's SLOWLOG says of each: its fan-out, and the server that it waited for longest."""
    entries = lab.Connection(f"127.0.0.1:{options.port}").call("SLOWLOG", "GET", -1)
    described = [(dict(pair.split("=") for pair in entry[5].split()), entry) for entry in entries]
    return [fields | {"micros": entry[2]} for fields, entry in described if int(entry[1]) >= since]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    if "--run-help" in sys.argv:
        return run_parser().print_help()
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--hosts", required=True, help="a host's name, with {} for its number")
    parser.add_argument("--first", type=int, default=0, help="the number in the name of machine 0's host")
    for name in ("index", "servers", "clients"):
        parser.add_argument(f"--{name}", type=int, required=True)
    parser.add_argument("--dir", type=Path, required=True, help="for a server's data, and each machine's log and latest figures")
    parser.add_argument("--port", type=int, default=7000, help="the one before it and the next 20 are used too")
    parser.add_argument("--program", default=lab.PROGRAM)
    options = parser.parse_args()
    runs = [run_parser().parse_args(shlex.split(text)) for text in options.runs]
    lab.prepare()
    options.dir.mkdir(parents=True, exist_ok=True)
    meeting = Meeting(options)
    for text, run in zip(options.runs, runs, strict=True):
        found = carry_out(options, run, meeting)
        if found:
            print(f"== {text}")
            peak_report.show(run, found)
            sys.stdout.flush()
        meeting.meet()


if __name__ == "__main__":
    main()
