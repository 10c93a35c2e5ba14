#!/usr/bin/env python3
"""Saves what a release stores, in the states that an upgrade may find, for huddle/tests/fixtures.

Each archive has the data folders, or a backup, and `expected.json`: every key, as that release gave it.
"""

import argparse
import contextlib
import itertools
import json
import select
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent))
from harness.recovering import recover
from local_cluster import FAILURES, NAME, SILENCE_SECONDS, Cluster, release, wait_until
from sample import FLUSHED_DATABASE, Sample

FIXTURES = Path(__file__).resolve().parents[2] / "huddle/tests/fixtures"
# The tests keep these ports silent, since the fixtures' maps name them.
FIRST_PORT = 7800
CHECKPOINT_WAIT_SECONDS = 8
ITEMS = [f"item:{number}" for number in range(120)]


@dataclass
class Maker:
    cluster: Cluster
    program: Path
    earlier: Path | None
    keys: list[dict[str, Any]] = field(default_factory=list)
    sample: Sample = field(init=False)

    def found(self, program: Path) -> None:
        """Leaves one copy of the sample in the tables, and the setup of a second. Many keys are away from home."""
        self.cluster.found(program)
        self.sample = Sample(self.cluster, release(program))
        self.admin("move-budget", "4321", program=program)
        if float(release(program)) >= 0.6:
            self.cluster.call("ACL", "SETUSER", "shop", "on", ">secret", "~item:*", "+get")
            self.cluster.call("CONFIG", "SET", "cache-databases", "9", "maxmemory-policy", "allkeys-lru")
        self.sample.set_up("saved")
        self.sample.change("saved")
        self.sample.set_up("changed")
        self.sample.write(0, "MSET", ITEMS, "an item")
        self.move(1, ITEMS[:40] + [f"changed:{case.name}" for case in self.sample.cases[::3] if case.setup])
        time.sleep(CHECKPOINT_WAIT_SECONDS)

    def write_to_logs(self) -> None:
        self.sample.set_up("logged")
        self.sample.change("changed", "logged")
        self.keys = self.sample.read()

    def move(self, cell: int, keys: list[str]) -> None:
        wait_until("they have moved", lambda: self.cluster.call("HUDDLE.MOVE", cell, *keys) is not None)
        assert self.cluster.call("HUDDLE.LOCATE", *keys) == [cell] * len(keys)

    def begin_move(self, cell: int, keys: list[str]) -> None:
        def move() -> None:
            with contextlib.suppress(*FAILURES):
                self.cluster.call("HUDDLE.MOVE", cell, *keys)

        threading.Thread(target=move, daemon=True).start()

    def admin(self, *words: str, program: Path | None = None) -> None:
        program = program or self.program
        wait_until(f"{words} is obeyed", lambda: self.cluster.command(program, "admin", *words).returncode == 0, 0.5)

    def tables(self) -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in self.cluster.folder.glob("*/cell-*/current/table-?")}

    def upgrade(self, server: int) -> None:
        self.cluster.stop([server], signal.SIGTERM)
        self.cluster.start(self.program, [server])

    def write_off(self, *also_down: int) -> None:
        """Keeps the folders of the cell, as a machine that comes back would."""
        for key in self.keys:
            if self.cluster.call("HUDDLE.LOCATE", key["key"], database=key["database"]) == [2]:
                key.update({"type": "none", "contents": [], "expiry": -2})
        self.cluster.stop([6, 7, 8, *also_down])
        self.admin("write-off", "2", "--accept-data-loss")
        wait_until("it is recovering", lambda: self.cluster.status()["recovery"])

    def override(self) -> None:
        self.cluster.lose([3, 5])
        self.cluster.stop([4])
        self.cluster.start(self.program, [3, 5])
        self.cluster.start(self.program, [4], "--trust-own-disk")
        wait_until("it is recovering", lambda: self.cluster.status()["recovery"])


