# 292. Leaders spend old permits after a lower budget was confirmed

**Fixed.** A model testing reads and bundles found it.

**How it showed.** `reads/budget_passed_by_purses`. With no fault, copies passed a confirmed budget of five a minute.

**Cause.** A ledger buys permits ahead, and they were reported as spent at once. So the coordinator freed them a minute later, though the ledger could use them at any time.

**Fix.** A leader reports only the permits that it has used up. The rest stay outstanding, as those of moves do, so a lower budget waits for them. A new leader reports all that its predecessor had paid. A ledger that has wanted no copy for 10 s, or bought no permit for 30 s, gives its own back, by a log entry.

**Test.** `bundling::no_copy_is_bought_with_old_permits_once_a_lower_budget_is_promised`.

**Cost.** Permits in a ledger's hands count against the budget for that much longer. After 10 s without copies, the next one waits for a grant.

**What lost.** Letting idle permits lapse needs no entry, but wastes eight in each cell every time, which starves a small budget.
