# 452. A key that moved between two fast cells is seen gone beside its twin

**Fixed.** A model that read the code behind the promises found it. It is a relapse of [bug 211](211-entry-dated-before-an-expiry.md).

**How it showed.** Two of three cells had clocks an hour fast. A key expired in one, and its placeholder went home to the other a minute later. Once the clocks were set right, an `MGET` showed it absent and its twin alive, where it should have been refused.

**Cause.** A move's target took over the source's used times only if they were far ahead of its own clocks. While both were fast they weren't, so the target had nothing to keep when it was set back.
The same held for a slot whose last expiry was over 5 s old, and for the time that a script had seen, which could then go back ([bug 261](261-script-time-goes-back.md)).

**Fix.** The target always takes both times over, in the entry that stages the move. They count only once its time is set back.

**Tests.** `nor_is_it_once_its_absence_has_moved_between_two_fast_cells` and `it_is_also_refused_if_its_key_had_moved_before_the_step`, in `crates/node/tests/cluster/commits`. The case is `record/homecoming_forgets_an_early_expiry`.

**Cost.** About 30 bytes of log for an offer, if the source has had an expiry since the last. After a long step back, every absent key of the target is suspected of the inherited expiry.
