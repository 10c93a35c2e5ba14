# 351. A commit of several shares evicts keys, though it fails or adds nothing

**Fixed.** A model that tried to break the fixes of bugs 240 and 241 found it. Release 0.6 has it too.

**How it showed.** A cell of 20 MB held 12 MB of lasting keys and 4 MB of sessions. An `MSET` of 10 MB evicted 89% of the sessions, and then got `FULL`. In another cell, a transaction that deleted 8 MB and wrote 8 MB under new names evicted half of the sessions. Both take a commit that needs more than the cell's free room, and that spans cells or passes 1 MiB.

**Cause.** Such a commit is cut into shares, and no cell knows what all of them need. Each prepared share reserves what it adds, with no credit for what the others delete.

**What failed.** The leader added up what an attempt's shares lacked, and evicted only once the router tried again. That cured the first form in virtual time. On real processes it failed in every run, with 16% to 89% of the sessions gone, because the router gave the first attempt up after six of nine shares.

**Fix.** A share never has anything evicted. If one finds no room, the router tries again with all shares *pooled*: they are prepared without room, and each cell then reserves what they add less what they free. No cell evicts until all have said that they can make the room. What a prepared share is about to delete no longer counts toward the 90% or `maxmemory` either. See [the design](../pools.md).

**Tests.** In the node's `needless_eviction::`, `a_commit_that_another_cell_refuses_evicts_nothing` and the five after it. The cell's `model::pools` settles a pool in every order. On real processes, `caches/refused_write_empties_the_cache` and `caches/replacing_keys_evicts_others` lose no session.

**Cost.** A commit of several shares that finds no room takes one more attempt, one more round trip and one more entry in each cell, even if it ends in `FULL`. Its keys stay locked while room is made. Format 9 has a new entry and a new section.
