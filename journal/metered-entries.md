# How is a log's work bounded, when only running a command shows what it costs?

A leader keeps its log short by weighing each write first. The weights were guesses from a table, and nothing checked them. [Bug 298](bugs/298-transaction-stops-cell.md) stopped a cell for 35 s with commands that were weighed at a 20,000th of their work.

## Options

Only the last was built, so the others have no figures.

| option | why it lost, or won |
|---|---|
| Weigh by the worst case. | A range of scores may cover the whole set. Every trim of a rate limiter's large set would count as megabytes, so a log would hold two at a time, and a cell that is rebuilding a server would allow one every few seconds. |
| Have the router send the parts of a heavy share one at a time. | It mends the transaction, but not the same commands from 250 connections. |
| Let the leader learn from applied entries. | A burst is all in the log before its first entry is applied. |
| Put an allowance in the entry. | Commands spend before they work, so one that passes its allowance stops cheaply, and alike on every replica. The guess then only schedules. |

## How it works

An entry may do eight times the work that it was weighed at. A share that needs more is not recorded. Its leader sends it the whole way again, weighed at twice what it had come to, so each try allows at least 16 times more. Routers see nothing of this. An entry of format 8 has no allowance, and does what it did.

A look-up spends only 64 bytes, but may read a page of 3,500. What a command spends can't change, since old entries were judged by it. So the allowance adds a page for each look-up, up to the size of the item.

A share that is prepared already, and is run again for a later time, has no allowance. Stopping it would unlock its keys.

## A wrong guess

The first version counted the refused work as spent. Each stopped entry then ended its server's turn, and the test showed no gain at all.

## Dropped pages

No command pays for the pages of a collection that it deletes or replaces ([bug 385](bugs/385-deleting-large-collections.md)). One `DEL` of 50 sets of a million members held a release build for 3 s, or 60 ms for each. The log reckons 0.2 s for 8 MiB of work, so a dropped byte counts as a quarter.

We first took a sixteenth, from the finder's 1 s. The `DEL` then succeeded, but too many of its Settles were in the log at once, and another write waited 2.4 and 2.7 s behind them, with a development build on a crowded machine.

Dropping the pages later, in entries of their own, would spread that time further. It wasn't built: a key that is made again reuses its pages' names, and a backup keeps notes on them.
