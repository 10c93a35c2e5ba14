# 626. Queries fail with most of their deadline left, on a sound cluster

**Fixed.** A model testing snapshots and one testing the operator's tools found it in `09068f24`, in five cases.

**How it showed.** `MGET`s of busy keys got `UNAVAILABLE` after 0.6 s of their 3 s, in a rolling restart, a growth or a replacement, and for as long as [the counter was missing](627-leaders-choose-a-bad-counter.md). Wide ones failed while a cell was added, with no write at all.
A model testing the core then showed it for a query of hot keys beside large, changing hashes, which never locked either.

**Cause.** A query had six rounds, and never locked its keys while stamps were lacking. So any doubt that lasted became an error.

**Fix.** After its sixth round a query locks its keys and makes three more, until its deadline, with pauses that grow by 20 ms. Only one that a cutoff has held back gives up. That replaces the three repeats of [bug 527](527-older-commit-passes-in-the-last-round.md), and their conditions.
[The journal of the counter](../one-counter.md) has the options and the cost.

**Test.** `without_any_counter_writes_go_on_and_queries_that_they_overtake_are_answered`, in the node's `commits/counters.rs`, which catches the planted bug `GiveUpWhenPassed`. It replaces a test that required those queries to fail.
