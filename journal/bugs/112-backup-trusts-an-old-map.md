# 112. A backup's last check for write-offs trusts an old map

**Fixed.** Found by reading the code.

**How it showed.** By reading, and then in the test: a backup succeeded, though a cell was written off before its end. The test shows the blind check, and not a file that lacks keys.

**Cause.** If no server answers, or a newer map can't be fetched, the status shows the gateway's own map and doesn't say so.

**Fix.** The status has `may_miss_losses`, unless every cell of its map has a ready server, and no server that answered has a newer map. Once a write-off has made a key absent, that cell
isn't ready, or the others have the newer map. The backup asks again until the flag is clear. The coordinator isn't needed.

**Test.** `a_backup_fails_if_its_gateway_cant_learn_of_a_write_off`. The test of bug 111 backs up without a coordinator.

**Cost.** A backup waits for a cell that fails after it was read, and gives up after `--retry-for`. It needs a gateway of 0.5.

**Review.** A review backed up beside a dead spare, a dead server, two dead hosts of the coordinator and after an order to drain. Each backup ended within a second.
