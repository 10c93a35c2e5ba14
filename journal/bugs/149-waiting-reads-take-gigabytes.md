# 149. A burst of large reads beside a write takes gigabytes of a server's memory

**Fixed.** Found by a tester of the core.

**How it showed.** With no fault, 1,600 clients each read 4 MB and one key that was being written. Two followers that held 4 MB grew to 2.3 and 3.1 GB. The guide gives a server 1 GB.

**Cause.** Reads that had waited for a pending write were all answered in one turn, before the shell could send or refuse any. Two siblings had a bound only on their number:
those reads' keys, and writes' outcomes that wait for a countersign, which reached 973 MiB.

**Fix.** Such reads are answered one full reply's worth in each turn. Their keys may take 32 MiB, and the outcomes 128 MiB.

**Test.** `crates/node/tests/cluster/large_replies.rs`. The bound on keys has no test of its own.

**Cost.** While no other cell countersigns, writes that yield large values end as `UNKNOWN` sooner than after 2 s. Reads that waited for an expiry are still answered at once, but are at most 64.
