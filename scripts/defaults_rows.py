"""The runs of defaults.py as one short line each, as journal/runs keeps them, and their table."""

import csv
from statistics import median

LABELS = ["workload", "servers", "system", "seed"]
# Each figure's name, and the decimals that are kept.
FIGURES = {
    "queries_per_second": 0,
    "p99_ms": 1,
    "write_p99_ms": 1,
    "fanout": 2,
    "servers_waited_for": 1,
    "requests_per_query": 1,
    "moves_per_query": 2,
    "move_price": 0,
    "busiest_over_mean_cpu": 2,
    "machine_cpu_us_per_query": 0,
    "client_cpu_us_per_query": 0,
    "passes": 1,
    "errors": 0,
    "wrong_answers": 0,
    "peak": 0,
}
HEADING = [*LABELS, *FIGURES, "probes"]
# Each column of the table: its heading, figure and decimals, and which way is worse.
COLUMNS = [
    ("queries/s", "queries_per_second", 0, min),
    ("peak", "peak", 0, min),
    ("p99 ms", "p99_ms", 1, max),
    ("write p99 ms", "write_p99_ms", 1, max),
    ("fan-out", "fanout", 1, max),
    ("servers waited for", "servers_waited_for", 1, max),
    ("requests", "requests_per_query", 1, max),
    ("moves a query", "moves_per_query", 2, max),
    ("busiest / mean CPU", "busiest_over_mean_cpu", 1, max),
    ("CPU µs a query", "machine_cpu_us_per_query", 0, max),
]


def probe_text(probe):
    """Thousands a second, the p99 of reads, and then any writes' p99 and any errors."""
    writes = f":w{probe['write_p99_ms']:.0f}" if probe["writes"] else ""
    return f"{probe['rate'] / 1000:.1f}:{probe['p99_ms']:.0f}{writes}" + f":e{probe['errors']}" * (probe["errors"] > 0)


def from_record(record):
    """The peak is zero if no rate passed, and empty if none was tried."""
    result = record["result"]
    peak = result["peak"]["rate"] if result["peak"] else 0 if result["probes"] else None
    result = result | {"peak": peak, "write_p99_ms": result["write_p99_ms"] if result["writes"] else None}
    figures = {name: "" if result.get(name) is None else f"{result[name]:.{digits}f}" for name, digits in FIGURES.items()}
    probes = " ".join(map(probe_text, result["probes"]))
    return {name: str(record[name]) for name in LABELS} | figures | {"probes": probes}


def read(path):
    with open(path) as lines:
        return list(csv.DictReader(lines))


def text(rows):
    return "\n".join(",".join(line) for line in [HEADING, *([row.get(name, "") for name in HEADING] for row in rows)])


def spread(values, digits, worst):
    if not values:
        return "-"
    return f"{median(values):,.{digits}f}" + f" ({worst(values):,.{digits}f})" * (len(values) > 1)


def ratios(name, ours, theirs):
    """Between runs of the same round."""
    pairs = [(one[name], other[name]) for one in ours for other in theirs if one["seed"] == other["seed"]]
    return [float(one) / float(other) for one, other in pairs if one and float(other or 0)]


def table(rows):
    groups = {}
    for row in rows:
        groups.setdefault((row["workload"], row["servers"]), {}).setdefault(row["system"], []).append(row)
    yield [
        *["workload", "servers", "system", "runs", "Huddle's rate over it", "Huddle's peak over it"],
        *[column[0] for column in COLUMNS],
        "errors / wrong",
    ]
    for (workload, servers), systems in groups.items():
        for system, runs in systems.items():
            ours = systems.get("huddle", []) if system != "huddle" else []
            figures = lambda name: [float(run[name]) for run in runs if run.get(name)]
            yield [
                *[workload, servers, system, len(runs)],
                *[spread(ratios(name, ours, runs), 2, min) for name in ("queries_per_second", "peak")],
                *[spread(figures(name), digits, worst) for _, name, digits, worst in COLUMNS],
                f"{sum(figures('errors')):.0f} / {sum(figures('wrong_answers')):.0f}",
            ]
