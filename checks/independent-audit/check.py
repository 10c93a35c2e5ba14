#!/usr/bin/env python3
"""Checks a record made by `load.py` against Huddle's promises. Exits with 1 on a breach."""

import argparse
import multiprocessing
from collections import Counter, defaultdict

from bounds import FIELDS, busiest_window, promised, shown_though_refused
from linearize import ANY, IS, IS_NOT, KEEP, Step, first_impossible
from record import keys_by_word, keys_of, lines_of

READS = ("GET", "EXISTS", "MGET", "HUDDLE.FETCH")
WRITES = ("SET", "DEL", "MSET")
ITEM_OVERHEAD = 16


def read_steps(line, named):
    """What a read's reply claims, as (key, test, operand)."""
    verb, *keys = line["command"]
    if "reply" not in line:
        missing = named.get("MISSING", [])
        yield from ((key, IS, None) for key in missing)
        if verb == "HUDDLE.FETCH" and named:  # its error names *every* absent or unreachable key
            excused = set(missing + named.get("UNAVAILABLE", []))
            yield from ((key, IS_NOT, None) for key in keys if key not in excused)
    elif verb == "EXISTS":
        yield keys[0], IS_NOT if line["reply"] else IS, None
    else:
        reply = line["reply"]
        values = [reply] if verb == "GET" else reply if verb == "MGET" else reply[1]
        yield from ((key, IS, value) for key, value in zip(keys, values))


def write_steps(line, named):
    """What a write's reply claims, as (key, Step). A refused write claims to have done nothing."""
    verb, *words = line["command"]
    start, end = line["start"], line["end"]
    refused = named.get("UNAVAILABLE", []) + named.get("FULL", [])
    unknown = named.get("UNKNOWN", []) if named or "reply" in line else words
    if verb == "MSET":
        for key, value in zip(words[::2], words[1::2]):
            if key not in refused:
                yield key, Step(start, None if key in unknown else end, ANY, None, value)
        return
    key = words[0]
    if key in refused:
        return
    if verb == "DEL":
        test, operand, result = IS_NOT, None, None
    else:
        tests = {"": ANY, "NX": IS, "XX": IS_NOT, "IFEQ": IS}
        test, operand, result = tests["".join(words[2:3])], (words[3:] or [None])[0], words[1]
    if "reply" not in line:
        yield key, Step(start, None, test, operand, result)
    elif line["reply"]:
        yield key, Step(start, end, test, operand, result)
    else:
        yield key, Step(start, end, IS_NOT if test == IS else IS, operand, KEEP)


def is_malformed(line, named):
    """Whether a reply drops a key, or an error isn't of the documented form."""
    command, reply = line["command"], line.get("reply")
    verb, keys = command[0], keys_of(command)
    if "error" in line:
        allowed = {"UNKNOWN", "UNAVAILABLE", "FULL"} if verb in WRITES else {"UNAVAILABLE", "MISSING"}
        allowed -= {"FULL"} if verb == "DEL" else set()  # a delete always fits
        blamed = {key for group in named.values() for key in group}
        return not (blamed and blamed <= set(keys) and set(named) <= allowed)
    if "broken" in line:  # a gateway may die, but it may not leave a command unanswered
        return "timed out" in line["broken"] and not line.get("piped")
    if verb == "HUDDLE.FETCH":
        return len(reply[1]) != len(keys) or None in reply[1]
    if verb == "MSET" or verb == "SET" and len(command) == 3:
        return reply != "OK"
    return verb == "MGET" and len(reply) != len(keys)


def out_of_order(lines):
    """In a pipeline, a write is ordered with every other command on its key.

    Only one client writes a `piped:` key, so its history must still be linearizable when real time
    gives way to the order of sending. Reads with no write between them share an instant.
    """
    steps, writes = defaultdict(list), Counter()
    for line in lines:
        verb, named = line["command"][0], keys_by_word(line.get("error", ""), keys_of(line["command"])) or {}
        if line.get("piped") and verb in READS:
            for key, test, operand in read_steps(line, named):
                steps[key].append(Step(writes[key] + 0.5, writes[key] + 0.6, test, operand, KEEP))
        elif line.get("piped") and verb in WRITES:
            for key, step in write_steps(line, named):
                writes[key] += 1
                steps[key].append(step._replace(start=writes[key], end=step.end and writes[key] + 0.1))
    reasons = {key: first_impossible(history) for key, history in steps.items() if key.startswith("piped:")}
    return [f"{key}: {reason}" for key, reason in reasons.items() if reason]


