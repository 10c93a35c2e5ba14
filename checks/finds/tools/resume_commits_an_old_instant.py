"""`backup --resume` never starts over if the interrupted run had read every page, however old its instant is.

A backup is killed while it compares its file with the earlier one. Clients then write, another backup is made, and
over 12 s pass. The guide says that --resume now starts over. The control kills the backup halfway through its pages.
"""

import json
import os
import time

from case_rig import CONTROL, FOLDER, run
from data_tools import huddle, start, tool


def check():
    cluster, path = huddle(), f"{FOLDER}/shop.backup"
    cluster.many(("SET", f"item:{n}", os.urandom(2000)) for n in range(50_000))
    assert tool("backup", f"--to={path}")[0] == 0
    size = os.path.getsize(path)
    killed = start("backup", f"--to={path}", "--resume")
    last_frame = b"Z\x08\x00\x00\x00" + (50_000).to_bytes(8, "little")
    while True:
        assert killed.poll() is None, "the backup ended before it could be killed"
        try:
            with open(path + ".partial", "rb") as draft:
                length = draft.seek(-21, 2)
                if length > size // 2 if CONTROL else draft.read(13) == last_frame:
                    break
        except OSError:
            pass
    killed.kill()
    assert killed.wait() == -9 and os.path.exists(path + ".partial")
    cluster.many(("SET", f"order:{n}", "paid") for n in range(1000))
    assert tool("backup", f"--to={FOLDER}/other.backup")[0] == 0
    time.sleep(float(os.environ.get("WAIT", 15)))
    code, output = tool("backup", f"--to={path}", "--resume", "--json")
    print(f"exit code {code}: {output}")
    if code == 0 and (items := json.loads(output)["items"]) != 51_000:
        return f"long after its limit, --resume exited with 0 and saved the old instant: {items} of 51000 items"


run(check)
