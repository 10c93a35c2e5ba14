#!/usr/bin/env python3
"""Measures answers through surges of load, and through faults at 70% of capacity.

    sudo taskset -c 0-7 scripts/overload.py gateway servers network faults crowd [--workload bazaar] [--library]

  gateway, servers, network   that part is the limit; it is offered 2 and 5 times its capacity, for 6 s each
  faults                      the busiest leader is paused, cut off and killed, and the gateway is paused
  crowd                       closed loops of 100 and 1,500 clients
  many                        48 servers and 70 gateways get twice their capacity, and then lose a leader (32 cores)

It needs eight cores, `nft`, and root for a network of its own. Servers, gateways and clients each get their own cores; with
--library, the clients also get the gateways'. Capacity is the best of two closed loops. A query counts in the second
in which its right answer arrives. The p99 is *back* from the first second in which it is within
twice its usual, which is the median of the seconds before any trouble, or 5 ms if that is more.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

import lab

WORKLOADS = {"tallow": "builtin:tallow,scale=0.03,hours=12", "bazaar": "builtin:bazaar,scale=0.03,hours=12"}
USUAL_SHARE = 0.7
CALM_SECONDS, SURGE_SECONDS = 6, 6
USUAL_P99_MS_MIN = 5
NETWORK = "tbf rate 800mbit burst 256kb limit 1000000"


class Trial:
    """A cluster on its cores, and the clients that load it."""

    def __init__(self, options, cluster, cores, value_bytes):
        self.options, self.cluster, self.value_bytes = options, cluster, value_bytes
        server_cores, gateway_cores, self.client_cores = cores
        for processes, allowed in (cluster.servers.values(), server_cores), (cluster.gateways, gateway_cores):
            for thread in [name for process in processes for name in os.listdir(f"/proc/{process['pid']}/task")]:
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), allowed)
        if options.library:
            self.client_cores = gateway_cores + self.client_cores
        self.clients, self.position, self.wrong_answers = options.clients or (12 if options.library else 100), 0, 0
        self.finish(self.begin("--load-only", "--clients", 4))

    def begin(self, *words):
        command = ["taskset", "-c", ",".join(map(str, self.client_cores)), self.options.program, "bench"]
        command += [self.options.trace or WORKLOADS[self.options.workload], "--gateway", self.cluster.addresses, "--json"]
        command += ["--value-bytes", self.value_bytes, *["--direct"] * self.options.library, *words]
        return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def finish(self, bench):
        output, usage = bench.stdout.read(), os.wait4(bench.pid, 0)[2]
        result = json.loads(output or "{}") | {"peak_bytes": usage.ru_maxrss << 10}
        self.wrong_answers += result.get("wrong_answers", 0)
        return result

    def closed_loop(self, clients, warmup=1, seconds=3):
        words = "--load", "none", "--from", self.position, "--clients", clients, "--warmup", warmup, "--seconds", seconds
        result = self.finish(self.begin(*words))
        self.position = result["next_query"]
        return result

    def capacity(self):
        rates = [self.closed_loop(self.clients, warmup=warmup)["queries_per_second"] for warmup in (4, 1)]
        return max(rates)

    def play(self, loads, faults=(), lead_seconds=3):
        """Offers each (rate, from, to), the usual load first, and does each (second, action). Gives each load's
        result, and the answers that arrived in each second."""
        start, parts = int(time.time()) + lead_seconds, min(2, len(loads))
        benches = [
            self.begin("--load", "none", "--warmup", 0, "--histograms", "--clients", self.clients, "--rate", int(rate),
                       "--part", f"{min(index, 1)}/{parts}", "--from", self.position // parts,
                       "--start-at", start + first, "--seconds", last - first)
            for index, (rate, first, last) in enumerate(loads)
        ]
        for second, action in faults:
            time.sleep(max(0, start + second - time.time()))
            action()
        results, arrived = [self.finish(bench) for bench in benches], [0.0] * (loads[0][2] + 60)
        for result in results:
            for second, row in enumerate(result["timeline"], round(result["started_unix_seconds"] - start)):
                for micros, count in row["read_waits"]:
                    whole, part = divmod(micros / 1e6, 1)
                    arrived[second + int(whole)] += count * (1 - part)
                    arrived[second + int(whole) + 1] += count * part
        self.position = results[0]["next_query"] * parts
        if self.options.verbose:
            print("  answers", *[round(count) for count in arrived[: loads[0][2]]])
            print("  fan-out", *[round(row["fanout"], 1) for row in results[0]["timeline"][::3]])
            for name in lab.COSTS:
                print(f"  {name}", *[round(row.get(name) or 0, 1) for row in results[0]["timeline"][::3]])
            print("  p99, ms", *["-" if row["read_errors"] else round(row["p99_ms"]) for row in results[0]["timeline"]])
        return results, arrived

    def terms(self):
        """Each election adds one to this."""
        servers = self.cluster.status()["servers"]
        return sum({server["cell"]: server["term"] for server in sorted(servers, key=lambda it: it["term"])}.values())

    def gateway_peak_bytes(self):
        statuses = [Path(f"/proc/{gateway['pid']}/status").read_text() for gateway in self.cluster.gateways]
        return max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10 for status in statuses)


@contextlib.contextmanager
def trial(options, servers=12, split=(3, 4), gateways=1, value_bytes=2048):
    """`split` says which of the cores are the servers', the gateways' and the clients'."""
    cores = sorted(os.sched_getaffinity(0))
    words = "--placement", options.placement, "--threads", 1, "--gateways", gateways, "--gateway-arg=--threads=1"
    with lab.Huddle(options.program, servers, *words) as cluster:
        begun = Trial(options, cluster, (cores[: split[0]], cores[split[0] : split[1]], cores[split[1] :]), value_bytes)
        yield begun
        if begun.wrong_answers:
            sys.exit(f"{begun.wrong_answers} wrong answers")


