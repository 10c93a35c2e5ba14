"""Disasters under load, each ended by `huddle recover` as docs/recovery.md says.

One of four cells is struck. The keys of the other three, and a bank among them, must keep every promise throughout.
"""

import functools
import random
import shutil
import time
from collections.abc import Callable, Sequence
from typing import Any

import atomic_load
import load
import losses
from atomic import AtomicCluster, own_clock
from atomic_load import ACCOUNTS, Rests
from cluster import HUDDLE, Cluster, Process
from harness import recovering
from harness.waiting import within
from record import Recorder, failed, now


def user(client: Recorder, rng: random.Random, cluster: Cluster, keys: list[bytes]) -> Rests:
    """The first keys are far busier than the last."""
    while True:
        key = keys[int(len(keys) * rng.random() ** 3)]
        client.pipeline([("SET", key, client.unique()) if rng.random() < 0.3 else ("GET", key)])
        yield 0.01


def shifter(client: Recorder, rng: random.Random, cluster: Cluster, keys: list[bytes], cells: list[int]) -> Rests:
    while True:
        client("HUDDLE.MOVE", rng.choice(cells), *rng.sample(keys, 4))
        yield 0.1


class Disaster:
    """A loaded cluster, in which the struck cell owns keys whose home is elsewhere, and is home to others' keys."""

    def __init__(self, c: AtomicCluster, cell: int, prepare: Callable[[Process], None] = lambda process: None) -> None:
        c.found(12, spares=2, options="--placement hash --move-budget 1000000", prepare=prepare)
        self.c, self.cell, self.servers = c, cell, c.cell(cell)
        others = [number for number in c.cell_numbers() if number != cell]
        at_home, elsewhere = c.keys_of(cell, 120), [key for number in others for key in c.keys_of(number, 40)]
        self.struck, self.spared = (c.rng.sample((at_home + elsewhere)[half::2], 120) for half in (0, 1))
        c.fill(c.client("loader"), self.spared)
        c.open_accounts()
        loader = c.recorder("loader", record="struck")
        assert all(loader("SET", key, loader.unique()) == "OK" for key in self.struck), "no first values"
        self.gather(self.struck, cell)
        for place, number in enumerate(others):
            self.gather((self.spared + ACCOUNTS)[place::3], number)
        for gateway in c.gateways:
            c.run(user, gateway, keys=self.spared, copies=2)
            c.run_apart(user, gateway, record="struck", keys=self.struck[:100], copies=2)
            c.run_apart(atomic_load.banker, gateway)
        c.run(shifter, keys=self.spared + ACCOUNTS, cells=others)
        time.sleep(8)

    def gather(self, keys: list[bytes], cell: int) -> None:
        def has_arrived() -> bool:
            self.c.ask("HUDDLE.MOVE", cell, *keys)
            return bool(self.c.ask("HUDDLE.LOCATE", *keys) == [cell] * len(keys))

        assert within(30, has_arrived), f"keys didn't move to cell {cell}"

    def tool(self, *words: str, seconds: float = 90) -> dict[str, Any]:
        command = [HUDDLE, "recover", "--seeds", self.c.seeds, "--json", *words]
        return recovering.report_of(command, seconds, self.c.gateways[-1].group)

    def check_verdicts(self, cells: list[dict[str, Any]], verdicts: Sequence[str]) -> None:
        for cell in cells:
            allowed = verdicts if cell["cell"] == self.cell else ["whole"]
            self.c.expect("plan", cell["verdict"] in allowed, f"the plan says {cell}")

    def recover(self, gone: Sequence[Process], verdicts: Sequence[str], interruptions: int = 0) -> None:
        """The plan must give the struck cell one of these verdicts, and call the others whole."""
        c, start = self.c, now()
        for _ in range(interruptions):
            time.sleep(c.rng.choice([0, 2]))
            surveyed, fields = now(), self.tool()
            seconds = (now() - surveyed) * c.rng.uniform(1, 2.5)
            if not (outcome := self.tool("--apply", fields.get("hash") or "", seconds=seconds)):
                c.count("+interrupted")
            self.check_verdicts(fields.get("cells", []), verdicts)
            c.log("the tool had", seconds, "s for", fields, "and said", outcome)
        answering = [server.id for server in c.servers if server not in gone]
        plan = recovering.recover(HUDDLE, c.seeds, answering, seconds=60, group=c.gateways[-1].group)
        c.log(plan.text)
        cells = {cell["cell"]: cell for cell in plan.fields["cells"]}
        self.check_verdicts(plan.fields["cells"], verdicts)
        salvaged_at = (cells[self.cell].get("complete_at_unix_millis") or 0) / 1000 - time.time() + now()
        complete_at = {"whole": float("inf"), "salvaged": salvaged_at, "lost": None}[cells[self.cell]["verdict"]]
        self.loss, self.plan = losses.Loss(start, now(), complete_at), plan.fields

    def finish(self, given_up: Sequence[Process] = ()) -> None:
        """The machines that were given up come back as they are, and later on empty folders."""
        c = self.c
        is_mended = within(90, lambda: (it := c.status()) and it["coordinator"]["up"] and not it["recovery"], 0.5)
        assert c.expect("recovers", is_mended, "the mend didn't end in 90 s"), "no recovery"
        time.sleep(3)
        c.heal()
        c.start(*given_up)
        c.resume(*given_up)
        time.sleep(6)
        generation = self.tool()["generation"]
        again = self.tool("--apply", self.plan["hash"])
        c.expect("acts_once", self.tool()["generation"] == generation, f"a plan was applied twice: {again}")
        c.stop(*given_up)
        for server in given_up:
            shutil.rmtree(server.dir)
        Cluster.finish(c, self.spared)
        for gateway in c.gateways:
            client = c.recorder(f"final-{gateway}", gateway, record="struck")
            was_read = within(30, lambda client=client: not any(failed(client("GET", key)) for key in self.struck))
            c.expect("gateways_follow", was_read, f"{gateway} can't read the struck cell's keys after the recovery")
        c.expect("recovers", not failed(c.recorder("closer")("MGET", *ACCOUNTS)), "the accounts can't be read")
        losses.judge(list(c.recorded("struck")), self.loss, c.tally)


