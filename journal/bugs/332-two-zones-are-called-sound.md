# 332. The status says sound, though one zone's loss would stop a cell

**Fixed.** A model testing the operator's tools found it.

**How it shows.** After the only server of a third zone was retired, the exit code went from 3 to 0, with two of a cell's servers in one zone.

**Cause.** The verdict asked whether a better spread was possible, and not whether the present one was at risk.

**Fix.** The status and the servers' warning count every group with two seats in one domain, as soon as any server names its domain (`Map::groups_at_risk`). The coordinator still moves seats only where that can help.

**Cost.** A cluster that names only one or two domains is always at risk, which is true. Without `--domain` on any server, the status leaves domains out.

**Test.** `backups/two_zones_are_called_sound` in `checks/finds`.
`the_status_shows_domains_and_fails_while_a_cell_is_at_risk_or_down` plays it too.
