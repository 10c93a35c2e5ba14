"""Stock Redis shards with two replicas each, which sync every write."""

import tempfile
from pathlib import Path

import lab

REPLICAS_EACH = 2
FIRST_COPY_SECONDS_MAX = 60


class DurableRedis(lab.Redis):
    """Its `addresses` are the primaries'. Each syncs a write before it replies, but waits for no replica."""

    def __init__(self, shards: int) -> None:
        super().__init__(shards * (1 + REPLICAS_EACH))
        self.shards, self.folder = shards, tempfile.TemporaryDirectory()

    def options(self, port: int) -> list[str]:
        folder = Path(self.folder.name, str(port))
        folder.mkdir()
        durable = "--appendonly yes --appendfsync always --repl-diskless-sync-delay 0"
        # A benchmark stops all the processes while other systems have their turns.
        return [*super().options(port), "--dir", str(folder), *durable.split(), "--repl-timeout", "86400"]

    def __enter__(self) -> "DurableRedis":
        servers = super().__enter__().addresses.split(",")
        primaries, replicas = servers[: self.shards], servers[self.shards :]
        try:
            for replica, primary in zip(replicas, primaries * REPLICAS_EACH, strict=True):
                lab.call(replica, "REPLICAOF", *primary.split(":"))
            lab.wait_until(lambda: all(map(has_saved_its_copy, replicas)), "the replicas", FIRST_COPY_SECONDS_MAX)
        except BaseException:
            self.__exit__()
            raise
        self.addresses = ",".join(primaries)
        return self

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        self.folder.cleanup()


def has_saved_its_copy(replica: str) -> bool:
    state = {"master_link_status:up", "aof_rewrite_in_progress:0", "aof_rewrite_scheduled:0"}
    return state <= set(lab.call(replica, "INFO").split())
