"""Usage: feast_store.py PORT FOLDER. Feast's online store, whose read of 100 entities must be gathered."""

import json
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pandas
import redis
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, ValueType
from feast.types import Float64, Int64

PATIENCE_SECONDS = 120
port, folder = int(sys.argv[1]), Path(sys.argv[2], "feast")
folder.mkdir()
settings = {
    "project": "taxis",
    "provider": "local",
    "registry": str(folder / "registry.db"),
    "online_store": {"type": "redis", "connection_string": f"127.0.0.1:{port}"},
}
(folder / "feature_store.yaml").write_text(json.dumps(settings))

now, drivers = datetime.now(UTC), list(range(1000))
rows = {"driver": drivers, "trips": [3 * each for each in drivers], "rating": 4.5, "at": now}
pandas.DataFrame(rows).to_parquet(folder / "drivers.parquet")
driver = Entity(name="driver", value_type=ValueType.INT64)
statistics = FeatureView(
    name="statistics",
    entities=[driver],
    schema=[Field(name="trips", dtype=Int64), Field(name="rating", dtype=Float64)],
    source=FileSource(path=str(folder / "drivers.parquet"), timestamp_field="at"),
)
store = FeatureStore(folder)
store.apply([driver, statistics])
store.materialize(now - timedelta(hours=1), now + timedelta(hours=1))
huddle = redis.Redis("127.0.0.1", port)


def servers_for_each_read(nearby, reads=20):
    """From the gateway's totals, so a read that became several queries shows as several servers."""
    before = huddle.info("huddle")["huddle_fanout"]
    for _ in range(reads):
        entities = [{"driver": each} for each in nearby]
        features = store.get_online_features(["statistics:trips", "statistics:rating"], entities).to_dict()
        assert features["trips"] == [3 * each for each in nearby] and set(features["rating"]) == {4.5}
    return (huddle.info("huddle")["huddle_fanout"] - before) / reads


nearby, give_up_at = drivers[::10], time.monotonic() + PATIENCE_SECONDS
assert servers_for_each_read(nearby, reads=1) >= 3
while (servers := servers_for_each_read(nearby)) > 1:
    assert time.monotonic() < give_up_at, f"each read still takes {servers} servers"

assert store.get_online_features(["statistics:trips"], [{"driver": -1}]).to_dict()["trips"] == [None]
store.teardown()
assert huddle.keys("*taxis") == []
