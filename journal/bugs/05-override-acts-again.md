# 05. A lapsed `--trust-own-disk` acts again when the server restarts

**Fixed.** Found by the reviews and tests of 0.4.
The option is gone. [`huddle recover`](../generations.md) acts once, for a plan whose hash names the running processes, and a restored folder is of an earlier generation. The rest of this file is the record of 0.5's partial fix.

**How it showed.** `override_comes_back_by_itself`: a server found damage, started itself again with the same words, and overrode on its empty disk.
A confirmed write was lost.

**Cause.** The option acted at every start that had it. And it acted on a disk that held nothing, which made a stale peer's the trusted one.

**Fix.** Six rules (`server/src/overriding.rs`, `Replica::new`):

- A start with the option first syncs a file, `override-used`. While that is there, the option is ignored, with a warning. A start without the option removes it.
- It is ignored if an earlier release was the last to use a disk, since that may have run with it. Those empty the disk's `lock` file, and 0.5 gives it a length.
- A server that has started itself again ignores the option, whatever its folder holds.
- The option does nothing in a folder without disks, or for a disk that has never caught up. So an emptied folder can't use it, and has the file before it has data.
- A replica that still waits does without the option, once a map shows an override of its cell that its folder didn't know (`Cell::set_map`). The status says so.
- Each start with the option is numbered, and told to every server of the map, which saves it (`crates/node/src/node/override_starts.rs`). A folder from before it uses that number again, and any such witness
  objects. The option waits a second for that. This needs no coordinator, and covers a first use that found no need to act, and the coordinator's disk. The map could not: it can't be written while the coordinator is down.

**What is left.** If the option stays in the command, and a backup from before it was given is restored, it still acts if no server that knows better answers in time: all are down, empty or restored too,
or the option was given below format 7 and the folder restored before the upgrade's end. Then the command, the folder and all messages are those of an operator
who trusts that backup on purpose, for whom the cell must serve. Noticing that the files are copies would miss a snapshot, and refuse that operator.

**Test.** `huddle/tests/cluster/overriding.rs`, and `rejoining::the_override_on_an_empty_disk_does_not_make_a_stale_peer_the_source` in `crates/replica/tests/group`.
In the first, `the_override_is_not_used_again_on_a_backup_from_before_it_was_given` is expected to fail. The fifth rule has
`an_option_that_was_left_over_does_not_act_on_a_backup_from_before_its_use`, in `crates/node/tests/cluster/overrides.rs`, and the sixth has `leftover_overrides.rs` beside it.

**Cost.** If the server stops before its cell serves, the operator must start it once without the option, and then with it. So too on a folder that an earlier release used last, that missed its cell's last override, or that is from before the option was last given.
A start with the option takes up to a second longer. Two more files, which earlier releases ignore, and two messages in format 7. A server that ever had the option tells all others at each start, and its peers remind it each second.

**Review.** A review ran a folder with 0.5, then with 0.4 and the option, and then with 0.5 and the option. It acted again, which led to the rule on earlier releases.
The override still worked in eleven recoveries of the guide, on real processes: beside dead servers and empty folders, with kept disks, without a log, an identity or a coordinator, and in a cell that waits for others.
A second review found that a folder of 0.4 with a damaged identity still let a leftover option act: setting its disks aside gave their `lock` files a length.
Now only the check itself does that (`nor_if_the_folder_has_lost_its_identity_since`).
A third review found the claim too wide that nobody could know better, since the map counts a cell's overrides. That led to the fifth rule.
A fourth review found no honest override that the witnesses refuse for good, and no way past one that answers. The fix of [bug 122](122-kept-disk-is-not-trusted.md) had let the option act on a seat gained later.