def killed(maker: Maker) -> None:
    """The last writes, of every kind, are only in the logs."""
    maker.found(maker.program)
    before, backup = maker.tables(), maker.cluster.folder / "early"
    maker.sample.write(0, "MSET", ["restored", "restored-if-missing"], "backed up")
    maker.cluster.command(maker.program, "backup", f"--to={backup}").check_returncode()
    replace = ["--replace"] if float(release(maker.program)) >= 0.6 else []
    maker.cluster.command(maker.program, "restore", f"--from={backup}", *replace).check_returncode()
    maker.cluster.call("DEL", "restored-if-missing")
    maker.cluster.command(maker.program, "restore", f"--from={backup}", "--only-missing").check_returncode()
    if float(release(maker.program)) >= 0.7:
        shard = f"{maker.program} backup --gateway 127.0.0.1:{maker.cluster.gateway_port(0)} --shard 1/1"
        shard += f" --snapshot $HUDDLE_SNAPSHOT --to {backup}-shard"
        maker.cluster.command(maker.program, "backup", "--run", shard).check_returncode()
    maker.move(0, ITEMS[30:60])
    maker.write_to_logs()
    maker.cluster.stop_all()
    after = maker.tables()
    unchanged = sorted(path.parts[-4] for path in before if before[path] == after[path])
    print("  no checkpoint has the last writes on", unchanged)
    assert len(unchanged) == len(before) > 0, "a checkpoint came between: try again on a quieter machine"


def stopped(maker: Maker) -> None:
    maker.found(maker.program)
    maker.write_to_logs()
    maker.cluster.stop_all(signal.SIGTERM)


def backup(maker: Maker) -> None:
    maker.found(maker.program)
    maker.write_to_logs()
    maker.cluster.command(maker.program, "backup", f"--to={maker.cluster.folder / 'backup'}").check_returncode()


def mid_upgrade(maker: Maker) -> None:
    """Servers 0 and 2 run the earlier release. Server 6 has just been given the seat of server 5."""
    assert maker.earlier
    maker.found(maker.earlier)
    for server in [1, 3, 4, 5, 6]:
        maker.upgrade(server)
        maker.cluster.wait_healthy()
    maker.cluster.stop([5])
    time.sleep(SILENCE_SECONDS)
    maker.write_to_logs()
    threading.Thread(target=maker.admin, args=("replace", "5"), daemon=True).start()
    wait_until("it has the seat", (maker.cluster.data_folder(6) / "new-seats").exists, 0.0005)


def mixed_formats(maker: Maker) -> None:
    """Some folders have the new format, and others have yet to hear of it."""
    assert maker.earlier
    maker.found(maker.earlier)
    for server in [5, 4, 3, 2, 1]:
        maker.upgrade(server)
        maker.cluster.wait_healthy()
    maker.write_to_logs()
    old = maker.cluster.identity(5)["format_version"]
    maker.upgrade(0)
    hosts = [0, 1, 3]
    wait_until("it is raised", lambda: any(maker.cluster.identity(it)["format_version"] > old for it in hosts), 0)
    maker.cluster.stop_all()
    formats = [maker.cluster.identity(server)["format_version"] for server in maker.cluster.ids]
    print("  formats", formats)
    assert old in formats, "every server heard of it: try again"


def open_move(maker: Maker) -> None:
    """Cell 2 freezes. It is the source of a move that is staged, and the home of one that is then released."""
    maker.found(maker.program)
    homes = zip(ITEMS[40:], maker.cluster.call("HUDDLE.LOCATE", *ITEMS[40:]), strict=True)
    keys = [key for key, home in homes if home == 2]
    released, staged = keys[::2], keys[1::2]
    maker.move(0, released)
    maker.write_to_logs()
    for micros in itertools.count(1000, 1000):
        assert micros < 20_000, "no move was caught"
        maker.begin_move(1, staged)
        time.sleep(micros / 1e6)
        maker.cluster.send([6, 7, 8], signal.SIGSTOP)
        time.sleep(0.1)
        if maker.cluster.status()["servers"][3]["staged_bytes"]:
            break
        maker.cluster.send([6, 7, 8], signal.SIGCONT)
        time.sleep(0.5)
        maker.move(2, staged)
    maker.begin_move(1, released)
    time.sleep(0.5)
    servers = maker.cluster.status()["servers"]
    print("  open moves and staged bytes", [(it["open_moves"], it["staged_bytes"]) for it in servers])
    assert all(it["open_moves"] for it in servers[:3]) and all(it["staged_bytes"] for it in servers[3:6])


def send_only(maker: Maker, sockets: contextlib.ExitStack, commands: str) -> socket.socket:
    connection = sockets.enter_context(socket.create_connection(("127.0.0.1", maker.cluster.gateway_port(0))))
    connection.sendall(commands.encode())
    return connection


