#!/usr/bin/env python3
"""Upgrades a cluster of real processes from an earlier release, under load, in the right way and in wrong ones.

No confirmed write may be lost, no deleted key may return, and whatever waits must say what to do.
"""

import argparse
import signal
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
from harness.client import GatewayError
from load import Load
from local_cluster import SILENCE_SECONDS, Cluster, release, scratch_cluster, wait_until
from sample import Sample

SERVERS = 6
ADVICE = "stop all gateways and servers"
# What an earlier program says of a later one.
MISMATCH = "one end supports"


@dataclass
class Upgrade:
    cluster: Cluster
    load: Load
    old: Path
    new: Path

    def start(self, servers: list[int] | range) -> None:
        self.cluster.start(self.new, servers)
        self.cluster.start_gateway(self.new, 0)
        self.cluster.start_gateway(self.new, 1)

    def swap(self, server: int, program: Path) -> None:
        self.cluster.stop([server], signal.SIGTERM)
        self.cluster.start(program, [server])

    def swap_gateway(self, gateway: int, program: Path) -> None:
        self.cluster.stop_gateways([gateway], signal.SIGTERM)
        self.cluster.start_gateway(program, gateway)

    def logs(self, name: str, text: str) -> None:
        wait_until(f"{name} logs {text!r}", lambda: text in self.cluster.log(name))

    def shows(self, text: str) -> None:
        wait_until(f"the status has {text!r}", lambda: text in self.cluster.command(self.new, "status").stdout, 0.5)

    def refuses(self, gateway: int, text: str) -> None:
        def is_refused() -> bool:
            try:
                self.cluster.call("GET", "key", gateway=gateway)
            except GatewayError as error:
                return text in str(error)
            return False

        wait_until(f"gateway {gateway} tells its clients {text!r}", is_refused)

    def folder(self, server: int) -> dict[Path, tuple[int, int, bytes]]:
        folder = self.cluster.data_folder(server)
        paths = [folder, *folder.rglob("*")]
        return {
            it: (it.stat().st_mode, it.stat().st_mtime_ns, it.read_bytes() if it.is_file() else b"") for it in paths
        }


def as_documented(upgrade: Upgrade) -> None:
    upgrade.cluster.stop_gateways([0, 1], signal.SIGTERM)
    upgrade.cluster.stop_all(signal.SIGTERM)
    upgrade.start(range(SERVERS))


def killed(upgrade: Upgrade) -> None:
    upgrade.cluster.stop_all()
    upgrade.start(range(SERVERS))


def killed_twice(upgrade: Upgrade) -> None:
    """The new release is killed too, as soon as one folder has its format."""
    cluster, old_format = upgrade.cluster, upgrade.cluster.identity(0)["format_version"]
    cluster.stop_all()
    cluster.start(upgrade.new, cluster.ids)
    wait_until("a folder is upgraded", lambda: cluster.identity(0)["format_version"] > old_format, 0)
    cluster.stop_all()

    before = upgrade.folder(0)
    cluster.start(upgrade.old, [0])
    assert cluster.servers.pop(0).wait() != 0 and "format version" in cluster.log("server-0")
    assert upgrade.folder(0) == before, "the earlier release wrote to an upgraded folder"
    upgrade.start(range(SERVERS))


def long_dead(upgrade: Upgrade) -> None:
    """Its cell has long served without it. Once the other two have restarted, they wait for it."""
    upgrade.cluster.stop([5])
    time.sleep(SILENCE_SECONDS)
    upgrade.load.goes_on()
    upgrade.cluster.stop_all()
    upgrade.start(range(5))
    upgrade.shows("until server 5 answers")
    upgrade.cluster.start(upgrade.new, [5])


def just_dead(upgrade: Upgrade) -> None:
    """A server doesn't come back with the rest. Its cell waits for it."""
    upgrade.cluster.stop_all()
    upgrade.start(range(5))
    upgrade.shows("until server 5 answers")
    time.sleep(SILENCE_SECONDS)
    upgrade.cluster.start(upgrade.new, [5])


