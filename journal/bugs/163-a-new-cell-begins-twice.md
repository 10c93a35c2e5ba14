# 163. A new cell begins twice, and a disk of the first start overrules the data

**Fixed in part.** Found by the simulation: seed 7101054 with `--wide`, at `08aba5d`.

**How it showed.** The judge reported that two replicas differ at the second entry of their log. A script then showed the harm. A server of the first start got a seat again, and won an election with a log that had no command.
The cell stopped. One emptied disk later it served again, and all its keys read as absent. A backup from the first start did the same.

**Cause.** Two of a new cell's servers start it, out of the coordinator's reach, and hold elections. To the coordinator it is still `new`, so its seats move regardless, and the successors start it again at the same low terms.
The first start never gets a command, but its log may be the later one. [Eras](../rejoining.md#eras) didn't show the fork, because the third server had carried the first start's era into the second.

**Fix.** A cell's disk that has entries and no command is emptied wherever it may be of another start (`crates/replica/src/replica/second_starts.rs`). That is when it gets a seat again, misses two changes of seats,
or has a later log than a leader with data, or than two peers with data. Two disks with data wait for that, and don't take its log.

The judge was wrong too: it compared the *empty* entries of both starts. It now leaves out those that were applied under seats which moved twice more while the cell was new (`checks/fault-sim/src/checks/starts.rs`).

**Test.** `second_starts::` in `crates/node/tests/cluster`, and the seed.

**Cost.** A sound disk without a command is emptied if it misses two changes of seats. Until it has caught up it is its cell's one bad disk. No new message or field.

**Still open.** One server of the first start is emptied and another replaced, and the first then gets its backup from that start. If that log's last entry has the term and index of one of the second start's, it passes for an old disk, and lacks a command.
`second_starts::so_it_is_if_its_last_entry_…` is expected to fail: that server applies the later entries, has no items, and is never ready.
Nor is it stopped beside a successor without data while the cell has no leader, or if it runs 0.4 or 0.3. These two follow from the code: no test shows them yet. Left to try: let a disk without a command always copy the table.

**What failed.** We first emptied every such disk that rejoined beside peers with data, which closed the first of those. But it emptied sound disks too, and beside one empty disk their cells then waited for good (seeds 7200300 and 7203551 with `--wide`).

**Not chosen.** Giving the second start higher terms would order the logs, but the first start's exclusions would still count.
