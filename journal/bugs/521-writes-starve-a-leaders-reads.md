# 521. A flood of writes starves its leader's reads

**Fixed.** It was never released. A model that reviewed [cutoffs](../cutoffs.md) reproduced it.

**How it showed.** `redis-benchmark -c 900 -t set` ran through one gateway, with three servers of a debug build on one core. After 3 s the leader's cutoff for reads was over 2 s deep, and it stayed at 3.9 s.
At another gateway, every `TTL` and every script then got `UNAVAILABLE` after 3 s, though each client waited for its replies. A `GET` could go to a follower. The earlier control refused none beside a deeper flood.

**Cause.** Both cutoffs went by the mean wait of all requests. That of commits holds it at 50 ms, which is over the 20 ms that the one for reads aims at. So that fell for as long as the writes lasted, however few reads there were.

**Fix.** Reads that are under half of the requests answer for less of the wait, in proportion. They still give way first, but keep a fifth of the requests.
A first fix charged them only their share, however large. That also weakened the cutoff in a surge of reads, and 2 of the simulation's 100 surges then missed their aim, against one without it.

That flood then failed no command. The fix was held back at first, because seed 7 of `--full-servers --surges` then answered 79%. That had [another cause](../cutoffs.md#the-thin-margin).

**Test.** `a_queue_of_commits_holds_reads_back_only_if_they_are_much_of_it` in `crates/node/src/cutoff/tests.rs`. The simulation's surges end with a flood of writes, which catches `ReadsPayForCommits`.
