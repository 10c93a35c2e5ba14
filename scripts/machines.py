#!/usr/bin/env python3
"""Measures Huddle, Redis behind twemproxy, and bare sockets across many machines, on a network that you trust.

Start it with the same words on every machine, but for --index. The first --server-machines share the servers,
and the next --client-machines the gateways and the load. Machine N is in zone N % 3, so no cell has two servers on one.
The machines begin each quoted *stage* together, and machine 0 prints its figures.

    machines.py --hosts 'db{}' --index I --dir /data/huddle \\
        --server-machines 9 --servers 36 --client-machines 9 --gateways 36 \\
        'start huddle' 'load huddle builtin:tallow,hours=8 --draw-part' \\
        'play huddle builtin:tallow,hours=8 --draw-part --rate 27000 --moves 4500 --scattered --ramp 20 --seconds 60' \\
        'stop huddle'

A stage is an action, a system (huddle, redis or bare), and options. Those that `--stage-help` doesn't list go to
`huddle server` in a start, and otherwise to `huddle bench`. Processes run until they are stopped, so stages may be
spread over several calls. Each play carries on in its trace where the last one ended.
It injects no faults. Name the machines whose power you will cut with --lose, and run 'revive huddle' there afterwards.
"""

import argparse
import contextlib
import gzip
import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import lab
import machines_ages
import machines_record
import machines_report
import machines_time
from machines_meeting import Meeting

# twemproxy has one thread, so a client's machine runs several, each for a share of the shards.
PROXIES = 6
# A connection's queries take turns, so there are enough for each to have one at a time, as in an application's pool.
CLIENTS_OF_A_GATEWAY = 64
START_SECONDS_MAX = 90
# Each kind has a range of ports, with one for each server, gateway or proxy.
PORTS = "data", "peer", "server-http", "gateway", "gateway-http", "redis", "proxy", "proxy-statistics", "bare", "ages"
BARE = [sys.executable, str(Path(__file__).with_name("bare_network.py"))]


def stage_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="a stage:", allow_abbrev=False)
    parser.add_argument("action", choices=("start", "load", "play", "stop", "revive"))
    parser.add_argument("system", choices=("huddle", "redis", "bare"))
    parser.add_argument("--gateway", type=shlex.split, default=[], help="more words for `huddle gateway`")
    parser.add_argument("--rate", type=float, default=1000, help="queries a second in all")
    parser.add_argument("--moves", type=float, help="items a second in all that are ordered to move")
    parser.add_argument("--ramp", type=int, default=2, help="seconds in which both rise evenly from nothing")
    parser.add_argument("--seconds", type=int, default=20, help="with the ramp")
    parser.add_argument("--step", type=int, default=5, help="seconds in each line")
    parser.add_argument("--delay", type=int, default=5, help="seconds in which the clients draw their traces")
    parser.add_argument("--lose", type=int, nargs="+", default=[], help="servers' machines that nobody waits for")
    return parser


