# 333. `simulate` predicts a gain from copies of hashes, which no cluster copies

**Fixed.** A model checking a record of requests against the promises found it.

**How it showed.** For a capture of overlapping pages of `HGETALL`s it predicted a fan-out of 1.0. 24 real servers had 4.6. With strings the two agreed.

**Cause.** A capture kept only a read's keys, so the model could copy any item.

**Fix.** A capture notes each item that a command other than `GET` or `MGET` reads, and the model copies none of those. In one run of the case it predicted 5.19, and the cluster had 4.65. That is 12% too cautious, and we didn't trace why.
A capture doesn't show the length of a value that is only read, so the model still copies strings of over 64 KiB.

**Tests.** `record/simulate_copies_hashes` in `checks/finds`, which fails without the fix, and `only_strings_gain_from_copies` in `huddle/tests/cluster/what_if.rs`.

**Cost.** A string that is read both by `GET` and by `TTL`, say, is predicted to gain less than it will.
