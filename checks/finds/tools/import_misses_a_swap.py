"""A plain `import` exits with 0 and lacks keys if SWAPDB runs in Redis meanwhile. The control doesn't swap."""

from case_rig import CONTROL, run
from data_tools import Client, huddle, redis, start, until


def check():
    cluster, source, count = huddle(), redis(), 400_000
    for database in (1, 0):
        source("SELECT", database)
        source.many(("SET", f"catalog{database}:{n}", n) for n in range(count))
    importer = start("import", "--from=redis://127.0.0.1:7000", "--connections=1")
    until("the import is under way", lambda: cluster("DBSIZE") > count // 10)
    assert importer.poll() is None
    if not CONTROL:
        source("SWAPDB", 0, 1)
    code = importer.wait(50)
    print(f"exit code {code}: {importer.output()}")
    held = set()
    for database in (0, 1):
        client, cursor = Client(6400, database), None
        while cursor != b"0":
            cursor, keys = client("SCAN", cursor or 0, "COUNT", 5000)
            held.update(keys)
    if code == 0 and len(held) != 2 * count:
        return (
            f"the import exited with 0, but {2 * count - len(held)} "
            f"of Redis's {2 * count} keys are in no database of Huddle"
        )
    if code != 0 and len(held) >= count:
        return f"the import went on after the swap, to {len(held)} keys"


run(check)