def rolling(upgrade: Upgrade) -> None:
    """The operator goes back once, and then ignores every warning."""
    cluster = upgrade.cluster
    upgrade.swap_gateway(1, upgrade.new)
    upgrade.refuses(1, ADVICE)
    upgrade.swap_gateway(1, upgrade.old)

    folders: dict[int, object] = {}
    for server in [5, 5, 4, 3, 2, 1]:
        cluster.stop([server], signal.SIGTERM)
        is_first, folders[server] = not folders, upgrade.folder(server)
        cluster.start(upgrade.new, [server])
        upgrade.logs(f"server-{server}", "still runs the earlier release")
        if is_first:
            upgrade.load.goes_on()
            upgrade.logs("gateway-0", MISMATCH)
            assert upgrade.folder(server) == folders[server], "a folder was written to"
            upgrade.swap(server, upgrade.old)
            cluster.wait_healthy()
            upgrade.load.goes_on()
    upgrade.logs("server-5", f"server 0 at {cluster.peer_address(0)}")
    assert all(upgrade.folder(server) == found for server, found in folders.items()), "a folder was written to"

    upgrade.swap(0, upgrade.new)
    upgrade.swap_gateway(0, upgrade.new)
    upgrade.swap_gateway(1, upgrade.old)
    upgrade.logs("gateway-1", MISMATCH)
    upgrade.refuses(1, "UNAVAILABLE")
    upgrade.swap_gateway(1, upgrade.new)


def stragglers(upgrade: Upgrade) -> None:
    """Two servers of a cell are paused during the upgrade, and then run on behind an old gateway."""
    cluster = upgrade.cluster
    cluster.send([4, 5], signal.SIGSTOP)
    cluster.stop(range(4))
    cluster.start(upgrade.new, range(4))
    upgrade.swap_gateway(0, upgrade.new)
    for server in range(4):
        upgrade.logs(f"server-{server}", "upgrading the folder")
    cluster.send([4, 5], signal.SIGCONT)
    upgrade.shows("server 4: NEEDS-SERVER: it runs an earlier release")
    upgrade.shows("server 5: NEEDS-SERVER: it runs an earlier release")
    time.sleep(SILENCE_SECONDS)
    upgrade.swap(4, upgrade.new)
    upgrade.swap(5, upgrade.new)
    upgrade.swap_gateway(1, upgrade.new)


SCENARIOS: dict[str, Callable[[Upgrade], None]] = {
    it.__name__.replace("_", "-"): it
    for it in (as_documented, killed, killed_twice, long_dead, just_dead, rolling, stragglers)
}


def run(name: str, cluster: Cluster, old: Path, new: Path) -> str:
    cluster.found(old)
    cluster.start_gateway(old, 1)
    load = Load(cluster)
    try:
        load.goes_on()
        sample = Sample(cluster, release(old))
        sample.set_up("sample")
        sample.change("sample")
        expected, before = sample.read(), load.confirmed()
        SCENARIOS[name](Upgrade(cluster, load, old, new))
        cluster.wait_healthy()
        load.goes_on()
    finally:
        load.stop()
    load.check()
    assert not cluster.status().get("mismatch"), "replicas have differed"
    assert sample.read() == expected, "the sample has changed"
    return f"{before} writes before the upgrade, {load.confirmed() - before} from then on, none lost"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the program of an earlier release")
    parser.add_argument("new", type=Path, help="the program to upgrade to")
    parser.add_argument("--only", action="append", choices=SCENARIOS, help="a scenario [default: all]")
    parser.add_argument("--port", type=int, default=7840, help="the first of 20 free ports [default: %(default)s]")
    args = parser.parse_args()
    for name in args.only or SCENARIOS:
        with scratch_cluster(SERVERS, args.port) as cluster:
            print(f"{release(args.old)} {name}: {run(name, cluster, args.old, args.new)}", flush=True)


if __name__ == "__main__":
    main()
