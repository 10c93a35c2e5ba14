#!/usr/bin/env python3
"""Turns the runs that compare.py recorded into Markdown tables, and plots (with matplotlib).

A figure is the median of its runs, with the worst in brackets. A ratio is taken round by
round, between runs that were made one after the other.
"""

import argparse
import json
from pathlib import Path
from statistics import median

import defaults_rows

LABELS = {
    "huddle": "Huddle, client library",
    "gateways": "Huddle, through gateways",
    "watched": "Huddle, watched gateways",
    "tls": "Huddle, with TLS",
    "hash": "Huddle, hash placement",
    "baseline": "Huddle, earlier version",
    "redis": "Redis, hashed",
    "redis-placed": "Redis, placed by hand",
    "socket": "bare socket, unchecked",
}
RATIOS = [("huddle", rival) for rival in ("hash", "redis", "redis-placed", "socket", "baseline")]
RATIOS += [("gateways", "redis"), ("watched", "gateways"), ("tls", "huddle")]


def grouped(records):
    """{row: {servers: {system: [result, ...]}}}"""
    rows = {}
    for record in records:
        systems = rows.setdefault(record["row"], {}).setdefault(record["servers"], {})
        systems.setdefault(record["system"], []).append(record["result"])
    return rows


def spread(values, digits=0, worst=max):
    values = [value for value in values if value is not None]
    return f"{median(values):,.{digits}f} ({worst(values):,.{digits}f})" if values else "-"


def peak(run):
    """Zero if no rate passed, and none if none was tried."""
    return run["peak"]["rate"] if run["peak"] else 0 if run["probes"] else None


def closed(run):
    return run["queries_per_second"]


def failures(runs):
    return f"{sum(run['errors'] for run in runs)} / {sum(run['wrong_answers'] for run in runs)}"


def ratios(figure, ours, theirs):
    pairs = [(figure(one), figure(other)) for one, other in zip(ours, theirs)]
    return [one / other for one, other in pairs if one is not None and other]


def throughput_table(sizes):
    yield [
        *["servers", "system", "peak queries/s", "closed-loop queries/s", "its p99 ms", "fan-out"],
        *["servers waited for", "requests", "moves a query"],
        *["busiest / mean", "CPU µs a query", "write p50 ms", "write p99 ms", "errors / wrong", "runs"],
    ]
    for servers, systems in sorted(sizes.items()):
        for system, runs in systems.items():
            at_peak = [run["peak"] or run for run in runs]
            column = lambda name, digits: spread([run.get(name) for run in at_peak], digits)
            skews = [
                run["busiest_server_reads"] / run["mean_server_reads"] for run in at_peak if run["mean_server_reads"]
            ]
            writes = [column(f"write_{name}_ms", 1) if at_peak[0]["writes"] else "-" for name in ("p50", "p99")]
            yield [
                *[servers, LABELS[system], spread(map(peak, runs), 0, min), spread(map(closed, runs), 0, min)],
                *[spread([run["p99_ms"] for run in runs], 1), column("fanout", 2)],
                *[column("servers_waited_for", 1), column("requests_per_query", 1), column("moves_per_query", 3)],
                *[spread(skews, 1), column("machine_cpu_us_per_query", 0), *writes, failures(runs), len(runs)],
            ]


def ratio_table(sizes):
    yield ["servers", "this", "over this", "at the peak", "closed-loop"]
    for servers, systems in sorted(sizes.items()):
        for ours, theirs in RATIOS:
            if ours in systems and theirs in systems:
                both = [spread(ratios(figure, systems[ours], systems[theirs]), 2, min) for figure in (peak, closed)]
                yield [servers, LABELS[ours], LABELS[theirs], *both]


def moving_table(sizes):
    yield [
        *["servers", "queries/s", "p99 still", "p99 moving", "ratio", "moves a query"],
        *["fan-out", "servers waited for", "requests", "errors / wrong"],
    ]
    p99 = lambda run: run["p99_ms"]
    for servers, systems in sorted(sizes.items()):
        still, moving = systems.get("still", []), systems.get("moving", [])
        yield [
            *[servers, f"{still[0]['rate']:,.0f}", spread(map(p99, still), 2), spread(map(p99, moving), 2)],
            *[spread(ratios(p99, moving, still), 2), spread([run["moves_per_query"] for run in moving], 3, min)],
            spread([run["fanout"] for run in moving], 2),
            *[spread([run.get(name) for run in moving], 1) for name in ("servers_waited_for", "requests_per_query")],
            failures(still + moving),
        ]


