# 161. One slow follower makes large writes fail, though the other two servers are sound

**Fixed in part.** Found by a tester of the core. It came with [bug 62](62-refused-writes-go-to-followers.md)'s fix.

**How it showed.** 32 clients each wrote ten times a second, to a hash of 20,000 fields or with `SET`s of 200 KB. One follower then got little CPU, or 4 MB/s on its peer port.
In 30 s about 150 writes failed, and a client went up to 9.3 s without a success. Killing that follower instead failed none.

**Cause.** A leader held its writers to half the pace of any follower that was behind and made progress, however slow that was. Most writes then waited until they were refused.
Such a follower also kept its read lease, so every write waited until it had been received there.

**Fix.** A replica remembers when it applied its entries. A follower that takes over twice as long to receive or apply the same entries is *outpaced* (`replica/src/catch_up/pace.rs`).
While the other follower keeps up, it is left behind: nothing is throttled for its entries or its crowded table, and it gets no read lease. It is waited for again within 3 s of keeping pace.
A sound follower takes entries about as fast as its group did, also on full links, so bug 62's throttle still serves it. No message changes.

**Test.** `a_follower_that_applies_slowly_starves_no_writer` and those after it, in `heavy_loads.rs` in `replica`. On real processes, on a busy machine:

| case | result |
|---|---|
| the two above | no write failed, and over 90% of the usual rate passed |
| 200 clients that each change a wide hash once a second, beside a follower that is short of CPU | none failed in three runs, where about 500 had |
| a sound server restarts beside a load that fills links of 50 or 30 Mbit/s | ready after 27 and 35 s, where it took 28 and 49 to 65 s |

The cases of bugs 62 and 63 pass. `huge_writes` did so in memory. On the disk it had an election in two runs at load averages of 200 and more, as the program without the fix had beside the second.

**Cost.** A follower that is left behind serves no reads, and isn't ready. It may copy the table again and again, and until it is mended its cell may have no server to spare.
Its leader keeps more log meanwhile: beside 60 MB/s of writes, it took up to 1.1 GiB of memory, where it had taken 0.8. A follower that has stalled for seconds is waited for up to 2.5 s later than before.

**What is left.** Writers are still slowed, and large writes can fail, in three cases.

- The follower is slower than the load, but has over half of its pace. We can't tell that from a sound one on a busy machine.
- It copies the table, and over 32 MiB of that changes faster than it can copy. A sound one may do that too ([bug 63](63-rebuild-beside-small-changes.md)). Two tests in `heavy_loads.rs` show it, and are expected to fail.
- The leader has restarted since it applied the entries that the follower lacks, so it doesn't know their pace.

**What failed.** We lifted the throttle for a quarter of each second (`b1794fb`). In its author's runs no write then failed, and a client's longest wait was 1.1 s. We undid it, because a tester of the fix found two faults.

- It brought bug 62 back. On links of 50 Mbit/s that the load filled to 97%, the whole load passed in those openings. A sound, restarted server wasn't ready after 110 s, where it had taken 28 s. That leaves a cell one fault from an outage.
- It cured only a part. With 200 clients that each changed a wide hash once a second, about 500 writes still failed in 30 s, on a busy machine.

Openings in the throttle for a copy of the table starved no writer, but the copy never ended ([bug 63](63-rebuild-beside-small-changes.md)).

A first form of the fix left the follower its lease, and the 200 clients got 120 writes a second. A second presumed that a follower which has just fallen behind is sound, and up to 52 writes failed before it knew better.
