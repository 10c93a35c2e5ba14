"""Turns the runs that placement.py recorded into the tables and the plot of journal/runs/placement.md."""

import re

import placement_cases as cases
from placement_cases import BUDGETS, BUSIEST_MAX, DOCS, MOVING, POLICIES, REAL, ROWS

NAMES = {"adaptive": "Huddle", "offline": "Mt-KaHyPar"}


def table(head, rows):
    return "\n".join("| " + " | ".join(map(str, row)) + " |" for row in [head, ["---"] * len(head), *rows]).replace("| --- ", "|---")


def names(policies):
    return [NAMES.get(policy, policy) for policy in policies]


def option(case, name, default=None):
    found = re.search(rf"--{name} ([\d.]+)", case)
    return float(found[1]) if found else default


def budget_used(case, run):
    return run["moves_per_query"] * option(case, "rate", 300) * 60 / option(case, "move-budget", 3000)


def is_hot(case, run):
    return option(case, "read-limit") and run["busiest_server_reads"] > BUSIEST_MAX


def compared(runs, line):
    """Each case's fan-out and share of the budget. The best that made no hot spot is in bold."""
    fair = [runs[case]["fanout"] for case in line if case in runs and not is_hot(case, runs[case])]

    def entry(case):
        if case not in runs:
            return "-"
        run = runs[case]
        text = f"{run['fanout']:.2f}"
        text = f"{text} †" if is_hot(case, run) else f"**{text}**" if run["fanout"] <= min(fair) * 1.005 else text
        return f"{text} ({budget_used(case, run):.0%})" if run.get("moves") else text

    return list(map(entry, line))


def label(row):
    copies = f", {row.copies:,} copies" if row.copies else ""
    return f"`{row.workload}`{copies}" + (f", budget {row.budget}" if row.budget != 3000 else "")


def goals(runs):
    rows = []
    for row in ROWS:
        made = [runs[case] for case in cases.seeds(row) if case in runs]
        worst = lambda key: max((run[key] for run in made), default=0)
        fanout_max = worst("fanout_hashed") * 1.001 if row.workload == "random" else row.fanout_max
        limits = {"fanout": fanout_max, "moves_per_query": row.moves_max, "most_moves_of_one_item": row.item_moves_max}
        limits |= {"busiest_server_reads": BUSIEST_MAX, "peak_fill": 1, "peak_moves_per_minute": row.budget}
        missed = [key for key, limit in limits.items() if limit and worst(key) > limit]
        beside = lambda text, limit: f"{text} ({limit})" if limit else text
        rows.append([
            label(row),
            ", ".join(f"{run['fanout']:.2f}" for run in made),
            "as hashing" if row.workload == "random" else row.fanout_max or "-",
            beside(f"{worst('moves_per_query'):.4f}", row.moves_max),
            f"{worst('busiest_server_reads'):.0f}",
            beside(worst("most_moves_of_one_item"), row.item_moves_max),
            f"**missed: {', '.join(missed)}**" if missed else "met" if made else "-",
        ])
    head = ["workload", "fan-out, each seed", "goal", "moves a query", "busiest server", "moves of one item", "goals"]
    return table(head, rows)


def rivals(runs):
    rows = [[label(row), *compared(runs, [cases.reference(row, policy) for policy in POLICIES])] for row in ROWS]
    return table(["workload", *names(POLICIES)], rows)


def real(runs):
    policies = [*POLICIES, "offline"]
    rows = [[f"`{name}`", goal, *compared(runs, [cases.real(name, p) for p in policies])] for name, goal in REAL.items()]
    return table(["trace", "goal", *names(policies)], rows)


def real_unseen(runs):
    rows = []
    for name in REAL:
        for variant in cases.REAL_VARIANTS:
            whole, part = (runs.get(case) for case in cases.real_variant(name, variant))
            if whole and part:
                busiest = whole["busiest_server_reads"]
                load = f"{busiest:.0f} ({busiest / whole['mean_server_reads']:.1f}x the mean)"
                unseen = "-" if "2,000 copies" in variant else f"{part['fanout_unseen']:.2f}"
                rows.append([f"`{name}`", variant, f"{whole['fanout']:.2f}", unseen, load])
    return table(["trace", "placement", "fan-out", "on unseen queries", "busiest server"], rows)


def bazaar(runs):
    rows = []
    for seed, budget, extra in cases.BAZAAR:
        if run := runs.get(cases.bazaar(seed, budget, extra)):
            figures = [f"{run[key]:.1f}" for key in ("fanout_hashed", "fanout", "visits_saved")]
            load = f"{run['busiest_server_reads'] / run['mean_server_reads']:.1f}x"
            rows.append([f"{budget:,}", seed, f"`{extra.strip()}`" if extra else "", *figures, load, f"{run['writes_delayed']:.0%}"])
    head = ["budget", "seed", "options", "hash", "Huddle", "visits saved", "busiest server", "writes that wait"]
    return table(head, rows)


