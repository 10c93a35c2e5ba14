#!/usr/bin/env python3
"""`huddle simulate` must predict what copies gain for hashes. It once promised a gain that no cluster had (D7).

One client reads 150 overlapping pages of 60 products from Redis, each page as one MULTI of HGETALLs, while MONITOR
captures it. `simulate` predicts the second half's fan-out on 24 servers. The same queries go at the same pace to 24
real servers. Exits with 1 if the live fan-out is over 1.5 times the prediction. `--control` stores the products as
strings. It takes 90 s.
"""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from case_rig import CONTROL, FOLDER, connect, spawn, start_redis
from clock_lab import bad, now, run_in_lab
from fleet import LAUNCHER

rng, QUERIES, RATE = random.Random(1), 16000, 200
PRODUCTS = [f"product:{i}" for i in range(4000)]
PAGES = [rng.sample(PRODUCTS, 60) for _ in range(150)]
ORDER = rng.choices(PAGES, k=QUERIES)


def play(client, *more):
    start, last = now(), []
    for n, page in enumerate(ORDER):
        time.sleep(max(0, start + n / RATE - now()))
        last.append(
            client.pipeline([("MULTI",), *[("GET" if CONTROL else "HGETALL", k) for k in page], ("EXEC",), *more])[-1]
        )
    return last


def case(lab):
    load = [("SET", k, "tea") if CONTROL else ("HSET", k, "name", "tea") for k in PRODUCTS]
    huddle = lab.found(24)
    assert not any(map(bad, huddle.pipeline(load)))
    live = ThreadPoolExecutor().submit(play, huddle, ("HUDDLE.LAST",))
    redis = start_redis(10999)
    time.sleep(1)
    with connect(10999, 20) as client, open(f"{FOLDER}/capture", "w") as file:
        client.pipeline(load)
        monitor = spawn("redis-cli", "-h", "127.0.0.1", "-p", 10999, "MONITOR", stdout=file, stderr=None)
        time.sleep(0.3), play(client), time.sleep(0.3), monitor.terminate(), monitor.wait()
    redis.kill()
    report = LAUNCHER.tool("simulate", f"{FOLDER}/capture", "--servers", 24).stdout
    predicted = float(re.search(r"fan-out +([\d.]+)", report)[1])
    print(*report.splitlines()[:2], sep="\n")
    half = live.result()[QUERIES // 2 :]
    text = f"simulate predicted a fan-out of {predicted:.2f}, and the cluster had {sum(half) / len(half):.2f}"
    print(text)
    return text if sum(half) / len(half) > 1.5 * predicted else None


run_in_lab(case)
