"""Scenarios in which connections are cut."""

import cuts
import faults
from expectations import READ_LIMIT, check_pipelines, copies_in_use, make_certificates


def cut_off(run):
    """With mutual TLS: servers and gateways are cut off, wholly or in part, and packets are lost."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT, "--certs", make_certificates(run, "certs"))
    run.start_load("--pipeliners", "2")
    with copies_in_use(run):
        run.inflict_all(cuts.ALL + [cuts.isolate_leader, faults.kill_everything, faults.wipe, faults.stutter])
    check_pipelines(run)


ALL = [cut_off]
