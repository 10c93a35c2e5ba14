# 78. Two audit scenarios find a loud set uncopied

**Open.**

**How it showed.** `loud_sets` and `loud_sets_limited` sometimes count only the six hot keys' copies.

**Cause.** Their sets seem not to be loud by the router's rule, so that a review drops their copies.

**Fix.** None yet. An idea: replace the scenarios with ones in which the set really is loud.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): the audit's `loud_sets`, the audit's `loud_sets_limited`. It shows the bug only now and then.

**Cost.** None so far.
