#!/usr/bin/env python3
"""Runs one machine's part of a measurement across many machines, on a network that you trust.

The hosts are numbered: with --hosts 'db{}', server 7 runs on db7. Start each part however you
reach your machines. Words after -- go to `huddle server` or `huddle bench`.

    machines.py server --hosts 'db{}' --id 7 --servers 400 --dir /data/huddle -- --placement hash
    machines.py init --hosts 'db{}'
    machines.py gateway --hosts 'db{}'
    machines.py client --at UNIX_SECONDS --part 3/40 -- builtin:tallow --rate 150 > client-3.json
    machines.py merge client-*.json

    machines.py record --at UNIX_SECONDS --seconds 40 > server-7.json     # `merge` takes these too

For Redis, start `machines.py redis` on each server's machine, and give the clients --redis. Or start
`machines.py twemproxy --id P --dir DIR`, for P from 0 to 3, on each client's, and give it --twemproxy.
`peak.py` runs whole comparisons out of these parts.

A second cluster can share the machines under another --port. Its gateway listens on that port.
"""

import argparse
import contextlib
import json
import os
import re
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import lab
from machines_report import merge

# twemproxy has one thread, so a client's machine runs several, each for a share of the servers.
PROXIES = 4


def host_of(options, server):
    return options.hosts.format(options.first + server)


def ports(options):
    return options.port + 1, options.port + 2


def coordinators(options):
    """In three different cells, where there are so many."""
    return [0, 3, 6] if options.servers >= 9 else [0, 1, 2]


def server(options, more):
    (data, peer), host = ports(options), host_of(options, options.id)
    hosts = ",".join(f"{id}={host_of(options, id)}:{peer}" for id in coordinators(options))
    words = ["--id", options.id, "--dir", options.dir, "--founders", options.servers, "--coordinators", hosts]
    words += ["--listen", f"0.0.0.0:{data}", "--advertise", f"{host}:{data}", "--insecure"]
    words += ["--peer-listen", f"0.0.0.0:{peer}", "--peer-advertise", f"{host}:{peer}"]
    pid_file(options).write_text(str(os.getpid()))
    become(options, "server", *words, "--http", f"127.0.0.1:{options.port + 3}", *more)


def seeds(options):
    return ",".join(f"{host_of(options, id)}:{ports(options)[1]}" for id in range(3))


def init(options, more):
    become(options, "init", "--seeds", seeds(options), *more)


def gateway(options, more):
    listen = ["--listen", f"0.0.0.0:{options.port}", "--insecure"]
    become(options, "gateway", "--cluster-id=any", "--seeds", seeds(options), *listen, *more)


def client(options, more):
    start = ["--start-at", int(options.at)] if options.at else []
    target = ["--gateway", f"{options.gateway}:{options.port}"]
    if options.redis:
        target = ["--redis", ",".join(redis_addresses(options))]
    if options.twemproxy:
        target = ["--redis", ",".join(proxy_address(options, proxy) for proxy in range(PROXIES))]
    become(options, "bench", *target, "--part", options.part, "--json", "--histograms", *start, *more)


def redis(options, more):
    words = ["--port", str(options.port + 4), "--protected-mode", "no", "--save", "", "--appendonly", "no"]
    os.execvp("redis-server", ["redis-server", *words, *more])


def redis_addresses(options):
    return [f"{host_of(options, id)}:{options.port + 4}" for id in range(options.servers)]


def proxy_address(options, proxy):
    return f"127.0.0.1:{options.port + 5 + proxy}"


def twemproxy(options, more):
    pool = {"listen": proxy_address(options, options.id), "redis": "true", "preconnect": "true"}
    pool |= {"hash": "murmur", "distribution": "modula", "servers": ""}
    lines = [f"  {name}: {value}" for name, value in pool.items()]
    lines += [f"   - {address}:1" for address in redis_addresses(options)[options.id :: PROXIES]]
    file = Path(options.dir, f"proxy-{options.id}.yml")
    file.write_text("\n".join(["pool:", *lines, ""]))
    stats_port = options.port + 5 + PROXIES + options.id
    os.execvp("nutcracker", ["nutcracker", "-c", file, "-s", str(stats_port), "-o", "/dev/stderr", *more])


def record(options, _):
    """Samples this machine, and its server if one answers, every --step seconds, from --at for --seconds."""
    samples = []
    for turn in range(int(options.seconds // options.step) + 1):
        time.sleep(max(options.at + turn * options.step - time.time(), 0))
        samples.append(sample_machine())
        with contextlib.suppress(OSError):
            samples[-1] |= sample_server(options)
    print(json.dumps({"samples": samples}))


def sample_machine():
    user, nice, system, _idle, _waiting, *interrupts = map(int, Path("/proc/stat").read_text().split()[1:8])
    return {
        "time": time.time(),
        "machine_micros": (user + nice + system + sum(interrupts)) * 10**6 // os.sysconf("SC_CLK_TCK"),
    }


def sample_server(options):
    with urllib.request.urlopen(f"http://127.0.0.1:{options.port + 3}/metrics", timeout=0.8 * options.step) as page:
        metrics = re.findall(r"^huddle_server_(\w+?)(?:_total)? (\d+)$", page.read().decode(), re.MULTILINE)
    status = Path(f"/proc/{pid_file(options).read_text()}/status").read_text()
    own_bytes = int(re.search(r"RssAnon:\s+(\d+)", status)[1]) * 1024
    return {name: int(value) for name, value in metrics} | {"own_bytes": own_bytes}


def pid_file(options):
    return Path(tempfile.gettempdir(), f"huddle-server-{options.port}.pid")


def ready(options, _):
    """Run this just after starting a server. It says how long the server took, in two steps."""
    began = time.monotonic()
    for path in ("health", "ready"):
        lab.wait_until(lambda: is_ok(f"http://127.0.0.1:{options.port + 3}/{path}"), path, 3600)
        print(f"{path} after {time.monotonic() - began:.1f} s, at {time.time():.0f}", flush=True)


def is_ok(url):
    with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=1):
        return True


def become(options, *words):
    os.execv(options.program, [options.program, *map(str, words)])


def main():
    parts = {part.__name__: part for part in (server, init, ready, gateway, redis, twemproxy, client, record, merge)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("role", choices=parts)
    parser.add_argument("--hosts", help="a host's name, with {} for its number")
    parser.add_argument("--first", type=int, default=0, help="the number in the name of server 0's host")
    parser.add_argument("--id", type=int)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--dir")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--gateway", default="127.0.0.1", help="the host of a client's gateway")
    parser.add_argument("--part", default="0/1")
    parser.add_argument("--at", type=float, default=0, help="when a client, or a record, starts")
    parser.add_argument("--seconds", type=float, default=10, help="how long a record is")
    parser.add_argument("--redis", action="store_true", help="a client measures Redis on the servers' machines")
    parser.add_argument("--twemproxy", action="store_true", help="the same, through this machine's proxies")
    parser.add_argument("--step", type=int, default=10, help="seconds in each merged line")
    parser.add_argument("--warmup", type=int, default=0, help="seconds that the last merged line leaves out")
    parser.add_argument("--program", default=lab.PROGRAM)
    words = sys.argv[1:]
    split = words.index("--") if "--" in words else len(words)
    options, files = parser.parse_known_args(words[:split])
    lab.prepare()
    parts[options.role](options, files + words[split + 1 :])


if __name__ == "__main__":
    main()
