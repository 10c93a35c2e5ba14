"""Plays one process's share of a trace through redis-py, for `scripts/verdicts.py`.

Usage: play.py CLIENT HOST:PORT TRACE PART PARTS RATE. It starts at a line on standard input.
"""

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import redis

client_name, address, trace, part, parts, rate = sys.argv[1:]
# twemproxy has neither HELLO nor CLIENT.
options = {"protocol": 2, "driver_info": None} if client_name.endswith("resp2") else {}
client = (redis.RedisCluster if "cluster" in client_name else redis.Redis).from_url(f"redis://{address}", **options)


def read_in_a_pipeline(keys):
    pipeline = client.pipeline()
    for key in keys:
        pipeline.get(key)
    return pipeline.execute()


def play(lines, reads_per_second):
    due = time.monotonic()
    for words in lines:
        if words[0] == "!set":
            client.set(words[1], "written")
            continue
        due += random.expovariate(reads_per_second)
        time.sleep(max(0, due - time.monotonic()))
        assert None not in read(words)
        os.write(1, b"\n")


read = {"mget": client.mget, "pipeline": read_in_a_pipeline}.get(client_name.split("-")[2]) or client.mget_nonatomic
threads = 8 if client_name.endswith("threads") else 1
with open(trace) as file:
    own_lines = [line.split() for line in file][int(part)::int(parts)]
print("ready", flush=True)
input()
with ThreadPoolExecutor(threads) as pool:
    shares = [own_lines[thread::threads] for thread in range(threads)]
    list(pool.map(play, shares, [float(rate) / int(parts) / threads] * threads))
