"""What capacity and budget were promised at each moment, from the orders and statuses in a record.

One operator at a time gives orders, and no figure is ordered twice. A higher figure may hold from
when it is sent. A lower one must hold from when it is confirmed: by `OK`, or by a status that shows it.
"""

import math

WINDOW = 60
FIELDS = {"CAPACITY": "capacity", "BUDGET": "move_budget"}


def figure_of(order):
    return int(order["command"][2])


def is_refused(order):
    return "error" in order and not order["error"].startswith("UNKNOWN")


def promised(word, orders, statuses):
    """(since, until, limit) for all of time. Orders and statuses are sorted by when they were sent."""
    if not statuses:
        return []
    orders = [order for order in orders if order["command"][1] == word]
    limit = statuses[0]["reply"][FIELDS[word]]
    changes = [(-math.inf, limit)]
    for order, following in zip(orders, [order["start"] for order in orders[1:]] + [math.inf]):
        if is_refused(order):
            continue
        figure = figure_of(order)
        limit = max(limit, figure)
        changes.append((order["start"], limit))
        shown = [line["end"] for line in statuses if line["reply"][FIELDS[word]] == figure]
        shown += [order["end"]] if order.get("reply") == "OK" else []
        if confirmed := [at for at in shown if order["start"] < at < following]:
            limit = figure
            changes.append((min(confirmed), limit))
    ends = [since for since, _ in changes[1:]] + [math.inf]
    return [(since, until, limit) for (since, limit), until in zip(changes, ends)]


def shown_though_refused(orders, statuses):
    """After a refusal the old figure stands, so no status may ever show the refused one."""
    breaches = []
    for word, field in FIELDS.items():
        own = [order for order in orders if order["command"][1] == word]
        refused = {figure_of(order) for order in own if is_refused(order)}
        refused -= {figure_of(order) for order in own if not is_refused(order)}
        shown = {line["reply"][field] for line in statuses}
        breaches += [f"{field} {figure} was refused, but shown" for figure in refused & shown]
    return breaches


def busiest_window(spans, since=-math.inf, until=math.inf, seconds=WINDOW):
    """The largest total of (start, end, count) spans wholly inside a window that closes in that time."""
    edges = []
    for start, end, count in spans:
        first, last = max(end, since), min(start + seconds, until)  # when the windows that hold it close
        if first < last:
            edges += [(first, count), (last, -count)]
    peak = total = 0
    for _, change in sorted(edges):
        total += change
        peak = max(peak, total)
    return peak
