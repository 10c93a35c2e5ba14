# 143. A script is saved after its key has changed and changed back, with the time from before

**Closed in 0.6** (see the end). **Fixed in part in 0.5.** Found by a tester of the commands. It needs no fault. It remains under a leader of 0.4, and for scripts that change nothing on a gateway of 0.4.

**How it showed.** Through four gateways, a limiter with windows of 20 ms gave 48 of 832 counts twice, and 235 of 484 leases of a slow script's lock overlapped.
With a lock whose token is its `TIME`, 146 of 871 holders got an earlier one than the holder before.

**Cause.** A swap compared only bytes, on the ground that the script would do the same again. That is false once it has used the time. An item that was saved already
expired, or a lock that was taken and freed, left the bytes as they were. As a sibling, a script that only read `TIME` and its key could miss a write that had an earlier `TIME`.

**Fix.** A snapshot has a *place*: its cell, and the last entry applied. A batch that has used the time sends that back. It has used it by `TIME`, by reading an expiry,
by giving an absolute one, or by `GT` or `LT`. The swap fails if the item's version is after the place. An absent key has none, so the leader notes which entries dealt with
which keys (`crates/cell/src/overtaking.rs`). Its verdict is in the entry, so replicas keep nothing. Another cell, or a later leader, fails the swap too. The next try has its turn, as before.
A batch that reads `TIME` and changes nothing is logged as well. It fails if a write came between, and fails the writers that began before it.
So that such readers starve no slow writer, its turn holds them back for up to a second.

**Test.** `crates/node/tests/cluster/scripts.rs`, where `nor_if_that_one_ran_on_a_gateway_of_0_4` is expected to fail; the tests in `crates/cell/src/turns.rs`; `each_holder_of_a_lock_sees_a_later_time`, in
`huddle/tests/cluster/script_times.rs`; and the simulation's `--workload scripts`, which catches `--plant SwapOvertakenItem`.

**Cost.** Version 7 has a new question, answer and write. A leader keeps 256 KiB, and hashes each written key once more.
A script that reads `TIME` and changes nothing waits for the log, and takes a turn as one that writes does. So one of over 50 ms can starve on a busy key.
Four clients of such scripts, on one key and four gateways, got 260 replies a second, and 1,170 before (one run each, on a busy machine; the first figure is of a test build).
For a script that uses the time, an absent key is also busy with writes that change nothing, such as `SET XX`.
Keys share the leader's notes, so on a busy cell such a script may run once more for another key's write, but not twice. So it does after a move or an election.

**Options that lost.** A version alone, as for `WATCH`: an absent key needs a placeholder first, which doubles the writes of every lock, and a script that only reads would end watches.
The leader's notes alone: clients that wait for a lock with `SET NX` would starve its holder's script.
Refusing an item that is due already: it misses a lock that is freed, and a script that is slower than its lease would never end.

**In 0.4's formats** a swap says neither when it read nor whether it used the time. But a gateway runs one batch on a key at a time. So the leader notes when it gave each connection
a snapshot of each key (`crates/cell/src/given_snapshots.rs`), and judges every such swap as if it had used the time of the oldest since that connection's last swap. If that was overtaken, or is forgotten, it logs a read
of the snapshot instead. That yields just what a failed swap does, so no format changes. Before version 7, a gateway of 0.5 logs a script that only reads `TIME` as a swap that puts the same item back.
`so_does_one_on_a_gateway_of_0_4` shows it, with the three tests after it. To fail every first try lost: all scripts would run twice, and a swap that follows one that timed out would pass for a second try.

On real processes, with gateways of 0.4, 92 of 370 holders of the lock had an earlier `TIME` than the one before, and now none of 160. At version 6 it was 79 of 346, and is none of 111 (one run each).

That costs a leader up to 2 MB. Such scripts now pay the costs above even if they ignore the time, and one may run once more because an earlier one on its key changed nothing.
Before version 7, a script that only reads `TIME` is a write: it ends watches of its key, and can starve a writer of over 50 ms.

**What is left.** A leader of 0.4 runs none of this code, and nor does a gateway of 0.4. For such a leader we built a gateway that, below version 7, saves a script that used the time only if `WATCH`'s version still holds.
On real servers of 0.4, none of 1,060 holders of the lock then had an earlier `TIME`, where 102 of 1,052 had. But a watch gets no turn: beside four clients of `INCR`, a limiter's script succeeded 3 times in 10 s, and not 833.
It would starve so under upgraded leaders too, where it is right without that. It was undone: upgrading the gateways last, as the guide says, leaves this case to gateways of 0.4.
A gateway of 0.4 answers a script that changes nothing from its read alone, and that read looks like the one that begins any script. If each of them failed the writers before it, two gateways would fail each other's first tries,
and a polling reader every try, since reads wait for no turn.
A plain read doesn't see a script's write until it is saved, which is after the `TIME` that the script saw.

## Found by a tester of the fix

**What held.** A replay of 101,000 calls in the order of their `TIME` found no violation. The build before the fix gave 1,576 in 6,071.

**A further cost.** Plain writes queue behind scripts that only read `TIME` and their key. With 30 gateways the median `INCR` went from 3 to 42 ms. With commits of 40 ms, it went from 37 to 772 ms.

**A regression.** Such readers starved a slow writer on a key that was seldom written. Beside a `SET NX` that failed ten times a second, 3 of 4 calls of 150 ms got `UNAVAILABLE`. Of three writers of 80 ms, 7 of 9 did.

**Cause.** Any other write ended a lingering turn, even one that changed nothing, or a swap that would itself fail. That released the readers, who failed the next try.

**Fix.** Other writes pass a lingering turn. Another script's swap takes it over, and the readers wait until one of those writers has tried again, or for their second.

**Test.** `a_write_that_waited_goes_on_without_the_readers` and `readers_wait_until_the_first_of_several_slow_writers_tries_again`, in `crates/cell/src/turns.rs`.

**Cost.** The readers also wait for a slow writer that a plain write has already doomed.

A later tester found one more cost. When its leader is killed, a script that only reads `TIME` gets `UNAVAILABLE` at once, as a write would, where it used to be tried again: 14 times in 8 kills.

## Found by a tester of the rule for 0.4's formats

**A regression.** Through a gateway of 0.4, a script of 150 ms that ignored the time got `UNAVAILABLE` 5 times of 5, while 16 clients polled its key with `SET NX`.

**Cause.** An item's version shows that a write did nothing only once that is applied, and a polled key nearly always has one that isn't. So the leader failed every try.

**Fix.** If only that stands in its way, a swap is held in its turn until those entries are applied. No write passes it. And a plain `DEL` no longer counts as a change in the leader's notes:
it shows in the bytes, unless another write undoes it, which counts. The same case now succeeds 5 times of 5, in 0.1 to 0.3 s.

**Test.** `clients_that_poll_its_key_fail_no_swap_of_0_4`, in `crates/node/tests/cluster/scripts.rs`, and `no_write_passes_a_held_swap`, in `crates/cell/src/turns.rs`.

**Cost.** Such a swap, and the writes behind it, wait for one more commit. A script of over 50 ms can still starve on an absent key that is polled with other writes that do nothing, such as `SET XX`.

**Closed.** What was left needed a leader or a gateway of 0.4. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.
