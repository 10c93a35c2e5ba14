#!/usr/bin/env python3
"""On a sound cluster, the library fails every write of a handle whose `within` is a tenth of the deadline or less.

The control gives the handles more than a tenth.
"""

from library_rig import run_case

run_case("within")
