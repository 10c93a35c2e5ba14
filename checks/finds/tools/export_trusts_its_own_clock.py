"""`export` leaves out live keys, and exits with 0, if the clock of the machine that runs it is ahead.

The cluster's and Redis's clocks are right. In the control the tool's is too.
"""

from case_rig import CONTROL, run
from data_tools import clock, huddle, redis, tool


def check():
    cluster, target, own = huddle(), redis(), clock("tool")
    cluster.many(("SET", f"session:{n}", "logged in", "EX", 3600) for n in range(1000))
    own.shift_clock(0 if CONTROL else 7200)
    code, output = tool("export", "--to=redis://127.0.0.1:7000", environment=own.environment)
    print(f"exit code {code}: {output}")
    if code == 0 and target("DBSIZE") != cluster("DBSIZE"):
        return f"the export exited with 0, but Redis has {target('DBSIZE')} of the {cluster('DBSIZE')} live keys"


run(check)