def faults_table(sizes):
    yield [
        "servers",
        "fault",
        "queries/s",
        "p99 before",
        "p99 that second",
        "ratio",
        "longest ms",
        "failed reads",
        "wrong",
    ]
    during = lambda run: run["timeline"][run["fault_second"]]["p99_ms"]
    before = lambda run: median(second["p99_ms"] for second in run["timeline"][: run["fault_second"]][-3:])
    for servers, faults in sorted(sizes.items()):
        for fault, runs in faults.items():
            yield [
                *[
                    servers,
                    fault,
                    f"{runs[0]['rate']:,.0f}",
                    spread(map(before, runs), 2),
                    spread(map(during, runs), 2),
                ],
                *[spread([during(run) / before(run) for run in runs], 2), spread([run["max_ms"] for run in runs])],
                *[sum(run["read_errors"] for run in runs), sum(run["wrong_answers"] for run in runs)],
            ]


def short_rows(records):
    """Those of the row `defaults`. A record from a CSV file is short already."""
    fresh = (record for record in records if record["row"] == "defaults")
    return [record.get("short") or defaults_rows.from_record(record) for record in fresh]


def read(path):
    if path.suffix == ".csv":
        return [{"row": "defaults", "short": row} for row in defaults_rows.read(path)]
    return [json.loads(line) for line in path.read_text().splitlines()]


def tables(records):
    """Yields titles and tables, each a list of lines with the heading first."""
    special = {"moving": [moving_table], "faults": [faults_table]}
    if fresh := short_rows(records):
        yield "defaults", [[str(cell) for cell in line] for line in defaults_rows.table(fresh)]
    for row, sizes in grouped(record for record in records if record["row"] != "defaults").items():
        for make in special.get(row, [throughput_table, ratio_table]):
            table = [[str(cell) for cell in line] for line in make(sizes)]
            if len(table) > 1:
                yield row + (": ratios" if make is ratio_table else ""), table


def markdown(records):
    parts = []
    for title, (heading, *lines) in tables(records):
        rows = ["| " + " | ".join(line) + " |" for line in [heading, ["---"] * len(heading), *lines]]
        parts.append(f"### {title}\n\n" + "\n".join(rows))
    return "\n\n".join(parts)


def brief(records):
    """The same, in as few characters as will do."""
    text = "\n".join(f"# {title}\n" + "\n".join(map("|".join, table)) for title, table in tables(records))
    for system, label in LABELS.items():
        text = text.replace(label, system)
    return text.replace(",", "").replace(" (", "(")


def plot_throughput(axes, sizes):
    figure = lambda run: closed(run) if peak(run) is None else peak(run)
    systems = [system for system in LABELS if any(system in found for found in sizes.values())]
    width = 0.8 / len(systems)
    for slot, system in enumerate(systems):
        found = [(index, size[system]) for index, (_, size) in enumerate(sorted(sizes.items())) if system in size]
        values = [sorted(map(figure, runs)) for _, runs in found]
        ranges = [[median(runs) - runs[0] for runs in values], [runs[-1] - median(runs) for runs in values]]
        places = [index - 0.4 + (slot + 0.5) * width for index, _ in found]
        colour = f"C{list(LABELS).index(system)}"
        axes.bar(places, list(map(median, values)), width, yerr=ranges, label=LABELS[system], color=colour)
    axes.set_xticks(range(len(sizes)), [f"{servers} servers" for servers in sorted(sizes)])
    searched = all(run["probes"] for size in sizes.values() for runs in size.values() for run in runs)
    axes.set_ylabel("queries a second" + (" with p99 within 10 ms" if searched else ""))


def plot_faults(axes, sizes):
    for fault, runs in sizes[max(sizes)].items():
        run = max(runs, key=lambda run: run["timeline"][run["fault_second"]]["p99_ms"])
        seconds = [index - run["fault_second"] for index in range(len(run["timeline"]))]
        axes.semilogy(seconds[3:], [second["p99_ms"] for second in run["timeline"][3:]], "o-", label=fault)
    axes.set_xlabel(f"seconds from the fault, in the worst run at {max(sizes)} servers")
    axes.set_ylabel("p99 of reads, ms")


def plot(records, folder):
    import matplotlib.figure

    folder.mkdir(parents=True, exist_ok=True)
    for row, sizes in grouped(record for record in records if record["row"] != "defaults").items():
        draw = {"steady": plot_throughput, "tallow": plot_throughput, "faults": plot_faults}.get(row)
        if draw:
            figure = matplotlib.figure.Figure(figsize=(9, 4), layout="constrained")
            axes = figure.subplots()
            draw(axes, sizes)
            axes.set_title(row, loc="left")
            axes.spines[["top", "right"]].set_visible(False)
            figure.legend(loc="outside right upper", frameon=False)
            figure.savefig(folder / f"{row}.png", dpi=110)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+", type=Path)
    parser.add_argument("--plots", type=Path, metavar="FOLDER")
    parser.add_argument("--csv", action="store_true", help="print each run of the row defaults, and no table")
    options = parser.parse_args()
    records = [record for path in options.results for record in read(path)]
    print(defaults_rows.text(short_rows(records)) if options.csv else markdown(records))
    if options.plots:
        plot(records, options.plots)


if __name__ == "__main__":
    main()
