"""Judges the record of a cell that a recovery has salvaged or given up. Its clients only `SET` and `GET`.

The record is judged twice by judge.py: up to the recovery as it is, and then whole, without what the plan gave up.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from atomic_judge import Event
from judge import Judge, Tally
from record import failed


@dataclass
class Loss:
    """The recovery took effect between `start` and `end`. It kept all that was saved by `complete_at`, if anything."""

    start: float
    end: float
    complete_at: float | None


def is_write(event: Event) -> bool:
    return bool(event.commands[0][0] == b"SET")


def afterwards(record: Iterable[Event], loss: Loss) -> Iterator[Event]:
    for event in record:
        is_kept = loss.complete_at is not None and event.end < loss.complete_at
        if is_kept or event.start > loss.end:
            yield event
        elif is_write(event) and (loss.complete_at is not None or event.end > loss.start or failed(event.replies[0])):
            yield event._replace(replies=[f"-UNKNOWN {event.commands[0][1].decode()}"])


def judge(record: Sequence[Event], loss: Loss, tally: Tally) -> None:
    before = [event for event in record if event.end < loss.start or is_write(event)]
    for check, events in {"until_recovery": before, "only_the_plan": list(afterwards(record, loss))}.items():
        registers = Judge(Tally())
        for event in events:
            registers.feed(event)
        registers.finish()
        tally.count(check, registers.tally.checks["latest"][0])
        for name in "latest", "not_applied", "whole":
            for evidence in registers.tally.checks[name][2]:
                tally.breach(check, f"{evidence}; {loss}")
