# 61. `REPLACE` is accepted beside a server that isn't sound

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `replace_beside_a_hung_checkpoint`: it was accepted beside a disk that had hung for 8 s, and the cell was down for
the whole copy. In virtual time, it was accepted beside an excluded follower that could hear but not send.

**Cause.** `Replica::is_caught_up` looked only at the log's syncs, and at what the replica heard.

**Fix.** A replica also isn't caught up while it is excluded, while a checkpoint has taken a second, or once it has asked for a lease
in vain for a second. The last covers a mute follower before it is excluded.

**Test.** `crates/node/tests/cluster/unsound_peers.rs`, and `slow_disks::a_replica_whose_checkpoint_hangs_is_not_caught_up` in `crates/replica/tests/group`.

**Cost.** A checkpoint that is only large counts too. So under heavy writes a `REPLACE` may have to be given again, and
a spare's takeover, or the deletion of a former holder's disk, waits for a moment with no such checkpoint. `/ready` is as before.

**Review.** A review reran the case with the new rules for rejoining, and looked for an unsound server that asks for no lease. Its late sync, checkpoint or read gives it away.
