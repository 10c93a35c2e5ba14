"""Scenarios with TLS and passwords."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess

from expectations import READ_LIMIT, check_pipelines, copies_in_use, is_failure, make_certificates, refusal
from record import SECRETS, Connection, lines_of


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


def new_certificates(run):
    """The certificates are changed under load, as the guide says. Only a gateway's own restart fails requests."""
    old, new = make_certificates(run, "old"), make_certificates(run, "new")
    live = shutil.copytree(old, run.folder / "live")
    run.start("--servers", 9, "--certs", live)
    run.start_load("--cells", "3")

    def expect_only(member, stranger):
        for address in run.cluster.servers[0].address, run.cluster.servers[0].peer_address:
            kept = admits(address, member, wait_seconds=2) and not admits(address, stranger, wait_seconds=2)
            run.expect("only the current authority's members get in", kept, f"{address}, for {member.name}")

    expect_only(old, new)
    for authorities, member in ([old, new], old), ([old, new], new), ([new], new):
        (live / "ca.pem").write_text("".join((folder / "ca.pem").read_text() for folder in authorities))
        for name in "member.pem", "member.key":
            shutil.copy(member / name, live)
        for process in run.cluster.servers + run.cluster.gateways:
            run.inflict(lambda *_: (process.stop(signal.SIGTERM), process.start()))
    expect_only(new, old)
    run.stop_load()
    failed = [str(line)[:300] for line in lines_of(run.record) if is_failure(line) and "broken" not in line]
    run.verdicts["changing certificates fails no request"] = failed


ALL = [secured, new_certificates]
