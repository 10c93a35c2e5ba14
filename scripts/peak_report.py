"""Prints one run of `peak.py`: what the clients saw, beside what the machines did meanwhile."""

import collections
import statistics

from machines_report import add_up, quantile_ms

# `huddle bench` charges a failure this wait too.
FAILURE_MICROS = 5_000_000
HEADING = (
    " from  queries/s fan-out    p50    p99  p99.9 writes' p99 failed moves/query"
    " | CPU %: leader follower busiest client"
)
SERVER_COUNTS = ("visits", "controls", "peer_messages_sent", "applied_index", "visit_items")


def show(run, machines):
    benches = [machine["bench"] for machine in machines if not machine["is_server"]]
    if not all(benches):
        print(f"{benches.count(None)} clients gave no figures; see their logs")
        return
    end = run.warmup + run.seconds
    print(HEADING)
    for start in range(0, end, run.step):
        print(f"{start:3} s", describe(machines, benches, start, min(start + run.step, end)))
    print("  all", describe(machines, benches, run.warmup, end))
    for name, group in group_machines(machines, run.warmup).items():
        if group and name != "client":
            counts = (f"{count} {median_rate(group, count, run.warmup, end):.0f}" for count in SERVER_COUNTS)
            print(f"      the median {name}, a second:", ", ".join(counts))
    print("     ", describe_writes_and_moves(machines, benches, run.warmup, end))
    wrong, passes = sum(bench["wrong_answers"] for bench in benches), max(bench["passes"] for bench in benches)
    print(f"      {wrong} wrong answers; {passes:.2f} of the trace; {describe_worst_second(machines, run.warmup, end)}")
    show_slow([query for machine in machines for query in machine["slow"] if query["fanout"] != "0"])


def describe_writes_and_moves(machines, benches, start, end):
    seconds = [second for bench in benches for second in bench["timeline"][start:end]]
    writes = add_up(second["write_waits"] for second in seconds).total() / (end - start)
    failed = sum(second["write_errors"] for second in seconds)
    servers = [machine for machine in machines if machine["is_server"]]
    text = f"{writes:.0f} writes/s, of which {failed} in all failed; {moves_per_second(servers, start, end):.0f} moves/s"
    read_back = [bench["read_back_errors"] for bench in benches if bench["read_back_errors"] is not None]
    return text + f"; {sum(read_back)} reads failed in reading the writes back" * bool(read_back)


def moves_per_second(servers, start, end):
    """Each replica counts its cell's arrivals, so a cell that has lost one counts a third too few."""
    return sum(rate(server, "items_arrived", start, end) for server in servers) / 3


def show_slow(queries):
    if not queries:
        return

    def shares(name, count):
        commonest = collections.Counter(query.get(name) for query in queries).most_common(count)
        return f"{name} " + ", ".join(f"{value}: {times / len(queries):.0%}" for value, times in commonest)

    waited = sum(int(query.get("waited_micros", 0)) for query in queries) / sum(int(it["micros"]) for it in queries)
    print(f"      {len(queries)} slow queries spent {waited:.0%} of their time on one server's reply:", end=" ")
    print("; ".join([shares("role", 2), shares("rounds", 3), shares("server", 5)]))


def describe(machines, benches, start, end):
    """Percentiles are over all clients' requests, and a failure counts as the slowest."""
    seconds = [second for bench in benches for second in bench["timeline"][start:end]]
    reads, writes = (add_up(second[name] for second in seconds) for name in ("read_waits", "write_waits"))
    answered = reads.total()
    fanout = sum(second["fanout"] * second["queries"] for second in seconds) / max(answered, 1)
    reads += {FAILURE_MICROS: sum(second["read_errors"] for second in seconds)}
    writes += {FAILURE_MICROS: sum(second["write_errors"] for second in seconds)}
    groups = group_machines(machines, start)
    servers = groups["leader"] + groups["follower"]
    moves = moves_per_second(servers, start, end) * (end - start)
    busy = {name: median_rate(group, "machine_micros", start, end) / 1e4 for name, group in groups.items()}
    busiest = max(rate(server, "machine_micros", start, end) for server in servers) / 1e4
    return (
        f"{answered / (end - start):10.0f} {fanout:7.2f}"
        + "".join(f" {quantile_ms(reads, quantile):6.1f}" for quantile in (0.5, 0.99, 0.999))
        + f" {quantile_ms(writes, 0.99):11.1f} {reads.total() - answered:6} {moves / max(answered, 1):11.3f}"
        + f" | {busy['leader']:13.0f} {busy['follower']:8.0f} {busiest:7.0f} {busy['client']:6.0f}"
    )


def describe_worst_second(machines, start, end):
    servers = [machine for machine in machines if machine["is_server"]]
    seconds = [[rate(server, "machine_micros", at, at + 1) / 1e4 for server in servers] for at in range(start, end)]
    worst = max(seconds, key=lambda busy: max(busy) - 2 * statistics.median(busy))
    return f"in the most uneven second, the busiest server used {max(worst):.0f}% and the median {statistics.median(worst):.0f}%"


def group_machines(machines, second):
    """Redis's servers count as followers."""
    groups = {"leader": [], "follower": [], "client": []}
    for machine in machines:
        leads = next((sample["leads"] for sample in machine["samples"][second:] if "leads" in sample), False)
        groups["client" if not machine["is_server"] else "leader" if leads else "follower"].append(machine)
    return groups


def median_rate(machines, name, start, end):
    return statistics.median([rate(machine, name, start, end) for machine in machines] or [0])


def rate(machine, name, start, end):
    """A server that was too busy to give its metrics leaves a sample without them."""
    samples = [sample for sample in machine["samples"][start : end + 1] if name in sample]
    if len(samples) < 2:
        return 0
    return (samples[-1][name] - samples[0][name]) / max(samples[-1]["time"] - samples[0]["time"], 0.5)
