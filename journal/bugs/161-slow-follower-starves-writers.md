# 161. One slow follower makes large writes fail, though the other two servers are sound

**Fixed in part.** Found by a tester of the core. It came with [bug 62](62-refused-writes-go-to-followers.md)'s fix.

**How it showed.** 32 clients each wrote ten times a second, to a hash of 20,000 fields or with `SET`s of 200 KB. One follower then got little CPU, or 4 MB/s on its peer port.
In 30 s about 150 writes failed, and a client went up to 9.3 s without a success. Killing that follower instead failed none.

**Cause.** A leader held its writers to half the pace of any follower that was behind and made progress, however slow that was. Most writes then waited until they were refused.

**Fix.** The throttle has an *opening* for a quarter of each second, in which the waiting writes pass (`replica/src/catch_up/throttle.rs`). A sound follower takes entries about as fast as its leader,
so it still gains. One that can't take what passes in the openings is itself the fault, and falls behind. That covers all three throttles for entries: those that a follower hasn't applied, hasn't received, or needs after a copy of the table.

**Test.** `a_follower_that_applies_slowly_starves_no_writer` and those after it, in `heavy_loads.rs` in `replica`. On real processes no write failed in either case, and a client's longest wait was 1.1 and 0.9 s.
They wrote 53 and 115 times a second, of about 280. The three cases of bugs 62 and 63 still pass.

**What is left.** There is no opening while a server copies the table, and over 32 MiB of items that changed meanwhile must be sent again faster than it takes them. Writers then get half of its pace,
and if it is very slow their writes fail. A follower that stays slow gets there once it has fallen behind the log. The last of those tests is expected to fail.

**Cost.** A follower that is too slow for what passes in the openings no longer catches up until it is mended or the load falls, and its cell has no server to spare meanwhile.
Beside it, writes beyond 1 MiB a second still wait up to 0.75 s.

**What failed.** Openings in the copy's throttle too. No writer starved, but the copy in that test never ended. A short write may change a large item, so even a sound server may copy far more slowly
than its leader changes the table ([bug 63](63-rebuild-beside-small-changes.md)), and the leader can't tell it from a faulty one. We didn't try judging a copy by a fixed least pace, which a sound server on a distant link might miss.

**Review.** A tester of the fix found that more is open. An opening ends whether or not the waiting writes have passed. With 200 clients that each changed a wide hash once a second, on a busy machine, about 500 writes failed in 30 s,
and one client went 27 s without a success. The first case still failed a few writes in four runs of seven. `nor_does_one_beside_more_writers_than_an_opening_serves` is expected to fail.
Two ideas are untried: keep an opening until the writes that waited at its start have passed, or stop sparing a follower that has lost ground through several.
