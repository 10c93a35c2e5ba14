"""Samples one machine of `machines.py` every second: its CPU and packets, and its servers' and gateways' counters."""

import collections
import contextlib
import os
import re
import time
import urllib.request
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import lab

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SERVER_METRICS = re.compile(
    r"^huddle_server_(cell|leads|term|connections|cpu_micros|visits|items_served|items_arrived|pings|check_messages"
    r"|peer_messages_sent|bundle_pushed|bundle_fences|bundle_bytes|sync_duration_seconds_\w+)(?:_total)? (.+)",
    re.MULTILINE,
)
GATEWAY_METRICS = re.compile(r"^huddle_(\w+?)(?:_total)? (.+)", re.MULTILINE)


def record(at: int, seconds: int, servers: list[str], gateways: list[tuple[str, str]]) -> list[dict[str, Any]]:
    """A server is given by its HTTP address, and a gateway by that and its clients' address."""
    samples = []
    for second in range(seconds + 1):
        time.sleep(max(at + second - time.time(), 0))
        sample = sample_machine() | sample_programs()
        sample["servers"] = [scrape(address, SERVER_METRICS) for address in servers]
        sample["gateways"] = [scrape(address, GATEWAY_METRICS) for address, _ in gateways]
        sample["slow"] = [query for _, address in gateways for query in take_slow_queries(address)]
        samples.append(sample)
    return samples


def sample_machine() -> dict[str, Any]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    tcp = {name: int(values[names.index(name)]) for name in ("OutSegs", "RetransSegs", "ActiveOpens")}
    whole = TICKS_PER_SECOND * (os.cpu_count() or 1)
    busy, stolen = (round(count / whole, 3) for count in (sum(ticks) - ticks[3] - ticks[4], ticks[7]))
    idle, on_disk = (round(count / whole, 3) for count in ticks[3:5])
    shares = {"busy": busy, "stolen": stolen, "idle": idle, "on_disk": on_disk}
    return {"machine": shares | tcp, "time": time.time(), "cores": os.cpu_count()}


def sample_programs() -> dict[str, Any]:
    """The seconds of CPU of all processes of each name, those in the kernel, and the largest one's own bytes."""
    kernel: dict[str, float] = collections.defaultdict(float)
    cpu: dict[str, float] = collections.defaultdict(float)
    memory: dict[str, int] = collections.defaultdict(int)
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):
            program, first_word, *_ = (folder / "cmdline").read_text().replace(" ", "\0").split("\0")
            name = first_word if first_word in ("server", "gateway", "bench") else Path(program).name
            fields = (folder / "stat").read_text().rpartition(")")[2].split()
            cpu[name] += (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
            kernel[name] += int(fields[12]) / TICKS_PER_SECOND
            _, resident, shared, *_ = map(int, (folder / "statm").read_text().split())
            memory[name] = max(memory[name], (resident - shared) * os.sysconf("SC_PAGE_SIZE"))
    busy = [name for name, seconds in cpu.items() if seconds > 0.2]
    kinds: dict[str, Mapping[str, float]] = {"cpu": cpu, "kernel": kernel, "memory": memory}
    return {kind: {name: round(of[name], 2) for name in busy} for kind, of in kinds.items()}


def scrape(address: str, metrics: re.Pattern[str]) -> dict[str, float]:
    with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{address}/metrics", timeout=0.5) as page:
        return {name: round(float(value), 3) for name, value in metrics.findall(page.read().decode())}
    return {}


def take_slow_queries(address: str) -> list[dict[str, str]]:
    """What the gateway's SLOWLOG says of its latest: their fan-out, and the server that each waited for longest."""
    with contextlib.suppress(OSError, ValueError):
        connection = lab.Connection(address)
        entries = connection.call("SLOWLOG", "GET", 10)
        connection.call("SLOWLOG", "RESET")
        reads = (entry for entry in entries if entry[3][0].upper() == "HUDDLE.FETCH")
        return [dict(pair.split("=") for pair in entry[5].split()) | {"micros": entry[2]} for entry in reads]
    return []