class Machine:
    """This machine's part in one stage."""

    def __init__(self, options: argparse.Namespace, meeting: Meeting, text: str) -> None:
        self.options, self.meet = options, meeting.meet
        self.stage, self.words = stage_parser().parse_known_args(shlex.split(text))
        self.folder: Path = options.dir / self.stage.system
        self.folder.mkdir(parents=True, exist_ok=True)
        self.client: int = options.index - options.server_machines
        self.server_count: int = options.servers // 3 if self.stage.system == "redis" else options.servers
        self.servers = self.gateways = self.proxies = range(0)
        if self.client < 0:
            self.servers = range(options.index, self.server_count, options.server_machines)
        else:
            self.gateways = range(self.client, options.gateways, options.client_machines)
            self.proxies = range(self.client * PROXIES, self.client * PROXIES + min(PROXIES, self.server_count))

    def port(self, kind: str, number: int) -> int:
        width = max(self.options.servers, self.options.gateways, self.options.client_machines * PROXIES)
        return int(self.options.port + 1 + PORTS.index(kind) * width + number)

    def local(self, kind: str, number: int) -> str:
        return f"127.0.0.1:{self.port(kind, number)}"

    def address(self, kind: str, server: int) -> str:
        return f"{self.options.hosts.format(server % self.options.server_machines)}:{self.port(kind, server)}"

    def spawn(self, name: str, *command: object) -> None:
        words = [str(word) for word in command]
        with open(self.folder / f"{name}.log", "a") as log, open(self.folder / f"{name}.process", "w") as record:
            json.dump({"pid": subprocess.Popen(words, stdout=log, stderr=log).pid, "command": words}, record)
            record.flush()
            os.fsync(record)

    def processes(self) -> dict[str, Any]:
        return {file.stem: json.loads(file.read_text()) for file in self.folder.glob("*.process")}

    def start(self) -> None:
        {"huddle": self.start_huddle, "redis": self.start_redis, "bare": self.start_bare}[self.stage.system]()

    def start_huddle(self) -> None:
        program, peers = self.options.program, [self.address("peer", server) for server in range(9)]
        # Processes that share a machine share its cores.
        threads = max(len(os.sched_getaffinity(0)) // len(self.servers or self.gateways), 1)
        os.environ.setdefault("HUDDLE_THREADS", str(threads))
        for server in self.servers:
            words = ["--id", server, "--dir", self.folder / f"server-{server}", "--founders", self.server_count]
            words += ["--coordinators", ",".join(f"{host}={peers[host]}" for host in (0, 4, 8)), "--insecure"]
            words += ["--domain", f"zone-{self.options.index % 3}", "--http", self.local("server-http", server)]
            for kind, prefix in (("data", "--"), ("peer", "--peer-")):
                words += [f"{prefix}listen", f"0.0.0.0:{self.port(kind, server)}"]
                words += [f"{prefix}advertise", self.address(kind, server)]
            self.spawn(f"server-{server}", program, "server", *words, *self.words)
        seeds = f"--seeds={','.join(peers)}"
        if self.options.index == 0:
            subprocess.run([program, "init", seeds, f"--timeout={START_SECONDS_MAX}"], check=True)
        self.meet()
        for gateway in self.gateways:
            words = ["--listen", self.local("gateway", gateway), "--http", self.local("gateway-http", gateway)]
            self.spawn(f"gateway-{gateway}", program, "gateway", "--cluster-id=any", seeds, *words, *self.stage.gateway)
        pages = [f"http://{self.local('gateway-http', gateway)}/ready" for gateway in self.gateways]
        lab.wait_until(lambda: all(map(lab.is_ok, pages)), "the gateways", START_SECONDS_MAX)

    def start_redis(self) -> None:
        for shard in self.servers:
            words: list[object] = ["--port", self.port("redis", shard), "--protected-mode", "no", "--save", ""]
            self.spawn(f"redis-{shard}", "redis-server", *words, *self.words)
        self.meet()
        for share, proxy in enumerate(self.proxies):
            shards = [f"{self.address('redis', it)}:1" for it in range(share, self.server_count, len(self.proxies))]
            lines = [f"listen: {self.local('proxy', proxy)}", "redis: true", "preconnect: true", "hash: murmur"]
            lines += ["distribution: modula", "servers:", *(f" - {shard}" for shard in shards)]
            file = self.folder / f"proxy-{proxy}.yml"
            file.write_text("pool:\n" + "".join(f"  {line}\n" for line in lines))
            words = ["-c", file, "-a", "127.0.0.1", "-s", self.port("proxy-statistics", proxy)]
            self.spawn(f"proxy-{proxy}", "nutcracker", "-o", "/dev/stderr", *words)
        time.sleep(1)

    def start_bare(self) -> None:
        for server in self.servers:
            self.spawn(f"bare-{server}", *BARE, "--listen", self.port("bare", server))
        time.sleep(1)

    def revive(self) -> None:
        for name, process in self.processes().items():
            self.spawn(name, *process["command"])

    def stop(self) -> None:
        """It deletes the data and the logs too."""
        for process in self.processes().values():
            with contextlib.suppress(OSError):
                # Its number may have gone to another process, which wouldn't write to our log.
                if Path(f"/proc/{process['pid']}/fd/1").resolve().parent == self.folder.resolve():
                    os.kill(process["pid"], signal.SIGKILL)
        time.sleep(0.5)
        shutil.rmtree(self.folder)

    def bench(self, *words: object) -> Any:
        command = [self.options.program, "bench", f"--part={self.client}/{self.options.client_machines}"]
        command += ["--replace", "--json", "--histograms"]
        if self.stage.system == "huddle":
            command += ["--gateway", ",".join(self.local("gateway", gateway) for gateway in self.gateways)]
        elif self.stage.system == "redis":
            command += ["--redis", ",".join(self.local("proxy", proxy) for proxy in self.proxies)]
        else:
            servers = (self.address("bare", server) for server in range(self.server_count))
            command = [*BARE, f"--processes={len(self.gateways)}", "--servers", *servers]
        ended = subprocess.run([*command, *map(str, words), *self.words], capture_output=True, text=True)
        notes = [line for line in ended.stderr.splitlines() if "queries/s" not in line and "loading:" not in line]
        return json.loads(ended.stdout or "{}") | {"notes": notes}

    def load(self) -> Any:
        return self.bench("--load-only", "--clients", len(self.gateways)) if self.gateways else None

    def play(self) -> Any:
        stage, found = self.stage, {}
        at = int(self.meet()[0]) + stage.delay
        servers = [self.local("server-http", server) for server in self.servers if stage.system == "huddle"]
        # A gateway that is watched asks every server for its status, so only one in each zone is.
        watched = [it for it in self.gateways if it < 3 and stage.system == "huddle"]
        gateways = [(self.local("gateway-http", it), self.local("gateway", it)) for it in watched]
        with ThreadPoolExecutor() as pool:
            samples = pool.submit(machines_record.record, at, stage.seconds, servers, gateways)
            if self.gateways:
                ages = pool.submit(self.check_ages, at)
                found = self.play_share(at) | {"ages": ages.result()}
        return found | {"machine": self.options.index, "at": at, "samples": samples.result()}

    def check_ages(self, at: int) -> dict[str, int]:
        if self.stage.system != "huddle":
            return {}
        options = self.options
        hosts = (options.hosts.format(options.server_machines + it) for it in range(options.client_machines))
        machines = [(socket.gethostbyname(host), self.port("ages", it)) for it, host in enumerate(hosts)]
        gateways = [self.local("gateway", gateway) for gateway in self.gateways]
        return machines_ages.Sample(self.client, machines, gateways, at, self.stage.seconds).run()

    def play_share(self, at: int) -> Any:
        stage, parts = self.stage, self.options.client_machines
        words = ["--start-at", at, "--rate", stage.rate / parts, "--ramp", stage.ramp]
        if stage.system == "bare":
            return self.bench(*words, "--seconds", stage.seconds)
        # More hours only add to a trace's end.
        bookmark = self.folder / (re.sub(r",hours=\d+", "", Path(self.words[0]).name) + ".next")
        words += ["--load=none", "--from", bookmark.read_text() if bookmark.exists() else 0]
        # Without a warm-up, each part would put off its start to ask for the cluster's totals.
        words += ["--warmup=1", "--seconds", stage.seconds - 1, "--clients", CLIENTS_OF_A_GATEWAY * len(self.gateways)]
        found = self.bench(*words, *(["--force-moves", stage.moves / parts] if stage.moves else []))
        bookmark.write_text(str(found.get("next_query", 0)))
        return found


def carry_out(options: argparse.Namespace, meeting: Meeting, text: str) -> None:
    machine, began = Machine(options, meeting, text), time.time()
    first = machines_record.sample_machine() | machines_record.sample_programs()
    found = getattr(machine, machine.stage.action)()
    if machine.stage.action == "revive":
        return
    took = time.time() - began
    parts = [part for part in meeting.meet(found, machine.stage.lose)[1] if part]
    samples = [first, machines_record.sample_machine() | machines_record.sample_programs()]
    spent = meeting.meet({"machine": options.index, "is_client": machine.client >= 0, "took": took, "samples": samples})
    if options.index == 0:
        print(f"== {text} ({time.time() - began:.0f} s)")
        if machine.stage.action == "play":
            (options.dir / f"play-{found['at']}.json.gz").write_bytes(gzip.compress(json.dumps(parts).encode(), 3))
            machines_report.show(parts, machine.stage.step)
            machines_time.show_play(parts)
        elif machine.stage.action != "stop":
            machines_time.show_stage(spent[1])
        machines_report.show_notes(parts)
        sys.stdout.flush()


def main() -> None:
    if "--stage-help" in sys.argv:
        return stage_parser().print_help()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("stages", nargs="+")
    parser.add_argument("--hosts", required=True, help="a host's name, with {} for its number")
    for name in ("index", "server-machines", "servers", "client-machines", "gateways"):
        parser.add_argument(f"--{name}", type=int, required=True)
    parser.add_argument("--dir", type=Path, required=True, help="for data and logs, and on machine 0 all the figures")
    parser.add_argument("--port", type=int, default=7000, help="the first of up to some thousands")
    parser.add_argument("--program", default=lab.PROGRAM)
    options = parser.parse_args()
    if options.server_machines % 3 or options.servers % 3 or options.servers < max(9, options.server_machines):
        parser.error("--server-machines and --servers must be multiples of three, with at least nine servers")
    lab.prepare()
    machines = options.server_machines + options.client_machines
    meeting = Meeting((options.hosts.format(0), options.port), options.index, set(range(1, machines)))
    for text in options.stages:
        carry_out(options, meeting, text)


if __name__ == "__main__":
    main()