def prices(runs):
    def entry(run):
        return f"{run['fanout']:.1f} ({1 - run['visits_saved'] / run['fanout_hashed']:.2f})"

    lines = {workload: [runs.get(cases.priced(workload, price)) for price in cases.PRICES] for workload in cases.PRICED}
    rows = [[f"`{name}`", f"{line[0]['fanout_hashed']:.1f}", *map(entry, line)] for name, line in lines.items() if all(line)]
    return table(["workload", "hash", *(f"price {price}" for price in cases.PRICES)], rows)


def sweep(runs):
    policies, rows = ["adaptive", *MOVING], []
    for budget in BUDGETS:
        copied = compared(runs, [cases.sweep(budget, 2000, "adaptive")])[0].replace("*", "")
        line = compared(runs, [cases.sweep(budget, 0, policy) for policy in policies])
        rows.append([f"{budget:,} ({budget / 3000:g}x)", *line, copied])
    return table(["moves a minute", *names(policies), "Huddle, 2,000 copies"], rows)


def hard(runs):
    policies, rows = ["adaptive", *MOVING], []
    for row in cases.HARD:
        line = [cases.hard(row, policy) for policy in policies]
        hashed = f"{runs[line[0]]['fanout_hashed']:.2f}" if line[0] in runs else "-"
        rows.append([row[0], hashed, *compared(runs, line)])
    return table(["workload", "hash", *names(policies)], rows)


def hard_at_full_size(runs):
    rows = []
    for row in cases.HARD_AT_FULL_SIZE:
        case = cases.hard(row, "adaptive", 1)
        if run := runs.get(case):
            figures = [f"{run['fanout_hashed']:.1f}", f"{run['fanout']:.2f}", f"{budget_used(case, run):.0%}"]
            rows.append([row[0], *figures, f"{run['busiest_server_reads']:.0f}", f"{run['peak_fill']:.0%}"])
    return table(["workload", "hash", "Huddle", "budget used", "busiest server", "fullest cell"], rows)


def plot(runs):
    import matplotlib

    matplotlib.use("svg")
    matplotlib.rcParams.update({"svg.hashsalt": "huddle", "svg.fonttype": "none"})
    from matplotlib import pyplot

    figure, axes = pyplot.subplots(figsize=(7.5, 4))
    lines = [("Huddle", 0, "adaptive"), ("Huddle, 2,000 copies", 2000, "adaptive"), *((p, 0, p) for p in MOVING)]
    for name, copies, policy in lines:
        made = {budget: runs.get(cases.sweep(budget, copies, policy)) for budget in BUDGETS}
        points = [(budget, run["fanout"]) for budget, run in made.items() if run]
        style = {"color": "C0", "linewidth": 2.5, "linestyle": "--" if copies else "-"} if policy == "adaptive" else {}
        colour = {} if style else {"color": f"C{MOVING.index(policy) + 1}", "linewidth": 1.2}
        axes.loglog(*zip(*points), marker="o", markersize=4, label=name, **style, **colour)
    if hashed := runs.get(cases.sweep(3000, 0, "hash")):
        axes.axhline(hashed["fanout"], color="grey", linestyle=":", label="hash")
    axes.set_xticks(BUDGETS, [f"{budget:,}" for budget in BUDGETS])
    axes.set_yticks(ticks := [1, 2, 5, 10, 20, 50, 100], map(str, ticks))
    axes.minorticks_off()
    axes.set(xlabel="move budget, items a minute", ylabel="servers touched by a query", title="tallow on 399 servers")
    axes.legend(frameon=False, loc="upper right", bbox_to_anchor=(1, 0.9))
    axes.grid(alpha=0.2)
    figure.savefig(DOCS / "placement" / "budget.svg", bbox_inches="tight", metadata={"Date": None})


def write(runs):
    """Replaces what is between `<!-- name -->` and `<!-- end -->` with that table."""
    path = DOCS / "placement.md"
    makers = {maker.__name__: maker for maker in (goals, bazaar, prices, rivals, real, real_unseen, sweep, hard, hard_at_full_size)}
    fill = lambda found: f"<!-- {found[1]} -->\n{makers[found[1]](runs)}\n<!-- end -->"
    path.write_text(re.sub(r"<!-- (\w+) -->\n.*?<!-- end -->", fill, path.read_text(), flags=re.S))
    plot(runs)
