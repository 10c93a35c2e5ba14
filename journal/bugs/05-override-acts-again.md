# 05. A lapsed `--trust-own-disk` acts again when the server restarts

**Fixed.**

**How it showed.** `override_comes_back_by_itself`: a server found damage, started itself again with the same words, and overrode on its empty disk.
A confirmed write was lost.

**Cause.** The option acted at every start that had it. And it acted on a disk that held nothing, which made a stale peer's the trusted one.

**Fix.** Three rules (`server/src/overriding.rs`, `Replica::new`):

- A start with the option first syncs a file, `override-used`. While that is there, the option is ignored, with a warning. A start without the option removes it.
- A server that has started itself again ignores the option, whatever its folder holds.
- The option does nothing in a folder without disks, or for a disk that has never caught up. So an emptied folder can't use it, and has the file before it has data.

Two starts can't be told from a first use on purpose, since the command and the folder are the same: one on a backup from before the option was given,
and the first start of 0.5 after an earlier release ran with it.

**Test.** `huddle/tests/cluster/overriding.rs`, and `rejoining::the_override_on_an_empty_disk_does_not_make_a_stale_peer_the_source` in `crates/replica/tests/group`.

**Cost.** If the server stops before its cell serves, the operator must start it once without the option, and then with it. One more file, which earlier releases ignore.
