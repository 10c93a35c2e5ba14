"""Scenarios with more load than the servers can take."""

import json
import os
import subprocess
import time

import faults
from beside import beside, write_all
from expectations import READ_LIMIT, check_pipelines
from observer import Observer
from record import Client, Connection
from structures import Session


def flood(run, name, *arguments):
    """Starts `huddle bench` in a closed loop, on keys of its own, and returns it with those keys."""
    sets = [[f"{name}:{first + n}" for n in range(50)] for first in range(0, 1000, 50)]
    lines = [line for keys in sets * 5 for line in (" ".join(keys), f"!set {run.rng.choice(keys)}")]
    (run.folder / f"{name}.trace").write_text("\n".join(lines) + "\n")
    command = [run.options.program, "bench", run.folder / f"{name}.trace", *arguments]
    command += ["--gateway", run.cluster.gateways[2].address, "--json", "--warmup", "0"]
    subprocess.run([*command, "--load-only"], check=True, capture_output=True)
    with open(run.folder / f"{name}.log", "w") as log:
        command += ["--load", "none", "--seconds", str(run.options.seconds)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log), sum(sets, [])


def saturation(run):
    """Every kind of fault, with all 12 servers on three cores, and 320 more clients that never rest."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-3:]))
    for server in run.cluster.servers:
        subprocess.run(["taskset", "-a", "-p", "-c", cores, str(server.pid)], check=True, capture_output=True)
        server.command = ["taskset", "-c", cores, *server.command]
    run.start_load("--pipeliners", "2")
    floods = {
        "direct": flood(run, "direct", "--direct", "--clients", "64"),
        "gateway": flood(run, "gateway", "--clients", "256"),
    }
    try:
        run.inflict_all()
    finally:
        client = Client(run.record, "sweeper")
        results = {name: json.loads(bench.communicate()[0] or "{}") for name, (bench, _) in floods.items()}
        time.sleep(5)
        for name, (_, keys) in floods.items():
            for field in "queries_per_second", "p50_ms", "p99_ms", "errors":
                run.counts[f"{name} flood, {field}"] = round(results[name].get(field, -1))
            wrong = results[name].get("wrong_answers")
            run.expect("the flood saw no wrong answer, by its own check", wrong == 0, f"{name}: {wrong}")
            for key in keys:  # puts them in the record, so that the census can account for them
                for _ in range(30):
                    if "reply" in client.call(run.cluster.gateways[2].address, "SET", key, client.fresh(40)):
                        break
    check_pipelines(run)


def overload(run):
    """Every kind of fault, with servers on two cores, and short deadlines and small buffers in the gateways."""
    pinches = "--gateway-arg=--deadline-ms=250", f"--gateway-arg=--buffer-bytes={16 << 20}"
    run.start("--servers", 12, "--read-limit", READ_LIMIT, *pinches)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    run.start_load("--pipeliners", "4", "--write-once", "0.02")
    keys = [f"bulk:{n}" for n in range(150)]
    write_all(run, Client(run.record, "bulkloader"), keys, 70_000)  # too large to be copied
    for server in run.cluster.servers:
        subprocess.run(["taskset", "-a", "-p", "-c", cores, str(server.pid)], check=True, capture_output=True)
        server.command = ["taskset", "-c", cores, *server.command]

    def glutton(client, gateway, rng):
        commands = [["SET", key, client.fresh(70_000)] for key in rng.sample(keys, 4)]
        client.pipeline(gateway(), commands + [["MGET", *rng.sample(keys, 20)] for _ in range(6)])

    def hoarder(_client, gateway, _rng):
        """Asks for a gigabyte, and reads none of it."""
        try:
            connection = Connection(gateway())
            connection.send_all([["MGET", *keys]] * 140)
        except OSError:
            pass
        time.sleep(0.5)

    observer = Observer(run.cluster, run.folder, cells=4)
    try:
        time.sleep(5)
        with beside(run, *[glutton] * 12, *[hoarder] * 12):
            run.inflict_all()
    finally:
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
        run.counts.update(observer.counts)
    check_pipelines(run)


def hot_cell(run):
    """With the default read limit and price, a flood's sets are forced onto a cell whose servers share one core."""
    run.start("--servers", 12, threads=1)
    core = str(run.rng.choice(sorted(os.sched_getaffinity(0))))
    for server in run.cluster.cells()[0]:
        server.command = ["taskset", "-c", core, *server.command]
    run.inflict(faults.kill_everything)
    run.start_load("--clients", "4", census=False)
    bench, keys = flood(run, "hot", "--direct", "--clients", "32")

    def piler(session, gateway, rng):
        first = rng.randrange(0, len(keys), 50)
        session.send(gateway(), 0, [["HUDDLE.MOVE", 0, *keys[first : first + 50]]])
        status = run.cluster.status()
        run.count("statuses with cell 0 over 60% busy", (status["cells"][0]["utilization"] or 0) > 0.6)
        run.count("statuses with a measured price", status["measured_costs"] is not None)
        price = status["move_price"]  # null while the coordinator is down
        run.expect("the price is from 1 to 64 visits", price is None or 1 <= price <= 64, str(price))
        time.sleep(0.3)

    with beside(run, piler, client_type=Session):
        time.sleep(15)
        run.inflict_all([faults.kill_leader, faults.stutter, faults.wipe, faults.kill_coordinators])
    wrong = json.loads(bench.communicate()[0] or "{}").get("wrong_answers")
    run.expect("the flood saw no wrong answer, by its own check", wrong == 0, str(wrong))


ALL = [hot_cell, saturation, overload]
