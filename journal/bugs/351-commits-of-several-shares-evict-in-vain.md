# 351. A commit of several shares evicts keys, though it fails or adds nothing

**Open.** A model that tried to break the fixes of bugs 240 and 241 found it. Release 0.6 has it too.

**How it showed.** A cell of 20 MB held 12 MB of lasting keys and 4 MB of sessions. An `MSET` of 10 MB evicted 89% of the sessions, and then got `FULL`. In another cell, a transaction that deleted 8 MB and wrote 8 MB under new names evicted half of the sessions. Both take a commit that needs more than the cell's free room, and that spans cells or passes 1 MiB.

**Cause.** Such a commit is cut into shares, and no cell knows what all of them need. Each prepared share reserves what it adds, with no credit for what the others delete.

**What was tried.** The leader now adds up what an attempt's shares lack, and evicts only once the router tries again. That cures the first form in virtual time. On real processes it failed in every run, with 16% to 89% of the sessions gone. A trace showed that the router gave the first attempt up after six of nine shares, probably because the cell's log was busy.

**What is left to try.** Each share's refusal should tell the router what it lacks. The router could add that up over all attempts and cells, and then either fail or ask for room. The second form needs a cell to settle all shares of a commit in one entry, or it could pass its capacity between two of them.

**Tests.** In the node's `needless_eviction::`, `a_commit_that_another_cell_refuses_evicts_nothing` and `a_large_commit_that_deletes_as_much_as_it_adds_evicts_nothing` must fail.
