# 291. After an election, the permits of bundles are spent again

**Fixed.** A model testing reads and bundles found it.

**How it showed.** `reads/budget_spent_twice`. With a budget of 400, 3,900 copies were ordered and their leader was killed. Its successor then moved items with the same permits.

**Cause.** A leader pushed copies at once, and logged their permits up to half a second later.

**Fix.** It logs first, and uses the permits once that entry is applied (`crates/cell/src/leader/copying.rs`). The simulation's judge of the budget now counts each copy that is sent, as a tenth of a move.

**Test.** `bundles::a_leader_that_dies_leaves_no_permit_of_a_copy_to_be_spent_again`.

**Cost.** A copy for which the ledger has no permit in hand waits for one log entry. A leader that is short of permits logs up to 40 small entries a second, where it logged two.
