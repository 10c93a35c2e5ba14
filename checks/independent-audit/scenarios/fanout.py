"""Scenarios in which fan-out is counted from a packet capture."""

import time

import faults
from expectations import READ_LIMIT, check_pipelines
from observer import Observer, PipelineObserver


def fanout(run):
    """Fan-out is counted from a capture, while items move and processes fail."""
    run.start("--servers", 12)
    run.start_load()
    observer = Observer(run.cluster, run.folder, cells=4)
    try:
        time.sleep(10)
        run.inflict_all()
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)


def cold_gateways(run):
    """Gateways restart all the time, one with almost no room for hints, while fan-out is counted and servers fail."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    run.cluster.gateways[1].command += ["--hint-bytes", "1024"]
    run.start_load("--pipeliners", "1")

    def restart_gateways(cluster, rng):
        faults.restart(rng.sample(cluster.gateways, rng.choice([1, 2, 3])), 0)

    def restart_beside_a_failure(cluster, rng):
        down = rng.choice([cluster.coordinators(), faults.any_cell(cluster, rng)[:2]])
        faults.restart(down, 3, lambda: restart_gateways(cluster, rng))

    observer = Observer(run.cluster, run.folder, cells=4)
    try:
        time.sleep(10)
        run.inflict_all([restart_gateways] * 3 + [restart_beside_a_failure, faults.stutter, faults.kill_leader])
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)
    check_pipelines(run)


def fanout_of_pipelines(run):
    """Fan-out is counted from a capture for pipelines of single reads, while servers fail."""
    run.start("--servers", 12)
    run.start_load("--clients", "4")
    observer = PipelineObserver(run.cluster, run.folder, cells=4)
    try:
        time.sleep(10)
        run.inflict_all([faults.kill_leader, faults.stutter, faults.wipe, faults.pause_follower, faults.kill_gateway])
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)


ALL = [fanout_of_pipelines, fanout, cold_gateways]
