# 6. A `REPLACE` during an upgrade splits the cell in two

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `replace_during_an_upgrade`, and the check's `former_holder_in_upgrade`.

**Cause.** Below format 6 no seat was [contested](../former-holders.md), since a former holder of 0.3 doesn't say what it has saved.

**Fix.** A seat is contested in every format. Until the upgrade has ended, the coordinator moves only a silent server's seat, and only among servers that run 0.5.

**Test.** `read_checks::during_an_upgrade_an_old_disk_and_a_replaced_server_lose_no_write` in `crates/replica/tests/group`, which was expected to fail, and
`upgrading::during_an_upgrade_only_a_silent_server_loses_its_seat` in `crates/node/tests/cluster`.

**Cost.** During an upgrade `REPLACE` of a running server is refused, a drain doesn't move the coordinator's seats, and a dead server is replaced only once its peers and a spare are upgraded.

**Review.** A review upgraded real clusters from 0.3 and 0.4 under load, by stops and by kills, and then restarted, emptied, replaced and killed servers. No read was wrong, and no write waited for a second.
In virtual time it found three faults of the rules for upgrades, all mended (`upgrades::`): a later death stopped a cell for 6.6 s, the override made a sound disk stop as a fork, and an emptied former spare waited for good.
The refusals hold only once the coordinator's leader runs 0.5.