def open_commit(maker: Maker) -> None:
    """Some commits wait for the frozen cell 2, and must be undone. Others were confirmed just before the kill."""
    maker.found(maker.program)
    waiting, confirmed = [ITEMS[0:8], ITEMS[8:16]], ITEMS[16:20]
    for cell, keys in [(0, waiting[0] + confirmed[:2]), (1, confirmed[2:]), (2, waiting[1])]:
        maker.move(cell, keys)
    maker.write_to_logs()
    # Two cells keep the verdict of a commit that has three.
    maker.sample.write(0, "MSET", [waiting[0][0], waiting[1][0], confirmed[2]], "an item")
    maker.cluster.send([6, 7, 8], signal.SIGSTOP)
    with contextlib.ExitStack() as sockets:
        send = partial(send_only, maker, sockets)
        for number, pair in enumerate(zip(*waiting, strict=True)):
            first, second = pair[:: 1 if number % 2 else -1]
            send(f"MSET {first} undone {second} undone\r\n" * 3)
        time.sleep(0.1)
        readers = [send(f"GET {key}\r\n") for key in waiting[0]]
        time.sleep(0.1)
        locked = len(readers) - len(select.select(readers, [], [], 0)[0])
        values = [f"value-{number}" for number in range(20)]
        writer = send("".join(f"MSET {' '.join(f'{key} {value}' for key in confirmed)}\r\n" for value in values))
        replies = writer.recv(len(values) * len(b"+OK\r\n"), socket.MSG_WAITALL)
        maker.cluster.stop_all()
    print("  keys that a prepared share has locked:", locked)
    assert locked and replies == b"+OK\r\n" * len(values)
    for key in maker.keys:
        if key["key"] in confirmed:
            key["contents"] = values[-1:]


def freeze_amid_flush(maker: Maker, sockets: contextlib.ExitStack) -> None:
    """Freezes cell 2 when the deciding cell has marked a flush, and the flush isn't confirmed."""
    database = FLUSHED_DATABASE
    for micros in range(500, 60_000, 250):
        maker.sample.write(database, "MSET", ITEMS, "flushed")
        deciding = ITEMS[maker.cluster.call("HUDDLE.LOCATE", *ITEMS, database=database).index(0)]
        flusher = send_only(maker, sockets, f"SELECT {database}\r\n")
        flusher.recv(len(b"+OK\r\n"), socket.MSG_WAITALL)
        flusher.sendall(b"FLUSHDB\r\n")
        time.sleep(micros / 1e6)
        maker.cluster.send([6, 7, 8], signal.SIGSTOP)
        is_confirmed = select.select([flusher], [], [], 0.1)[0]
        if not is_confirmed and maker.cluster.call("GET", deciding, database=database) is None:
            return
        maker.cluster.send([6, 7, 8], signal.SIGCONT)
        assert flusher.recv(len(b"+OK\r\n"), socket.MSG_WAITALL) == b"+OK\r\n"
    raise AssertionError("no flush was caught")


def open_flush(maker: Maker) -> None:
    """Cell 2 freezes amid a flush that must be finished. A move, commits and a second flush then wait for it."""
    maker.found(maker.program)
    homes = zip(ITEMS[40:], maker.cluster.call("HUDDLE.LOCATE", *ITEMS[40:]), strict=True)
    released, waiting = [key for key, home in homes if home == 2], [ITEMS[0:8], ITEMS[8:16]]
    for cell, keys in [(0, released + waiting[0]), (2, waiting[1])]:
        maker.move(cell, keys)
    maker.sample.write(FLUSHED_DATABASE, "MSET", ITEMS, "flushed")
    maker.write_to_logs()
    with contextlib.ExitStack() as sockets:
        freeze_amid_flush(maker, sockets)
        maker.begin_move(1, released)
        for first, second in zip(*waiting, strict=True):
            send_only(maker, sockets, f"MSET {first} undone {second} undone\r\n")
        send_only(maker, sockets, "SELECT 3\r\nFLUSHDB\r\n")
        time.sleep(0.3)
        servers = maker.cluster.status()["servers"]
        maker.cluster.stop_all()
    assert any(it["open_moves"] for it in servers[:3])


def recovered(maker: Maker) -> None:
    """A recovery has given up cell 2, whose folders are kept."""
    maker.found(maker.program)
    maker.cluster.stop([6, 7, 8])
    recover(str(maker.program), maker.cluster.peer_address(0), range(6))
    maker.cluster.wait_healthy()
    maker.sample.set_up("changed")
    maker.sample.write(0, "MSET", ITEMS, "an item")
    maker.write_to_logs()


