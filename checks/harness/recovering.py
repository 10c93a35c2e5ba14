"""Runs `huddle recover` for the checks on real processes, and judges what it has done.

There is one rule: nothing is lost beyond what the plan printed, and no older value is read afterwards.
"""

import json
import re
import select
import subprocess
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Any

TOOL_SECONDS = 90


@dataclass
class Plan:
    """A plan that was applied, as the tool printed it with `--json` and without."""

    fields: dict[str, Any]
    text: str

    def cells(self, verdict: str) -> list[int]:
        return [cell["cell"] for cell in self.fields["cells"] if cell["verdict"] == verdict]

    def losses(self) -> tuple[list[int], list[int]]:
        """The cells that are salvaged, and those that are lost."""
        return self.cells("salvaged"), self.cells("lost")

    def move_budget(self) -> str | None:
        shown = re.search(r"move budget ([^,]+),", self.text)
        return shown[1] if shown else None

    def allows(self, owner: int, saved: Sequence[tuple[float, object]], found: object) -> bool:
        """Whether a key of the cell `owner` may now read as `found`, where None is absent.

        `saved` has each of its values, oldest first, with the Unix time at which it was confirmed.
        """
        cell = next((cell for cell in self.fields["cells"] if cell["cell"] == owner), None)
        if cell is None or cell["verdict"] == "lost":
            return found is None
        values = [None, *(value for _, value in saved)]
        if cell["verdict"] == "whole":
            return found == values[-1]
        complete_at = (cell["complete_at_unix_millis"] or 0) / 1000
        return found in values[sum(at < complete_at for at, _ in saved) :]


class NoPlanError(Exception):
    """The tool kept refusing, or never heard from all the servers that run."""


def report_of(command: Sequence[str], seconds: float, group: int | None) -> dict[str, Any]:
    """What a run with `--json` prints in time. The run ends there, so that a check's next steps meet the mend."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, group=group) as tool:
        assert tool.stdout
        output = select.poll()
        output.register(tool.stdout)
        line = tool.stdout.readline() if output.poll(seconds * 1000) else b""
        tool.kill()
    return dict(json.loads(line or "{}"))


def recover(
    program: str,
    seeds: str,
    answering: Collection[int],
    *,
    seconds: float = 40,
    group: int | None = None,
) -> Plan:
    """Applies the first plan to which exactly the servers in `answering` have answered.

    It vouches that the others are off if it is asked to. The tool runs in the Unix `group`, for a firewall's sake.
    """
    tool = [program, "recover", "--seeds", seeds]

    def run(*words: str) -> str:
        command = [*tool, *words]
        done = subprocess.run(command, capture_output=True, text=True, timeout=TOOL_SECONDS, check=False, group=group)
        return done.stdout

    deadline = time.monotonic() + seconds
    while True:
        fields = json.loads(run("--json") or "{}")
        if not fields.get("error") and set(fields.get("answering", [-1])) == set(answering):
            text = run()
            vow = ["--others-are-off"] if fields["needs_others_off"] else []
            vow += ["--others-are-gone"] if fields.get("needs_others_gone") else []
            outcome = report_of([*tool, "--json", "--apply", fields["hash"], *vow], TOOL_SECONDS, group)
            if outcome.get("applied"):
                return Plan(fields, text)
            fields = outcome
        if time.monotonic() > deadline:
            raise NoPlanError(fields.get("error") or f"only servers {fields.get('answering')} answer")
        time.sleep(0.5)
