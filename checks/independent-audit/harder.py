"""More scenarios: the faults of `scenarios.py`, under conditions that it leaves out."""

import contextlib
import json
import os
import socket
import ssl
import subprocess
import threading
import time

import faults
from check import out_of_order
from fanout import CopyObserver
from record import SECRETS, Client, Connection, GatewayError, lines_of
from scenarios import drain_and_add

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


def refusal(connection, *words):
    """The error that a command gets, or "" if it is obeyed."""
    try:
        connection.call(list(words))
    except (GatewayError, OSError) as error:
        return str(error)
    return ""


def admits(address, certificates, wait_seconds):
    """Whether a port keeps a TLS connection from somebody with these certificates, or with none."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if certificates:
        context.load_cert_chain(certificates / "member.pem", certificates / "member.key")
    host, port = address.rsplit(":", 1)
    try:
        with context.wrap_socket(socket.create_connection((host, int(port)), wait_seconds)) as caller:
            return bool(caller.recv(1))
    except TimeoutError:
        return True
    except OSError:
        return False


def secured(run):
    """Every kind of fault, with TLS everywhere, a password, copies and pipelines."""
    secrets, password = run.folder / "secrets", os.urandom(12).hex()
    subprocess.run([run.options.program, "certs", "--dir", secrets], check=True, capture_output=True)
    (secrets / "password").write_text(password)
    os.environ[SECRETS] = str(secrets)
    locks = ["--certs", secrets, "--client-tls", "--password-file", secrets / "password"]
    run.start("--servers", 12, "--read-limit", READ_LIMIT, *locks)
    run.start_load("--pipeliners", "2")

    promise, manifest = "strangers are kept out", json.loads((run.cluster.folder / "cluster.json").read_text())
    for words in ["GET", "item:0"], ["SET", "item:0", "x"], ["HUDDLE.STATUS"], ["HUDDLE.ADMIN", "PAUSE"]:
        stranger = Connection(run.cluster.gateways[0].address, log_in=False)
        run.expect(promise, refusal(stranger, "AUTH", "guess").startswith("WRONGPASS"), "a wrong password")
        run.expect(promise, refusal(stranger, *words).startswith("NOAUTH"), str(words))
    for address in manifest["servers"][0]["address"], manifest["servers"][0]["peer_address"]:
        run.expect(promise, not admits(address, None, wait_seconds=3), address)

    with copies_in_use(run):
        run.inflict_all()
    check_pipelines(run)
    files = [*run.cluster.folder.glob("logs/*"), run.cluster.folder / "cluster.json"]
    leaks = [path.name for path in files if password.encode() in path.read_bytes()]
    run.expect("no secret is in a log or on a command line", not leaks, str(leaks))


def pipelines(run):
    """Every kind of fault, while clients send up to 40 commands at once."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    run.start_load("--pipeliners", "6")
    with copies_in_use(run):
        run.inflict_all()
    check_pipelines(run)


def growth_with_copies(run):
    """As `growth`, but between five cells and six. With three, cells seldom advise a new router to copy."""
    run.start("--servers", 18, "--read-limit", READ_LIMIT, "--server-arg=--replace-after=0")
    run.start_load("--write-once", "0.02", "--cells", "10")
    with copies_in_use(run):
        drain_and_add(run, most_cells=6)


def fanout_with_copies(run):
    """Fan-out is counted from a capture, while copies answer some or all of each query. No faults."""
    run.start("--servers", 12)
    observer = CopyObserver(run.cluster, run.folder, cells=4)
    with copies_in_use(run):
        time.sleep(40)
        run.verdicts["an observer counts the same fan-out (5)"] = observer.finish()
    run.counts.update(observer.counts)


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


def steering(run):
    """Every kind of fault, while an operator squeezes the capacity, and pauses and resumes moves."""
    run.start("--servers", 12, "--read-limit", READ_LIMIT)
    run.start_load("--write-once", "0.02")
    cluster, operator = run.cluster, Client(run.record, "operator")

    def squeeze():
        fullest = max(server["bytes"] for server in cluster.status()["servers"])
        order = "HUDDLE.ADMIN", "CAPACITY", str(round(fullest * run.rng.uniform(1.01, 1.1)))
        operator.call(cluster.gateways[2].address, *order)

    end = time.monotonic() + run.options.seconds
    while time.monotonic() < end:
        squeeze()
        cluster.call("HUDDLE.ADMIN", run.rng.choice(["PAUSE", "RESUME", "RESUME"]))
        run.inflict(run.rng.choice(faults.ALL))


def limits(run):
    """What is beyond the gateway's limits, or inside a transaction, is refused and changes nothing."""
    run.start("--servers", 3)
    connection, promise = Connection(run.cluster.gateways[0].address), "the gateway's limits are as documented"
    for key, value in ("k" * 480, "v"), ("k", "v" * (1 << 20)):
        connection.call(["SET", key, value])
        run.expect(promise, connection.call(["GET", key]) == value, "the largest key or value")
    for words in (
        ["MSET", "new", "v", "k" * 481, "v"],
        ["MSET", "new", "v", "k", "v" * ((1 << 20) + 1)],
        ["MGET", *map(str, range(65_537))],
        ["SET", "new", "v", "EX", "10"],
        ["MULTI"], ["SET", "new", "v"], ["EXEC"],
    ):  # fmt: skip
        run.expect(promise, refusal(connection, *words), f"{str(words)[:60]} was obeyed")
    run.expect(promise, connection.call(["GET", "new"]) is None, "a refused command wrote a key")
    run.expect(promise, connection.call(["MGET", *map(str, range(65_536))]) == [None] * 65_536, "65,536 keys")


ALL = [secured, pipelines, growth_with_copies, fanout_with_copies, saturation, steering, limits]
