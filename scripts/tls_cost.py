#!/usr/bin/env python3
"""What mutual TLS inside the cluster costs: the same reads, on two clusters, alternately.

    scripts/tls_cost.py [--servers 12] [--runs 3] [--seconds 5] [BENCH OPTION...]

Prints each run's figures as a line of JSON. The clients use the library, so every value is
encrypted once and decrypted once.
"""

import argparse
import json
import subprocess
import tempfile

import lab

TRACE = "builtin:steady,scale=0.02"
FIGURES = ("queries_per_second", "p50_ms", "p99_ms", "fanout", "errors", "wrong_answers")


def measure(cluster, *options):
    result = lab.bench(cluster.program, TRACE, "--gateway", cluster.addresses, "--direct", *options)
    return {name: value for name, value in result.items() if name in FIGURES or "cpu" in name}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--program", default=lab.PROGRAM)
    options, more = parser.parse_known_args()
    lab.prepare()
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([options.program, "certs", "--dir", folder], check=True, capture_output=True)
        common, certs = (options.program, options.servers, "--move-budget", 600_000), ("--certs", folder)
        with lab.Huddle(*common) as plain, lab.Huddle(*common, *certs) as secure:
            systems = [("plain", plain, more), ("tls", secure, [*certs, *more])]
            for _, cluster, extra in systems:
                measure(cluster, "--load", "read", "--settle", 30, "--warmup", 0, "--seconds", 1, *extra)
            for _ in range(options.runs):
                for name, cluster, extra in systems:
                    timing = ("--warmup", 2, "--seconds", options.seconds)
                    figures = measure(cluster, "--load", "none", *timing, *extra)
                    print(json.dumps({"system": name, **figures}), flush=True)


if __name__ == "__main__":
    main()
