#!/usr/bin/env python3
"""A shard's restore that is run again leaves `huddle:restore-in-shards` for good, and says that shards are missing.

`verify` then fails, `export` copies that key, and the next backup's shards are refused. With --whole, one shard is
restored and then the whole folder. The control restores each shard once.
"""

import os
import sys

from case_rig import CONTROL, FOLDER, run
from data_tools import huddle, redis, tool
from rig import HUDDLE


def back_up(name):
    os.mkdir(folder := f"{FOLDER}/{name}")
    one = f"{HUDDLE} backup --gateway=127.0.0.1:6400 --snapshot $HUDDLE_SNAPSHOT --shard %/2 --to {folder}"
    assert tool("backup", "--run", f"seq 2 | xargs -P 2 -I % {one}")[0] == 0
    return f"--from={folder}"


def check():
    cluster, other = huddle(), redis()
    cluster.many(("SET", f"order:{n}", "paid") for n in range(1000))
    monday, tuesday = back_up("monday"), back_up("tuesday")
    cluster("FLUSHALL")
    rest = [["--shard=2/2"]] if CONTROL else [[]] if "--whole" in sys.argv else [["--shard=2/2"]] * 2
    for words in [["--shard=1/2"], *rest]:
        print(tool("restore", monday, *words))
    count = cluster("DBSIZE")
    assert tool("export", "--to=redis://127.0.0.1:7000")[0] == 0
    print(later := tool("restore", tuesday, "--shard=1/2", "--replace"))
    if count != 1000 or later[0]:
        return f"1000 keys became {count}, {other('DBSIZE')} were exported, and the next restore exited with {later[0]}"


run(check)