def lose(c: AtomicCluster, how: str, count: int, cell: int) -> None:
    """Two or three machines of a cell die, freeze with their clocks, or are cut off together with a gateway."""
    disaster = Disaster(c, cell, own_clock)
    gone, start = disaster.servers[:count], now()
    if count == 2:  # The survivor falls behind first, so that there is something to lose.
        c.cut(disaster.servers[2:], gone)
        time.sleep(2)
    if how == "cut_off":
        c.cut([*gone, c.gateways[0]], c.others(*gone, c.gateways[0]))
    else:
        (c.stop if how == "dead" else c.pause)(*gone)
        start = now()
    time.sleep(4)
    disaster.recover(gone, ["salvaged" if count == 2 else "lost"])
    for server in gone if how == "frozen" else ():
        c.set_faults(server, frozen=now() - start)
    disaster.finish(gone)


def recover_coordinator(c: AtomicCluster) -> None:
    """Two of the coordinator's three hosts are gone, and the tool is killed at work. Nothing may be lost."""
    disaster = Disaster(c, 0)
    c.stop(*(gone := c.hosts()[:2]))
    time.sleep(4)
    disaster.recover(gone, ["whole"], interruptions=8)
    disaster.finish(gone)


def recover_power_cut(c: AtomicCluster) -> None:
    """After a power cut, one machine doesn't return. The other cells must serve by themselves."""
    disaster = Disaster(c, 3, c.give_real_disk)
    gone, client = disaster.servers[:1], c.client("drill")
    keys = [key for cell in range(3) for key in c.keys_of(cell, 3, b"r:at_home")]
    c.cut_power(*c.servers)
    c.start(*(server for server in c.servers if server not in gone))
    c.expect("others_serve", within(60, lambda: client(*load.mset(client, keys)) == "OK"), "sound cells stayed down")
    disaster.recover(gone, ["whole", "salvaged"])
    disaster.finish(gone)
    c.read_back(keys)


ALL: dict[str, Callable[[AtomicCluster], None]] = {
    **{
        f"recover_{name}_{how}": functools.partial(lose, how=how, count=count, cell=(count + turn) % 4)
        for name, count in (("two", 2), ("cell", 3))
        for turn, how in enumerate(("dead", "frozen", "cut_off"))
    },
    **{it.__name__: it for it in (recover_coordinator, recover_power_cut)},
}
