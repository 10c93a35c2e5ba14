# 262. `TIME` goes back on a key that is named after a counter

**Fixed.** A model following other testers' leads found it.

**How it showed.** A script read a busy counter, computed for some milliseconds, and pushed `TIME` onto the queue that the counter named. A few entries were up to 52 ms earlier than the one before.

**Cause.** A script that comes to a key only after it has read the time begins again with a new time. After three tries it committed with the old one, for the sake of keys that are named after the time ([bug 144](144-script-chooses-its-key-by-chance.md)).

**Fix.** Each cell keeps the latest time that scripts have seen with each of 4,096 groups of keys. The commit of such a script conflicts if its key's group has seen a later one. It then locks its keys, as after any conflict.
This holds for absent keys too, so it ends what was left of bug 144. Failing the script at the limit would have broken those that draw a key with `TIME` as the seed.

**Test.** `a_script_that_comes_to_a_key_late_conflicts_with_one_that_saw_a_later_time`, in `crates/node/tests/cluster/commits/script_times.rs`.

**Cost.** About 100 kB for each cell, and now and then a needless conflict.
