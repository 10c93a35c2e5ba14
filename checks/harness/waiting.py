"""Waits for a condition."""

import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


def within(seconds: float, condition: Callable[..., Result], gap: float = 0.1) -> Result:
    """The condition's first true result, or its last one when the time is over."""
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(gap)
    return result
