# The line for a busy key

## The problem

Three bugs failed requests on a healthy cluster, all on busy keys that keep expiring. In each, somebody's place in the line for a key was at one of two extremes.

| bug | who | its place |
|---|---|---|
| [526](bugs/526-commit-that-awaits-an-expiry-starves.md) | a commit across cells that must wait out an expiry | behind all others, for good |
| [527](bugs/527-older-commit-passes-in-the-last-round.md) | the same commit, when it came back | ahead of all others, even of a query's locks |
| [510](bugs/510-late-script-fails-its-neighbours.md) | a script that can't meet its own expiry | at the head, until its deadline |

## The design

While clocks agree there is one line, in the order of arrival. Whoever was only passed keeps its place, and whoever has had its turn goes to the back.

1. A commit keeps its rank through a wait of up to 70 ms, which is all that agreeing clocks can cause. Only a doubt of the time makes it yield ([bug 356](bugs/356-doubt-locks-plain-keys.md)).
2. A query's locks have the rank of its start, and not of its second round, so it waits out the line once.
3. A query whose locks were passed ends them, and takes them again with that rank. It does so up to three times, and not if they ran out, since that is overload.
4. A script that has missed its own expiry twice goes to the back of the gateway's queue, and takes a new rank.

There is one exception. Such commits go at about 20 a second on one key, so their line can outgrow a deadline. A commit of one share takes no time, and passes them once it has waited for a second.

## Options and figures

All figures are in virtual time, from `run_side_by_side` in the node's `commits/stamps.rs`, with `writes_of_short_lives`: every fourth write spans two cells, and queries are 6 to 18 ms on their way.
Each cell of the table is one run, for lives of 1, 30 and 70 ms. Runs end after 15 to 30 queries, so they differ in length. [The patches](runs/the-line-for-a-busy-key/) have the losing code.

| design | writes under way | commits that failed | queries that failed | seconds for a query, with lives of 70 ms |
|---|---|---|---|---|
| before | 8 | 0, 0, 0 | 0, 1, 1 of 15 | 0.16 |
| rules 1 to 3, with the limit below at 1 s | 8 | 0, 0, 0 | none | 0.26 |
| before | 48 | 39, 41, 28 | 0, 2, 1 of 20 | 0.26 |
| rule 1 alone | 48 | 0, 0, 0 | none | 0.70 |
| **rules 1 to 3** | 48 | 0, 0, 0 | none | 0.58 |
| rules 1 and 3, and plain writes pass after 0.25 s | 48 | 0, 0, 0 | none | 2.35 |
| rules 1 to 3, but a commit yields once it is 1 s old | 48 | 13, 8, 0 | none | 0.59 |
| the same at 1.6 s | 48 | 3, 0, 0 | none | 0.58 |
| before | 120 | 218, 326, 78 | 0, 2, 0 of 30 | 0.49 |
| **rules 1 to 3** | 120 | 48, 23, 0 | none | 1.57 |
| the same, with the limit at 1.6 s | 120 | 220, 179, 68 | none | 1.12 |
| **rules 1 to 3** | 300 | 3,913, 209, 2,686 | none | 2.56 |

- **Rule 1** alone ends 526, and 527 in this workload. Rule 2 took a query from 1.1 to 0.74 s with lives of 1 ms, and from 0.70 to 0.59 s with 70, both beside the limit at 1 s. Rule 3 shows only beside commits that are far older than the query.
- **Rule 4** ran on real processes, with `late_script_fails_its_neighbours.py`, twice each on a crowded machine. Before, 5 of 16 and 8 of 136 plain calls failed. With it, none of 327 and 372 did, in a development build.
- **Passing after 0.25 s** lost. These clients wait for their answers, so faster plain writes only filled the line with slow commits, for which queries then waited.
- **Yielding when the line is long** was to protect queries under overload. They didn't need it: all that is older than a query ends by its own deadline, which is earlier. And a commit that once yielded stayed old, and failed.
- **Yielding once** was only argued. Such a commit comes back with an old rank, which is 527's cause.
- **Ending a late script for good** would fail those whose key lives about as long as a commit takes.

## What it costs

Everybody on such a key now waits behind the commits that used to starve, so a query there takes two or three times as long. The table's runs lack the exception, which acts only on lines of over a second.
A query may have 15 rounds in place of 6. The fault simulation has no judge of failures on a healthy cluster, so only the node's simulated cluster catches the three planted bugs, and a case on real processes checks rule 4.
