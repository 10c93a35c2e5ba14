"""Scenarios with more than eight gateways. A server then confirms a quiet gateway's reads with a peer itself."""

import random
from collections.abc import Callable, Sequence
from typing import Any

import drills
import scenarios
from atomic_load import Rests
from cluster import Cluster
from harness.waiting import within
from record import Recorder


def idler(client: Recorder, rng: random.Random, cluster: Cluster) -> Rests:
    while True:
        client.switch()
        client("GET", "r:0")
        yield 0.05


class CrowdedCluster(Cluster):
    """It has eight more gateways than its scenario knows of."""

    def found(self, *arguments: Any, **options: Any) -> None:
        super().found(*arguments, **options)
        crowd = [self.add_gateway() for _ in range(8)]
        del self.gateways[-len(crowd) :]
        self.start(*crowd)
        assert within(30, lambda: all(it.ready() for it in crowd)), "the crowd never came up"
        self.run(idler, *crowd)

    def read_back(self, keys: Sequence[bytes], gateways: Sequence[Any] = ()) -> None:
        self.figures["checks"] = int(sum(it.metrics()["server_check_messages_total"] for it in self.servers))
        self.count("+checks", self.figures["checks"])
        super().read_back(keys, gateways)


ALL: dict[str, tuple[type[Cluster], Callable[[Any], None]]] = {
    f"crowded_{it.__name__}": (CrowdedCluster, it) for it in (scenarios.cuts, drills.frozen_clock)
}
