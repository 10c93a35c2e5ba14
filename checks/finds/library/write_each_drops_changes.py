#!/usr/bin/env python3
"""The library's `write_each` takes "any number" of changes that fail alone, but leaves many unapplied on a sound
cluster.

The control stays below 262,144 keys, and below 18 MiB for one key.
"""

from library_rig import run_case

run_case("write_each")
