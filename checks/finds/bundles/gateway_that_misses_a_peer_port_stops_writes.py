#!/usr/bin/env python3
"""A running gateway that can't reach one leader's peer port stops all clients' writes in that sound cell.

Nine servers and two gateways. The second gateway's packets to the peer port of cell 1's leader are lost. It goes on
serving, and the first gateway's status stays sound. 15 s later two servers of cell 2 are killed, one of which has a
bundle of cell 1's keys. A client of the first gateway, which reaches everything, then writes one of those keys. No
gateway has failed, so that should wait once, for under 0.5 s. `--control` loses no packets.
"""

import time

from case_rig import CONTROL, connect, run, until
from firewall import CuttableFleet, nft
from fleet import LAUNCHER
from rig import Client

PATIENCE = 40


def case():
    fleet = CuttableFleet(9, 2)
    client, other = Client(fleet.port(0)), connect(fleet.port(1))
    client.wait_for_cells(3)
    *copied, plain = keys = client.keys_of(1, 11, 3)
    client.fill(keys, "1")
    leader, (_, holder, peer) = fleet.cell(1)[0], fleet.cell(2)
    port, group = fleet.data_port(leader.id) + 1, fleet.gateways[1].group
    for side in () if CONTROL else ("dport", "sport"):
        nft(f"add rule ip t cuts ct mark {group} tcp {side} {port} drop")
    time.sleep(15)
    assert other("SET", plain, 2) == "OK", "the second gateway doesn't serve"
    shown = LAUNCHER.tool("status", f"--gateway=127.0.0.1:{fleet.port(0)}")
    print(f"status through the first gateway: exit code {shown.returncode}")
    until("the bundle is made", lambda: client("HUDDLE.BUNDLE", holder.id, *copied) == len(copied))
    time.sleep(1)
    fleet.kill(holder, peer)
    began, errors = time.monotonic(), 0
    while client("SET", copied[0], 2) != "OK" and time.monotonic() < began + PATIENCE:
        errors += 1
    waited = time.monotonic() - began
    print(LAUNCHER.tool("status", f"--gateway=127.0.0.1:{fleet.port(0)}").stdout)
    assert other("SET", plain, 3) == "OK", "the second gateway doesn't serve"
    fleet.heal()
    until("the write goes through", lambda: client("SET", copied[0], 3) == "OK")
    outcome = "still failed" if waited >= PATIENCE else "went through"
    return waited > 5, f"the write {outcome} after {waited:.1f} s and {errors} errors, while both gateways served"


run(case)