def outcome_of(line):
    return "broken" if "broken" in line else str(line.get("error", line.get("reply"))).split()[0]


class Audit:
    """Reads a record once, and then gives a list of breaches for each promise."""

    def __init__(self, lines):
        self.steps, self.sightings = defaultdict(list), defaultdict(list)
        self.counts, self.malformed, self.forced, self.statuses = Counter(), [], [], []
        self.last_values, self.last_owners, self.last_status = {}, defaultdict(set), None
        self.located, self.counted = Counter(), Counter()
        self.orders, self.held = [], []
        for line in lines:
            verb = line["command"][0]
            if verb in READS + WRITES:
                self.add_access(line)
            if verb == "HUDDLE.ADMIN" and line["command"][1] in FIELDS:
                self.orders.append(line)
                self.counts[f"{line['command'][1].lower()} orders, {outcome_of(line)}"] += 1
            if verb == "HUDDLE.MOVE" and "reply" not in line:
                self.counts[f"move orders, {outcome_of(line)}"] += 1
            if "reply" in line:
                self.add_observation(line)
        self.statuses.sort(key=lambda line: line["start"])
        self.orders.sort(key=lambda line: line["start"])

    def add_access(self, line):
        named = keys_by_word(line.get("error", ""), keys_of(line["command"])) or {}
        kind = "reads" if line["command"][0] in READS else "writes"
        outcome = "broken" if "broken" in line else line.get("error", "answered").split()[0]
        self.counts[f"{kind} {outcome}"] += 1
        if is_malformed(line, named):
            self.malformed.append(str(line)[:600])
        if kind == "reads":
            for key, test, operand in read_steps(line, named):
                self.steps[key].append(Step(line["start"], line["end"], test, operand, KEEP))
        else:
            for key, step in write_steps(line, named):
                self.steps[key].append(step)

    def add_observation(self, line):
        (verb, *keys), reply, final = line["command"], line["reply"], line.get("final")
        if line.get("census") and verb == "HUDDLE.LOCATE":
            self.located.update(reply)
        elif line.get("census"):
            self.counted = Counter({cell["id"]: cell["items"] for cell in reply["cells"]})
        elif verb == "HUDDLE.MOVE":
            self.forced.append((line["start"], line["end"], reply))
        elif verb == "HUDDLE.STATUS":
            self.statuses.append(line)
            self.held += [(line["end"], server["bytes"], server["id"]) for server in reply["servers"]]
            self.last_status = reply if final else self.last_status
        elif verb == "HELD":  # from a server's own metrics, which it serves while it catches up too
            self.held.append((line["end"], reply, keys[0]))
        elif verb == "MGET" and final:
            self.last_values.update(zip(keys, reply))
        elif verb == "HUDDLE.LOCATE":
            for key, cell in zip(keys, reply):
                if final:
                    self.last_owners[key].add(cell)
                else:
                    self.sightings[key].append((line["start"], line["end"], cell))

    def latest_values(self):
        with multiprocessing.Pool(2) as pool:
            reasons = pool.map(first_impossible, self.steps.values(), chunksize=8)
        self.counts["keys"] = len(self.steps)
        self.counts["steps checked"] = sum(map(len, self.steps.values()))
        return [f"{key}: {reason}" for key, reason in zip(self.steps, reasons) if reason]

    def read_back(self):
        """Without this, a lost write that nobody read again would go unnoticed."""
        breaches = [] if self.last_status else ["the cluster didn't serve again at the end"]
        unread = [key for key in self.steps if key not in self.last_values]
        return breaches + [f"{key} couldn't be read back" for key in unread]

    def live_items(self):
        """By cell, the sizes of the items that it owned at the end, from the clients' own view."""
        sizes = defaultdict(list)
        for key, name in self.last_values.items():
            if name and not name.startswith("DAMAGED") and self.last_owners[key]:
                size = len(key) + int(name.rsplit(".", 1)[1]) + ITEM_OVERHEAD
                sizes[min(self.last_owners[key])].append(size)
        return sizes

    def one_owner(self, census=True):
        """At rest, gateways agree on each owner, and no cell counts an item that isn't its own."""
        breaches = [f"{key} is at {cells}" for key, cells in self.last_owners.items() if len(cells) > 1]
        if census and (self.counted != self.located or self.located.total() != len(self.steps)):
            breaches.append(f"of {len(self.steps)} keys, cells count {self.counted} but own {self.located}")
        return breaches

    def capacity(self):
        held = [
            (server["bytes"], line["reply"]["capacity"], f"server {server['id']} at {line['start']}")
            for line in self.statuses
            for server in line["reply"]["servers"]
        ]
        if self.last_status:
            limit = self.last_status["capacity"]
            held += [(sum(sizes), limit, f"cell {n} at the end") for n, sizes in self.live_items().items()]
        self.counts["peak fill, per mille"] = max((1000 * b // limit for b, limit, _ in held), default=0)
        breaches = [f"{who} holds {size} of {limit}" for size, limit, who in held if size > limit]
        for since, until, limit in promised("CAPACITY", self.orders, self.statuses):
            # Earlier holdings count too: a server that is down, or an old disk, may still have them.
            size, at, server = max(((size, at, who) for at, size, who in self.held if at < until), default=(0, 0, 0))
            if size > limit:
                breaches.append(f"server {server} held {size} at {at}; {limit} was promised from {since} to {until}")
        return breaches + shown_though_refused(self.orders, self.statuses)

    def budget(self):
        """Two lower bounds on the busiest minute that don't use the cluster's own counter, and that counter."""
        changes = []
        for sightings in self.sightings.values():
            sightings.sort()
            changes += [(a[0], b[1], 1) for a, b in zip(sightings, sightings[1:]) if a[2] != b[2]]
        breaches = []
        for since, until, limit in promised("BUDGET", self.orders, self.statuses):
            for name, spans in ("forced moves", self.forced), ("owner changes", changes):
                peak, label = busiest_window(spans, since, until), f"busiest minute, {name}, per mille"
                self.counts[label] = max(self.counts[label], 1000 * peak // limit)
                if peak > limit:
                    breaches.append(f"{peak} {name} in a minute; {limit} was promised from {since} to {until}")
        for line in self.statuses:
            moved, limit = line["reply"].get("moves_last_minute") or 0, line["reply"]["move_budget"]
            if moved > limit:
                breaches.append(f"the status at {line['start']} shows {moved} moves in a minute, of {limit}")
        self.counts["moves forced"] = sum(count for _, _, count in self.forced)
        self.counts["moves reported"] = max((line["reply"]["moves"] for line in self.statuses), default=0)
        return breaches

    def verdicts(self, census=True):
        return {
            "each key is linearizable, and refused writes do nothing (1, 2, 6)": self.latest_values(),
            "every key is read back at the end (1, 6)": self.read_back(),
            "a reply holds every key, or an error names it (2)": self.malformed,
            "each item has one owner (3)": self.one_owner(census),
            "no server exceeds its capacity (4)": self.capacity(),
            "no minute exceeds the budget (4)": self.budget(),
        }


def report(verdicts, counts):
    """Prints the verdicts, and returns whether all were kept."""
    print("; ".join(f"{name}: {count}" for name, count in sorted(counts.items())))
    for promise, breaches in verdicts.items():
        print(f"BREACH x{len(breaches)}" if breaches else "kept", promise, sep="\t")
        for breach in breaches[:5]:
            print("\t\t" + breach)
    return not any(verdicts.values())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", help="the record's folder")
    parser.add_argument("--no-census", action="store_true", help="if `load.py` was given that")
    options = parser.parse_args()
    audit = Audit(lines_of(options.record))
    raise SystemExit(0 if report(audit.verdicts(not options.no_census), audit.counts) else 1)
