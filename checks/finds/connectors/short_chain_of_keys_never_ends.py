#!/usr/bin/env python3
"""A script that walks from a category up to its root fails on an idle, healthy cluster.

Each of 20 records of JSON (15 KB) names its parent. A stand-in names itself, so every guessing run goes round
8,192 times, or for 1 s of CPU. `--control` declares the keys. `--path` has tiny hashes and 8 callers at once.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import case_rig
from rig import Client, Error

DEPTH = 20
JSON = """local id, names = 0, {}
while id do
  local it = cjson.decode(redis.call('GET', 'category:' .. id))
  names[#names + 1], id = it.name, it.parent
end
return #names"""
PATH = """local id, path, depth = 0, '', 0
while id do
  local it = redis.call('HMGET', 'category:' .. id, 'name', 'parent')
  path, id, depth = '/' .. it[1] .. path, it[2], depth + 1
end
return depth"""


def case(cluster):
    client, is_path = cluster.found(3), "--path" in sys.argv
    keys = [f"category:{i}" for i in range(DEPTH)]
    for i, key in enumerate(keys):
        record = {"name": f"3f2b8c1e-9d4a-4e6f-8b7c-{i:012}"} | ({"parent": i + 1} if i + 1 < DEPTH else {})
        if is_path:
            assert client("HSET", key, *[word for pair in record.items() for word in pair]) == len(record)
        else:
            record["products"] = [{"id": j, "name": f"product {j}"} for j in range(400)]
            case_rig.ok(client, "SET", key, json.dumps(record))
    declared = keys if case_rig.CONTROL else []

    def call(_):
        own, began = Client(int(client.address.rpartition(":")[2])), time.monotonic()
        reply = own("EVAL", PATH if is_path else JSON, len(declared), *declared)
        return reply, time.monotonic() - began

    with ThreadPoolExecutor(8 if is_path else 1) as pool:
        results = list(pool.map(call, range(16 if is_path else 3)))
    failed = [reply for reply, _ in results if reply != DEPTH]
    assert all(isinstance(it, Error) for it in failed), f"a wrong depth: {failed}"
    slowest = max(took for _, took in results)
    return failed, f"{len(failed)} of {len(results)} failed, the slowest took {slowest:.2f} s {str(failed[:1])[:120]}"


case_rig.main(case)