def seconds_until_back(timeline, usual_ms, trouble_ends):
    limit = 2 * max(usual_ms, USUAL_P99_MS_MIN)
    after = timeline[trouble_ends : trouble_ends + CALM_SECONDS]
    return next((second for second, row in enumerate(after) if row["p99_ms"] <= limit), "never")


def usual_p99_ms(timeline):
    return statistics.median(row["p99_ms"] for row in timeline[1:CALM_SECONDS])


def surges(trial):
    capacity, terms, period = trial.capacity(), trial.terms(), SURGE_SECONDS + CALM_SECONDS
    begins = {times: CALM_SECONDS + index * period for index, times in enumerate((2, 5))}
    loads = [((times - USUAL_SHARE) * capacity, begin, begin + SURGE_SECONDS) for times, begin in begins.items()]
    results, arrived = trial.play([(USUAL_SHARE * capacity, 0, CALM_SECONDS + 2 * period), *loads])
    timeline = results[0]["timeline"]
    usual_ms = usual_p99_ms(timeline)
    figures = [f"capacity {capacity:.0f}, p99 {usual_ms:.0f} ms"]
    for times, begin in begins.items():
        share = statistics.mean(arrived[begin : begin + SURGE_SECONDS]) / capacity
        figures.append(f"{times}x {share:.0%}, back in {seconds_until_back(timeline, usual_ms, begin + SURGE_SECONDS)}")
    peak_bytes = results[-1]["peak_bytes"] if trial.options.library else trial.gateway_peak_bytes()
    return f"{'; '.join(figures)}; {peak_bytes >> 20} MiB; {trial.terms() - terms} elections"


def gateway(options):
    with trial(options) as it:
        return surges(it)


def servers(options):
    with trial(options, servers=24, split=(1, 4), gateways=3, value_bytes=256) as it:
        return surges(it)


def network(options):
    with trial(options, value_bytes=512) as it:
        subprocess.run("ip link set lo mtu 16000".split(), check=True)
        subprocess.run(f"tc qdisc add dev lo root {NETWORK}".split(), check=True)
        try:
            return surges(it)
        finally:
            subprocess.run("tc qdisc del dev lo root && ip link set lo mtu 65536", shell=True, check=True)


def pause(pid, seconds):
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)


def cut_off(pid, seconds):
    """Drops every packet of the sockets that the process has now."""
    sockets = subprocess.run(["ss", "-tanpH"], check=True, capture_output=True, text=True).stdout.splitlines()
    ports = ", ".join({line.split()[3].rsplit(":", 1)[1] for line in sockets if f"pid={pid}," in line})
    rules = f"type filter hook input priority 0; tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop;"
    subprocess.run(["nft", f"table ip cut {{ chain arriving {{ {rules} }}; }}"], check=True)
    time.sleep(seconds)
    subprocess.run(["nft", "delete table ip cut"], check=True)


