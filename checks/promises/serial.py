"""Judges transactions that append unique tokens to lists, and read them.

A list's last value gives the order of its appends, and a read's length says which of them it saw. That orders the
transactions, and so do time and each connection. A correct store leaves no cycle in those orders, whatever the timing.
"""

import collections
import graphlib
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any

from judge import Tally
from record import length, short


@dataclass
class Step:
    """An append of `token` with the length that it gave, or without a token a read with its value."""

    key: bytes
    token: bytes | None
    result: Any = None


@dataclass(eq=False)
class Transaction:
    """What must take effect at one instant. `fate` says whether it did: "yes", "no" or "maybe"."""

    who: str
    start: float
    end: float
    fate: str
    steps: list[Step]
    follows: list["Transaction"] = field(default_factory=list)
    """What its connection sent earlier."""

    def __repr__(self) -> str:
        steps = " ".join(
            f"{step.key.decode()}{'+' + step.token.decode() if step.token else f'={length(step.result)}'}"
            for step in self.steps
        )
        return f"[{self.who} {self.start:.4f}..{self.end:.4f} {self.fate}: {steps}]"


class History:
    def __init__(self, transactions: list[Transaction], last_values: dict[bytes, bytes], tally: Tally) -> None:
        self.transactions, self.last_values, self.tally = transactions, last_values, tally
        self.writers: dict[bytes, list[Transaction]] = collections.defaultdict(list)
        self.places: dict[tuple[bytes, bytes | None], int] = {}
        self.counts_by_length: dict[tuple[bytes, int], int] = {}
        self.before: dict[Hashable, set[Hashable]] = collections.defaultdict(set)

    def judge(self) -> None:
        self.place_tokens()
        applied = dict.fromkeys(filter(self.was_applied, self.transactions))
        for transaction in applied:
            if not any(step.token for step in transaction.steps):
                self.check_sees_no_part(transaction)
            self.order_by_values(transaction)
            earlier = [it for it in transaction.follows if it in applied]
            self.before[transaction].update(earlier)
            self.tally.count("+pipelined", len(earlier))
        self.order_by_time(list(applied))
        self.tally.count("serial", len(applied))
        try:
            graphlib.TopologicalSorter(self.before).prepare()
        except graphlib.CycleError as error:
            cycle = [it for it in error.args[1][1:] if isinstance(it, Transaction)]
            self.tally.breach("serial", f"each must precede the next, and the last the first: {cycle}")

    def place_tokens(self) -> None:
        senders = {(step.key, step.token): it for it in self.transactions for step in it.steps if step.token}
        for key, value in self.last_values.items():
            size = self.counts_by_length[key, 0] = 0
            for token in (part + b"," for part in value.split(b",")[:-1]):
                size += len(token)
                if (key, token) not in senders:
                    self.tally.breach("serial", f"nobody appended {token!r} to {key!r}")
                elif self.tally.expect("once", (key, token) not in self.places, f"{key!r} has {token!r} twice"):
                    self.places[key, token] = len(self.writers[key])
                    self.writers[key].append(senders[key, token])
                self.counts_by_length[key, size] = len(self.writers[key])

    def was_applied(self, transaction: Transaction) -> bool:
        found = [(step.key, step.token) in self.places for step in transaction.steps if step.token]
        if not found:
            return transaction.fate == "yes"
        if transaction.fate == "yes":
            self.tally.expect("durable", all(found), f"{transaction} is lost")
        elif transaction.fate == "no":
            self.tally.expect("not_applied", not any(found), f"{transaction} was refused, and is there")
        else:
            self.tally.count("+in_doubt")
        if len(found) > 1:
            self.tally.expect("atomic", all(found) or not any(found), f"only {found} of {transaction} are there")
        return all(found)

    def check_sees_no_part(self, read: Transaction) -> None:
        seen = {step.key: self.counts_by_length.get((step.key, length(step.result)), 0) for step in read.steps}
        self.tally.count("no_part", len(seen) > 1)
        for key, count in seen.items():
            for missed in self.writers[key][count:]:
                if missed.start > read.end:
                    break
                places = ((it.key, self.places.get((it.key, it.token))) for it in missed.steps)
                if any(place is not None and place < seen.get(other, 0) for other, place in places):
                    self.tally.breach("no_part", f"{read} saw a part of {missed}")
                    return

    def order_by_values(self, transaction: Transaction) -> None:
        reached: dict[bytes, int] = {}
        for step in transaction.steps:
            writers = self.writers[step.key]
            if step.token:
                count = self.places[step.key, step.token]
                is_right = step.result is None or self.counts_by_length.get((step.key, step.result)) == count + 1
            else:
                size = length(step.result)
                count = self.counts_by_length.get((step.key, size), -1)
                is_right = count >= 0 and short(self.last_values[step.key][:size]) == (step.result or b"")
            if not is_right or reached.get(step.key, count) != count:
                self.tally.breach("serial", f"{step} doesn't fit the list's last value, in {transaction}")
                continue
            reached[step.key] = count + bool(step.token)
            if count and writers[count - 1] is not transaction:
                self.before[transaction].add(writers[count - 1])
            if count < len(writers) and writers[count] is not transaction:
                self.before[writers[count]].add(transaction)

    def order_by_time(self, instants: list[Transaction]) -> None:
        """Each answer is a numbered node in a chain, so that the edges are as few as the transactions."""
        moments = [(it.start, False, it) for it in instants]
        moments += [(it.end, True, it) for it in instants if it.fate == "yes"]
        answers = 0
        for _, is_answer, transaction in sorted(moments, key=lambda moment: moment[:2]):
            if is_answer:
                answers += 1
                self.before[answers] = {answers - 1, transaction}
            else:
                self.before[transaction].add(answers)
