"""Scenarios in which many clients send, without pause, `MSET`s near the largest that a gateway takes."""

import functools
import time
from pathlib import Path

import faults
from beside import beside
from expectations import check_pipelines, is_failure
from harness.client import encode
from record import Connection, GatewayError, keys_by_word, lines_of
from scenarios.surges import terms
from structures import Session, is_error

DATABASE, FLOODERS, SAMPLE = 3, 32, 12
SHAPES = [(30, 1 << 20), (3000, 10_000), (65_536, 30)]  # keys, and bytes in each value
GATEWAY_BYTES = 1 << 30  # what the guide says to allow for a gateway's buffers


def peak_memory(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return 1024 * int(status.partition("VmHWM:")[2].split()[0])


@functools.cache
def template(count, size):
    """Encoded once: encoding each command would make the clients slower than the cluster."""
    return encode(
        [["MSET", *[word for n in range(count) for word in (f"@@:{size}:{n}", "#" * 16 + "v" * (size - 16))]]]
    )


def send_mset(gateway, owner, token, count, size):
    """Returns its error, if any. The connection is a new one, since a gateway may close the greediest."""
    command = template(count, size).replace(b"@@", owner.encode()).replace(b"#" * 16, token.encode())
    try:
        connection = Connection(gateway)
        connection.call(["SELECT", str(DATABASE)])
        connection.socket.sendall(command)
        connection.read()
    except GatewayError as error:
        return str(error)
    except OSError:
        return "BROKEN"
    return ""


def outcomes(error, keys):
    """The keys that may have been written, and those that certainly were not."""
    if error == "BROKEN":
        return set(keys), set()
    if error and not any((keys_by_word(error, keys) or {}).values()):  # the whole command was refused
        return set(), set(keys)
    named = keys_by_word(error, keys)
    return set(named.get("UNKNOWN", [])), set(named.get("UNAVAILABLE", []) + named.get("FULL", []))


def flooder_of(run, number):
    """Each client has keys of its own. For a sample of them, it keeps the last saved token and the uncertain ones."""

    def flooder(session, gateway, rng):
        (count, size), owner, token = rng.choice(SHAPES), f"{number:02}", session.token()[-16:].ljust(16, ";")
        error = send_mset(gateway(), owner, token, count, size)
        run.count(f"MSETs of {count} keys: {error.split()[0] if error else 'written'}")
        sample = [f"{owner}:{size}:{n}" for n in range(0, count, count // SAMPLE)]
        unknown, refused = outcomes(error, sample)
        replies = session.send(gateway(), DATABASE, [["GETRANGE", key, 0, 15] for key in sample])
        for key, found in zip(sample, replies):
            saved, late = session.memory.get(key, ("", set()))
            if key in unknown:
                late.add(token)
            elif key not in refused:
                saved = token
            session.memory[key] = saved, late
            if not is_error(found):
                run.count("flooded keys read back")
                promise = "a refused write isn't applied, and an unnamed key is written"
                run.expect(promise, found == saved or found in late, f"{key} has {found}, and not {saved}")

    return flooder


def start(run):
    run.start("--servers", 6, "--server-arg=--replace-after=0", threads=2)
    run.start_load("--clients", "2", "--cells", "2", "--pipeliners", "1", "--write-once", "0.02", census=False)
    return beside(run, *[flooder_of(run, number) for number in range(FLOODERS)], client_type=Session)


def huge_writes(run):
    """With no fault. Nobody is elected, no process dies, gateways keep to their memory, and all recovers."""
    flood = start(run)
    before = terms(run)
    with flood:
        time.sleep(min(60, run.options.seconds))
    time.sleep(3)  # a deadline
    calm_since = time.monotonic()
    time.sleep(8)
    run.await_everyone("the flood")
    run.expect("overload elects nobody", terms(run) == before, f"from {before} to {terms(run)}")
    run.counts["most memory of a server, MiB"] = max(map(peak_memory, run.cluster.servers)) >> 20
    run.counts["most memory of a gateway, MiB"] = (peak := max(map(peak_memory, run.cluster.gateways))) >> 20
    run.expect("a gateway keeps to its memory", peak <= GATEWAY_BYTES, f"{peak >> 20} MiB")
    check_pipelines(run)
    late = [line for line in lines_of(run.record) if is_failure(line) and line["start"] > calm_since]
    run.verdicts["nothing fails once a surge is over"] = [str(line)[-300:] for line in late]


def huge_writes_and_faults(run):
    """The same while servers and gateways fail. A server must catch up although the flood goes on."""
    with start(run):
        run.inflict_all(
            [faults.kill_leader, faults.pause_leader, faults.kill_follower, faults.wipe, faults.pause_gateway]
        )
    check_pipelines(run)


ALL = [huge_writes, huge_writes_and_faults]