def faults(options):
    with trial(options) as it:
        def leader():
            return it.cluster.servers[it.cluster.busiest(leads=True)]["pid"]

        # Each with the seconds until the load could be served again.
        troubles = {
            "paused": (lambda: pause(leader(), 2), 0),
            "cut off": (lambda: cut_off(leader(), 2), 0),
            "gateway paused": (lambda: pause(it.cluster.gateways[0]["pid"], 1), 1),
            "killed": (lambda: os.kill(leader(), signal.SIGKILL), 0),
        }
        if options.library:
            del troubles["gateway paused"]
        capacity, period = it.capacity(), CALM_SECONDS + 1
        begins = [CALM_SECONDS + index * period for index in range(len(troubles))]
        actions = [(begin, action) for begin, (action, _) in zip(begins, troubles.values())]
        [result], _ = it.play([(USUAL_SHARE * capacity, 0, begins[-1] + period)], actions)
        timeline = result["timeline"]
        usual_ms = usual_p99_ms(timeline)
        figures = [f"capacity {capacity:.0f}, p99 {usual_ms:.0f} ms"]
        for begin, (name, (_, lasts)) in zip(begins, troubles.items()):
            rows = timeline[begin - 1 : begin + period - 1]
            longest_ms = max(micros for row in rows for micros, _ in row["read_waits"]) / 1000
            failed, back = sum(row["read_errors"] for row in rows), seconds_until_back(timeline, usual_ms, begin + lasts)
            figures.append(f"{name}: {failed} failed, longest {longest_ms:.0f} ms, back in {back}")
        return "; ".join(figures)


def crowd(options):
    with trial(options) as it:
        few, many, few_again = [it.closed_loop(count, warmup, 5) for count, warmup in ((100, 4), (1500, 2), (100, 1))]
        rate = statistics.mean(result["queries_per_second"] for result in (few, few_again))
        return f"100 get {rate:.0f}; 1,500 get {many['queries_per_second'] / rate:.0%} of that, {many['errors']} errors"


def many(options: argparse.Namespace) -> str:
    """Servers and gateways share three quarters of the cores. The usual load and the surge each have half of the clients."""
    cores = sorted(os.sched_getaffinity(0))
    shared, others = cores[: len(cores) * 3 // 4], cores[len(cores) * 3 // 4 :]
    options.trace = options.trace or f"builtin:{options.workload},scale={len(cores) / 100},hours=8"
    with lab.Huddle(options.program, 48, "--threads", 1, "--gateways", 70, "--gateway-arg=--threads=1") as cluster:
        it = Trial(options, cluster, (shared, shared, others), 2048)
        it.clients = options.clients or 560
        capacity = it.closed_loop(2 * it.clients, warmup=12, seconds=4)["queries_per_second"]
        terms, leader = [it.terms()], cluster.servers[cluster.busiest(leads=True)]["pid"]
        begin, end, death = CALM_SECONDS, CALM_SECONDS + SURGE_SECONDS, 2 * CALM_SECONDS + SURGE_SECONDS + 2

        def kill() -> None:
            terms.append(it.terms())
            os.kill(leader, signal.SIGKILL)

        loads = (USUAL_SHARE * capacity, 0, death + CALM_SECONDS), ((2 - USUAL_SHARE) * capacity, begin, end)
        (usual, surge), arrived = it.play(loads, [(death, kill)], lead_seconds=12)
    spans = {"before": (0, begin), "from 2 s after": (end + 2, death), "after the death": (death, None)}
    failed = [
        f"{name} {sum(row['read_errors'] for row in rows)} and {sum(row['write_errors'] for row in rows)}"
        for name, span in spans.items()
        if (rows := usual["timeline"][slice(*span)])
    ]
    shares = (f"{statistics.mean(part) / capacity:.0%}" for part in (arrived[begin:end], arrived[death : death + 4]))
    return (
        "capacity {:.0f}; 2x {}; after the death {}; ".format(capacity, *shares)
        + f"failed reads and writes: {', '.join(failed)}; {surge['errors'] - surge['read_errors']} of the surge's writes; "
        + f"{terms[1] - terms[0]} elections; {it.wrong_answers} wrong answers"
    )


def main():
    cases = {case.__name__: case for case in (gateway, servers, network, faults, crowd, many)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--program", default=lab.PROGRAM)
    parser.add_argument("--workload", choices=WORKLOADS, default="tallow")
    parser.add_argument("--trace", help="in place of the workload's")
    parser.add_argument("--placement", choices=("adaptive", "hash"), default="adaptive")
    parser.add_argument("--library", action="store_true", help="give each client its own router")
    parser.add_argument("--clients", type=int, help="100 by default, and 12 with --library")
    parser.add_argument("--verbose", action="store_true", help="show each second")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
    lab.prepare()
    subprocess.run("ip link set lo up".split(), check=True)
    for name in options.cases:
        print(f"{name} {options.workload}{' library' * options.library}: {cases[name](options)}", flush=True)


if __name__ == "__main__":
    main()
