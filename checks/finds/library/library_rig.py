"""Runs the cases that are written against the Rust library."""

import subprocess
import sys

from case_rig import main


def run_case(name):
    """Runs one function of `library_cases.rs` against a cluster with no fault."""

    def case(cluster):
        cluster.found(9)
        words = ["target/debug/examples/library_cases", name, cluster.seeds([0]), *sys.argv[1:]]
        ended = subprocess.run(words, stdout=subprocess.PIPE, text=True, timeout=100)
        assert ended.returncode in (0, 1), ended.stdout
        return ended.returncode, ended.stdout.strip()

    main(case)
