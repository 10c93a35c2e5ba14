#!/usr/bin/env python3
"""With no fault, a burst of writes within the library's limits ends as unknown, and calls take several deadlines.

The control makes the same 250,000 increments, 5,000 at a time. Refusing calls in time would pass.
"""

from library_rig import run_case

run_case("burst")
