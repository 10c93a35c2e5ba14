#!/usr/bin/env python3
"""Rolls a cluster of real processes to the next release, back, forward again, and finalizes, under load and faults.

Every answer is judged as it comes, and every key at the end. Without --next, PROGRAM must be a debug build, which
also acts as a made-up next release.
"""

import argparse
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
from harness.client import GatewayError
from load import Load
from local_cluster import PATIENCE_SECONDS, Cluster, wait_until

SERVERS = 6
# What `finalize` may say while a server or the coordinator is held up. It is then given again.
PASSING_REFUSALS = "is down", "UNAVAILABLE", "UNKNOWN"


class Site:
    """Machines on which one program is installed, with a supervisor that starts it whenever a server has ended."""

    def __init__(self, cluster: Cluster, old: Path, new: Path, is_made_up: bool) -> None:
        self.cluster, self.old, self.new, self.is_made_up = cluster, old, new, is_made_up
        self.installed = old
        self.lock, self.stopping = threading.Lock(), threading.Event()
        self.supervisor = threading.Thread(target=self.supervise, daemon=True)
        # What each server has logged in the runs that have ended.
        self.earlier_logs = dict.fromkeys(cluster.ids, "")
        self.started: set[tuple[int, Path]] = set()

    def supervise(self) -> None:
        while not self.stopping.wait(0.1):
            with self.lock:
                for server in [it for it, process in self.cluster.servers.items() if process.poll() is not None]:
                    self.start(server, self.installed)

    def start(self, server: int, program: Path) -> None:
        self.earlier_logs[server] += self.cluster.log(f"server-{server}")
        self.started.add((server, program))
        self.cluster.start(program, [server])
        self.pid_file(server).write_text(str(self.cluster.servers[server].pid))

    def pid_file(self, server: int) -> Path:
        return self.cluster.folder / f"{server}.pid"

    def admin(self, *words: str) -> subprocess.Popen[str]:
        gateway = f"--gateway=127.0.0.1:{self.cluster.gateway_port(0)}"
        return subprocess.Popen(
            [self.installed, "admin", *words, gateway], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def roll(self, program: Path, *options: str) -> subprocess.Popen[str]:
        self.installed = program
        return self.admin("roll", "--wave=2", *options)

    def formats(self) -> list[int]:
        """The newest that each server speaks, as far as the coordinator hears them."""
        return [it["program"]["format_version"] for it in self.cluster.status()["servers"] if it["program"]]

    def all_formats(self) -> set[int]:
        return {it["program"]["format_version"] for it in self.cluster.full_status()["servers"]}

    def finalize(self, text: str, code: int = 0) -> None:
        def outcome() -> tuple[int, str] | None:
            found = result(self.admin("finalize"))
            return None if found[0] == 1 and any(it in found[1] for it in PASSING_REFUSALS) else found

        found_code, output = wait_until("`finalize` has heard every server", outcome)
        assert found_code == code and text in output, f"`finalize` gave {found_code}: {output}"

    def begin_finalizing(self, old_format: int) -> subprocess.Popen[str]:
        """Returns as soon as a folder is raised. The order is refused while any server is held up."""
        command = self.admin("finalize")

        def is_raised() -> bool:
            nonlocal command
            if command.poll():
                print(f"`finalize` is given again, after: {result(command)[1].strip()}")
                command = self.admin("finalize")
            return max(self.folder_formats()) > old_format

        wait_until("a folder is raised", is_raised, 0)
        return command

    def folder_formats(self) -> set[int]:
        return {self.cluster.identity(it)["format_version"] for it in self.cluster.ids}

    def swap_gateway(self, gateway: int, program: Path) -> None:
        self.cluster.stop_gateways([gateway], signal.SIGTERM)
        self.cluster.start_gateway(program, gateway)
        wait_until("the gateway serves", lambda: self.cluster.call("GET", "key", gateway=gateway) is None)

    def kill(self, server: int) -> None:
        self.cluster.send([server], signal.SIGKILL)

    def restore(self, server: int, copy: Path, program: Path) -> None:
        with self.lock:
            self.cluster.lose([server])
            shutil.copytree(copy, self.cluster.data_folder(server))
            self.start(server, program)

    def copy_folder(self, server: int) -> Path:
        with self.lock:
            self.cluster.stop([server])
            copy = shutil.copytree(self.cluster.data_folder(server), self.cluster.folder / f"copy-{server}")
            self.start(server, self.installed)
        return Path(copy)

    def expect_result(self, expected: str) -> None:
        """The made-up release changes what a write to this key does."""
        if self.is_made_up:
            self.cluster.call_patiently("SET", "made-up", "same")
            assert (found := self.cluster.call_patiently("GET", "made-up")) == expected, f"the write stored {found}"


def result(command: subprocess.Popen[str]) -> tuple[int, str]:
    try:
        output = command.communicate(timeout=2 * PATIENCE_SECONDS)[0]
    finally:
        command.kill()
    return command.returncode, output


def ends(command: subprocess.Popen[str], text: str, code: int = 0) -> None:
    found_code, output = result(command)
    assert found_code == code and text in output, f"{command.args!r} gave {found_code}: {output}"


def refuses(cluster: Cluster, gateway: int) -> bool:
    try:
        cluster.call("GET", "key", gateway=gateway)
    except GatewayError as error:
        return str(error).startswith("UNAVAILABLE")
    return False


def there_and_back(site: Site, load: Load) -> None:
    cluster, [old_format] = site.cluster, site.folder_formats()
    copies = {server: site.copy_folder(server) for server in (2, 4)}

    # The command dies in mid-roll, and so does a server.
    roll = site.roll(site.new)
    wait_until("two servers are new", lambda: sum(it > old_format for it in site.formats()) >= 2)
    roll.kill()
    roll.wait()
    site.expect_result("same")
    site.finalize("server ", code=1)
    site.kill(5)
    ends(site.roll(site.new), "can come back")
    assert min(site.all_formats()) > old_format, "the roll has missed a server"
    site.finalize("gateway", code=1)
    site.swap_gateway(1, site.new)
    site.expect_result("same")
    load.goes_on(500)

    # It goes back as on Kubernetes, past a server that is paused and one with an old disk.
    site.restore(2, copies[2], site.new)
    roll = site.roll(site.old, f"--exec=kill $(cat {shlex.quote(str(cluster.folder))}/$SERVER_ID.pid)")
    wait_until("a server is old", lambda: old_format in site.formats())
    cluster.send([5], signal.SIGSTOP)
    time.sleep(2)
    cluster.send([5], signal.SIGCONT)
    ends(roll, "done")
    assert site.all_formats() == site.folder_formats() == {old_format}, "it hasn't gone back"
    load.goes_on(500)

    ends(site.roll(site.new), "can come back")
    site.swap_gateway(0, site.new)
    finalize = site.begin_finalizing(old_format)
    site.kill(0)
    site.kill(3)
    # Its answer may be lost with the coordinator, and the second step needs no order.
    finalize.kill()
    finalize.wait()
    wait_until("the format is active", lambda: cluster.status()["format_version"] > old_format)
    cluster.wait_healthy()
    site.finalize("done")
    site.expect_result("next")

    # No old program takes part any more, even on an old disk.
    cluster.stop_gateways([1], signal.SIGTERM)
    cluster.start_gateway(site.old, 1)
    wait_until("the old gateway says why", lambda: "format version" in cluster.log("gateway-1"))
    wait_until("the old gateway refuses", lambda: refuses(cluster, 1))
    site.swap_gateway(1, site.new)
    with site.lock:
        cluster.stop([2])
        site.start(2, site.old)
    wait_until("the old program refuses its folder", lambda: "can't come back" in site.earlier_logs[2])
    site.restore(4, copies[4], site.old)
    wait_until("the old program stops", lambda: "needs a newer release" in site.earlier_logs[4])
    cluster.wait_healthy()
    assert not cluster.full_status()["mismatch"], "replicas have differed"


def bad_release(site: Site, load: Load) -> None:
    """The next release has forgotten a gate, so its replicas get other results. It never gets beyond one server."""
    [old_format] = site.folder_formats()
    bad = wrap(site.new, site.cluster.folder / "bad", "HUDDLE_PLANTED_BUG=ApplyByProgram")
    ends(site.roll(bad), "differed from the rest", code=1)
    wait_until("it is rebuilt", lambda: any("differs from both" in it for it in site.earlier_logs.values()))
    ends(site.roll(site.old), "done")
    assert site.all_formats() == {old_format}, "it hasn't gone back"
    reached = sorted(server for server, program in site.started if program == bad)
    assert len(reached) == 1, f"the bad release has reached servers {reached}"


SCENARIOS: dict[str, Callable[[Site, Load], None]] = {"there-and-back": there_and_back, "bad-release": bad_release}


def wrap(program: Path, path: Path, variable: str) -> Path:
    path.write_text(f'#!/bin/sh\n{variable} exec {shlex.quote(str(program))} "$@"\n')
    path.chmod(0o755)
    return path


def run(name: str, site: Site) -> str:
    cluster = site.cluster
    cluster.found(site.old)
    cluster.start_gateway(site.old, 1)
    site.supervisor.start()
    load = Load(cluster)
    try:
        load.goes_on(500)
        SCENARIOS[name](site, load)
        cluster.wait_healthy()
        load.goes_on(500)
    finally:
        load.stop()
        site.stopping.set()
        site.supervisor.join()
    load.check()
    return f"{load.confirmed()} writes and {cluster.full_status()['moves']} moves, nothing lost"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the program to begin with")
    parser.add_argument("--next", type=Path, help="a real next release, with the next format")
    parser.add_argument("--only", action="append", choices=SCENARIOS, help="a scenario [default: all that apply]")
    parser.add_argument("--port", type=int, default=7840, help="the first of 20 free ports [default: %(default)s]")
    args = parser.parse_args()
    for name in args.only or (["there-and-back"] if args.next else SCENARIOS):
        with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch), SERVERS, args.port) as cluster:
            old, began = args.program.resolve(), time.monotonic()
            new = args.next.resolve() if args.next else wrap(old, Path(scratch, "next"), "HUDDLE_MADE_UP_RELEASE=1")
            try:
                outcome = run(name, Site(cluster, old, new, is_made_up=not args.next))
                print(f"{name}: {outcome}, in {time.monotonic() - began:.0f} s", flush=True)
            except BaseException:
                for log in sorted(Path(scratch).glob("*.log")):
                    print(*(f"{log.stem}: {line}" for line in log.read_text().splitlines()[-6:]), sep="\n")
                # The reason must come last, also in a file.
                print(f"{name} failed after {time.monotonic() - began:.0f} s", flush=True)
                raise


if __name__ == "__main__":
    main()
