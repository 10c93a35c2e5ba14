"""Judges the record of the clients in atomic_load.py. No rule about answers depends on timing."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from atomic_load import ACCOUNTS, BALANCE, MEMBERS, PEGS, SETS, TWINS, Command
from judge import Tally
from record import failed, named, short
from serial import History, Step, Transaction

RULES: list[tuple[list[bytes], Callable[[list[Any]], bool]]] = [
    (ACCOUNTS, lambda values: None not in values and sum(map(int, values)) == BALANCE * len(ACCOUNTS)),
    (PEGS, lambda values: [value for value in values if value] == [b"ring"]),
    (SETS, lambda values: sorted(member for members in values for member in members) == MEMBERS),
    (TWINS, lambda values: len(set(values)) == 1),
]


class Event(NamedTuple):
    client: str
    gateway: str
    start: float
    end: float
    commands: Sequence[Command]
    replies: Sequence[Any]

    def __str__(self) -> str:
        return f"{self.client} on {self.gateway} at {self.start:.4f}..{self.end:.4f}"


def fate(reply: Any) -> str:
    """Whether the command that got this reply took effect."""
    if not failed(reply):
        return "yes"
    return "no" if reply.startswith(("-UNAVAILABLE", "-FULL")) else "maybe"


def is_list(key: bytes) -> bool:
    return key.startswith(b"list:")


class AtomicJudge:
    """`disturbed(gateway, start, end)` says if that gateway was stopped or paused."""

    def __init__(self, tally: Tally, disturbed: Callable[[str, float, float], bool]) -> None:
        self.tally, self.disturbed = tally, disturbed
        self.transactions: list[Transaction] = []
        self.last_values: dict[bytes, bytes] = {}
        self.watched: dict[str, list[Step]] = {}
        self.doubts: dict[tuple[str, bytes], Transaction] = {}

    def feed(self, event: Event) -> None:
        self.check_errors(event)
        (name, *words), reply = event.commands[-1], event.replies[-1]
        if name == b"EXEC":
            self.transaction(event, event.commands[1:-1], reply)
        elif name == b"EVAL" and is_list((pairs := words[2 + int(words[1]) :])[0]):
            steps = zip(pairs[::2], pairs[1::2], strict=True)
            self.transaction(event, [(b"APPEND", *step) if step[1] else (b"GET", step[0]) for step in steps], reply)
        elif all(command[0] == b"GET" for command in event.commands):
            answers = zip(event.commands, event.replies, strict=True)
            values = {command[1]: value for command, value in answers if not failed(value)}
            self.read(event, values)
        elif name in (b"GET", b"APPEND"):
            self.pipeline(event)
        elif failed(reply):
            return
        elif name == b"MGET" and words[0].startswith(b"lease:"):
            self.leases(event, event.commands[-1], reply)
        elif name in (b"MGET", b"BACKUP"):
            self.read(event, dict(zip(words, reply, strict=True)))
            self.tally.count("+backups", name == b"BACKUP")
        elif name in (b"EXISTS", b"DEL"):
            allowed = (1,) if words == PEGS else (0, len(TWINS))
            self.tally.expect("rules", reply in allowed, f"{event}: {name!r} of {words} gave {reply}")
        elif name == b"HUDDLE.MOVE":
            self.tally.count("+moved", reply)

    def check_errors(self, event: Event) -> None:
        for (name, *_), reply in zip(event.commands, event.replies, strict=True):
            if not failed(reply) or name == b"HUDDLE.MOVE" or reply == "-ERR no such key":
                continue
            evidence = f"{event}: {name!r} got {reply[:300]}"
            if name == b"BACKUP":  # It needs its gateway at the start.
                is_excused = self.disturbed(event.gateway, event.start, event.start + 0.5)
                self.tally.expect("backup", is_excused or event.end - event.start > 60, evidence)
            elif reply[0] == "!":
                self.tally.expect("answered", self.disturbed(event.gateway, event.start, event.end), evidence)
            else:
                self.tally.expect("whole", named(reply) is not None, evidence)
                self.tally.expect("short_errors", len(reply) - 1 <= (250 if name == b"EXEC" else 4000), evidence)

    def add(self, event: Event, outcome: str, steps: list[Step]) -> Transaction:
        connection = f"{event.client}/{event.gateway}"
        transaction = Transaction(connection, event.start, event.end, outcome, steps)
        for step in steps:  # A write in doubt may come late, but not after its connection's next command on its keys.
            if outcome == "maybe" and step.token:
                self.doubts[connection, step.key] = transaction
            elif outcome == "yes" and (doubt := self.doubts.pop((connection, step.key), None)):
                transaction.follows += [] if self.disturbed(event.gateway, doubt.start, event.end) else [doubt]
        if steps:
            self.transactions.append(transaction)
        return transaction

    def read(self, event: Event, values: dict[bytes, Any]) -> None:
        for keys, holds in RULES:
            if values.keys() >= set(keys):
                found = [values[key] for key in keys]
                self.tally.expect("rules", holds(found), f"{event}: {event.commands[-1][0]!r} {keys[0]!r}...: {found}")
        lists = {key: value for key, value in values.items() if is_list(key)}
        if event.client.startswith("final"):
            self.last_values.update((key, value or b"") for key, value in lists.items())
        steps = [Step(key, None, short(value)) for key, value in lists.items()]
        self.add(event, "yes", steps)
        if event.client.startswith("watcher"):
            self.watched[event.client] = steps

    def transaction(self, event: Event, commands: Sequence[Command], reply: Any) -> None:
        keys, outcome = [command[1] for command in commands], "no" if reply is None else fate(reply)
        if outcome == "yes" and (len(reply) != len(commands) or any(map(failed, reply))):
            self.tally.breach("whole", f"{event}: {commands} got {reply}")
            outcome = "maybe"
        if is_list(keys[0]):
            self.add(event, outcome, self.watched.pop(event.client, []) + steps_of(commands, outcome, reply))
        elif outcome == "yes" and keys[0].startswith(b"lease:") and commands[0][0] != b"SET":
            self.leases(event, commands[0], reply)
        elif outcome == "yes" and commands[0][0] in (b"GET", b"SMEMBERS"):
            self.read(event, dict(zip(keys, reply, strict=True)))

    def leases(self, event: Event, command: Command, results: list[Any]) -> None:
        self.tally.expect("expire_together", len(set(results)) == 1, f"{event}: {command[:2]}... gave {results}")
        self.tally.count("+in_time" if results[0] else "+too_late")

    def pipeline(self, event: Event) -> None:
        earlier: list[Transaction] = []
        in_doubt: list[Transaction] = []
        for command, reply in zip(event.commands, event.replies, strict=True):
            transaction = self.add(event, fate(reply), steps_of([command], fate(reply), [reply]))
            transaction.follows += earlier + (in_doubt if command[0] == b"APPEND" else [])
            if transaction.fate == "yes":
                earlier = [transaction]
            elif transaction.fate == "maybe":
                in_doubt.append(transaction)

    def finish(self) -> None:
        """The lists can be judged only if the scenario got as far as reading them all back."""
        if self.last_values.keys() >= {step.key for it in self.transactions for step in it.steps}:
            History(self.transactions, self.last_values, self.tally).judge()
        elif self.last_values:
            self.tally.breach("recovers", "only some lists were read back")


def steps_of(commands: Sequence[Command], outcome: str, results: Any) -> list[Step]:
    steps = [Step(command[1], command[2] if command[0] == b"APPEND" else None) for command in commands]
    if outcome != "yes":
        return [step for step in steps if step.token]
    return [Step(step.key, step.token, result) for step, result in zip(steps, results, strict=True)]
