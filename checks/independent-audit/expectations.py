"""Checks and preparations that several scenarios share."""

import contextlib
import subprocess
import threading
import time

from check import READS, WRITES, out_of_order
from record import GatewayError, lines_of

READ_LIMIT = 3000  # items a second: too few for one cell to hold every set


@contextlib.contextmanager
def copies_in_use(run):
    """Adds up the copy hits of every life of each gateway. A run with few hasn't tested copies."""
    stopping, last, hits = threading.Event(), {}, []

    def sample():
        while not stopping.wait(0.5):
            for gateway in run.cluster.gateways[:2]:
                life, now = gateway.pid, gateway.metric("huddle_copy_hits_total")
                if now is not None and life == gateway.pid:
                    hits.append(now - last.get(life, 0))
                    last[life] = now
                    name, held = f"most copies in {gateway.name}", gateway.metric("huddle_copies") or 0
                    run.counts[name] = max(run.counts.get(name, 0), round(held))

    thread = threading.Thread(target=sample, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()
    run.counts["copy hits"] = round(sum(hits))
    run.counts["per cent of samples with copy hits"] = 100 * sum(map(bool, hits)) // max(1, len(hits))
    run.expect("copies were really in use", sum(hits) >= 1000, f"{sum(hits)} hits")


def check_pipelines(run):
    run.stop_load()
    piped = [line for line in lines_of(run.record) if line.get("piped")]
    run.counts["pipelined commands"] = len(piped)
    run.verdicts["a pipeline is ordered by key"] = out_of_order(piped)


def is_failure(line):
    word = "broken" if "broken" in line else line.get("error", "MISSING").split()[0]
    return word != "MISSING" and line["command"][0] in READS + WRITES


def refusal(connection, *words):
    """The error that a command gets, or "" if it is obeyed."""
    try:
        connection.call(list(words))
    except (GatewayError, OSError) as error:
        return str(error)
    return ""


def make_certificates(run, name):
    subprocess.run([run.options.program, "certs", "--dir", run.folder / name], check=True, capture_output=True)
    return run.folder / name


def admin(run, *words):
    """Repeats an operator's command until it is obeyed."""
    end = time.monotonic() + 60
    while (result := run.huddle("admin", "--gateway", run.any_gateway(), *words)).returncode:
        if time.monotonic() > end:
            raise RuntimeError(f"{words}: {result.stderr}")
        time.sleep(0.5)
