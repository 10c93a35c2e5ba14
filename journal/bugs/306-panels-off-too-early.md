# 306. `panels off` says `OK` while writes still depend on other cells

**Fixed.** Two models found it, one testing bundles and one checking a record of requests.

**How it showed.** A holder of copies died, and `panels off` said `OK`. Ten seconds later the other panel's cells went down. Writes to the copied key then failed in a sound cell.

**Cause.** Only a live holder acted on the setting. A dead one's session kept its panels, and wasn't fenced until a write needed that. The order was confirmed as soon as the map had it.

**Fix.** While panels are off, a leader admits no session that has them. It asks each remaining one for its list every second, and so fences a dead one after 3 s. Cells report when none is left, and the order is `PENDING` until all have.

The order can't end an outage that has begun. A silent holder may only be cut off together with that panel, and go on answering reads, so its fence must still reach the panel.

**Test.** In the node's `sessions::`: `once_panels_are_off_no_write_needs_them_even_for_a_holder_that_died_before` and `panels_are_not_called_off_while_a_dead_holder_cannot_be_fenced`.

**Cost.** The order may take 8 s, and is `PENDING` while any cell is down.

Its cases went with [panels](../two-servers.md), in 0.8.