def half_recovered(maker: Maker) -> None:
    """A recovery has locked all servers, and its commit has reached only cell 0. It needs `nft`."""
    maker.found(maker.program)
    maker.write_to_logs()
    tool = [str(maker.program), "recover", f"--seeds={maker.cluster.peer_address(0)}"]
    plan = json.loads(subprocess.check_output([*tool, "--json"]))
    # A lock is small and a commit is large, so cell 1 is cut off between the two.
    rule = f"tcp dport {FIRST_PORT + 6}-{FIRST_PORT + 11} meta length > 400 drop;"
    subprocess.check_call(
        ["nft", f"table ip fixture {{ chain out {{ type filter hook output priority 0; {rule} }}; }}"]
    )
    try:
        with subprocess.Popen(
            [*tool, f"--apply={plan['hash']}"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        ) as run:
            assert any(b"committing" in line for line in run.stdout or ())
            time.sleep(1)
            run.kill()
        maker.cluster.stop_all()
    finally:
        subprocess.check_call(["nft", "delete table ip fixture"])


def draining(maker: Maker) -> None:
    """The drain can't end, since a cell that is to take a share is down."""
    maker.found(maker.program)
    maker.write_to_logs()
    maker.admin("drain", "2")
    maker.cluster.stop([4, 5])
    time.sleep(3)
    assert maker.cluster.status()["cells"][2]["stage"] == "draining"


def exclusion(maker: Maker) -> None:
    """Server 5 is dead and excluded, so its folder lacks the last writes."""
    maker.found(maker.program)
    maker.cluster.stop([5])
    time.sleep(SILENCE_SECONDS)
    maker.write_to_logs()


def repaired(maker: Maker) -> None:
    """Cell 2 was written off, and cell 1 overridden on server 4. Both recoveries have ended."""
    maker.found(maker.program)
    maker.keys = maker.sample.read()
    maker.write_off()
    maker.cluster.wait_healthy()
    maker.override()
    maker.cluster.wait_healthy()
    assert maker.cluster.status()["overrides"] > 0
    maker.write_to_logs()


def writing_off(maker: Maker) -> None:
    """The recovery from the write-off of cell 2 can't end, since cell 1 is down."""
    maker.found(maker.program)
    maker.write_to_logs()
    maker.write_off(4, 5)
    time.sleep(1)
    assert maker.cluster.status()["recovery"]


def overriding(maker: Maker) -> None:
    """The recovery from the override on server 4 can't end, since cell 2 is down."""
    maker.found(maker.program)
    maker.write_to_logs()
    time.sleep(1)
    maker.cluster.stop([6, 7, 8])
    maker.override()
    time.sleep(1)
    assert maker.cluster.status()["recovery"]


# Each with its number of servers.
STATES: dict[str, tuple[Callable[[Maker], None], int]] = {
    "killed": (killed, 6),
    "stopped": (stopped, 6),
    "backup": (backup, 6),
    "mid-upgrade": (mid_upgrade, 7),
    "mixed-formats": (mixed_formats, 6),
    "open-move": (open_move, 9),
    "open-commit": (open_commit, 9),
    "open-flush": (open_flush, 9),
    "recovered": (recovered, 9),
    "half-recovered": (half_recovered, 6),
    "draining": (draining, 9),
    "exclusion": (exclusion, 6),
    "repaired": (repaired, 9),
    "writing-off": (writing_off, 9),
    "overriding": (overriding, 9),
}


def make(state: str, program: Path, earlier: Path | None, archive: Path) -> None:
    bring_about, servers = STATES[state]
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        with Cluster(folder, servers, FIRST_PORT) as cluster:
            maker = Maker(cluster, program, earlier)
            bring_about(maker)
        ports = range(FIRST_PORT, FIRST_PORT + 2 * servers)
        expected = {"cluster": NAME, "servers": servers, "ports": list(ports), "keys": maker.keys}
        (folder / "expected.json").write_text(json.dumps(expected))
        kept = [folder / "backup"] if state == "backup" else list(map(cluster.data_folder, cluster.ids))
        with tarfile.open(archive, "x:gz") as tar:
            for path in [folder / "expected.json", *kept]:
                tar.add(path, path.name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the release's program")
    parser.add_argument("states", nargs="+", choices=STATES)
    parser.add_argument("--earlier", type=Path, help="the release before it, for mid-upgrade and mixed-formats")
    parser.add_argument("--name", help="the release's name, if it isn't the program's version")
    args = parser.parse_args()
    for state in args.states:
        archive = FIXTURES / f"{args.name or release(args.program)}-{state}.tar.gz"
        if archive.exists():
            parser.error(f"{archive} exists, and what a release stored never changes")
        make(state, args.program, args.earlier, archive)
        print(archive.name, archive.stat().st_size, "bytes")


if __name__ == "__main__":
    main()
