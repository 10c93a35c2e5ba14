#!/usr/bin/env python3
"""A sibling drops a large write, and its thread goes idle. All other siblings' writes of over 16 KiB to that cell then
fail.

In the control the sibling waits for its write before it goes idle.
"""

from library_rig import run_case

run_case("idle_sibling")
