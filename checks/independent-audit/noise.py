"""Unrecorded reads that make keys loud and servers busy, and ways to starve processes of CPU."""

import contextlib
import itertools
import os
import subprocess

SERIALS = itertools.count()


def pin(processes, cores):
    """Also after a restart. `cores` are positions among those that the audit may use, from a random first one."""
    allowed = sorted(os.sched_getaffinity(0))
    names = ",".join(str(allowed[core % len(allowed)]) for core in cores)
    for process in processes:
        subprocess.run(["taskset", "-a", "-p", "-c", names, str(process.pid)], check=True, capture_output=True)
        process.command = ["taskset", "-c", names, *process.command]


@contextlib.contextmanager
def noise(run, queries, gateways, *arguments):
    """`huddle bench` plays these lines of a trace over and over. Its opinion of the values is ignored."""
    path = run.folder / f"noise-{next(SERIALS)}.trace"
    path.write_text("".join(" ".join(keys) + "\n" for keys in queries))
    command = [run.options.program, "bench", path, "--replace", "--load", "none", "--warmup", "0", "--seconds", "3000", *arguments]
    command += [word for gateway in gateways for word in ("--gateway", gateway.address)]
    bench = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        yield bench
        run.expect("the noise lasted", bench.poll() is None, f"it ended with {bench.returncode}")
    finally:
        bench.kill()
        bench.wait()
