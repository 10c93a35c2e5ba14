# 144. A script that chooses its one key by chance or by the time is refused

**Fixed.** Found by a tester of the commands.

**How it showed.** `INCR KEYS[math.random(#KEYS)]` failed 234 times of 300 for touching a second key. With a key named after a window of 10 ms, 19 of 300 did.

**Cause.** A script that doesn't declare just one key runs once to show its key, and then on that key's item. The second run had another seed and another time.

**Fix.** All runs of a call share a seed. A run that wants another key before it has touched its own goes to that key.

**Test.** `a_script_may_choose_its_one_key_by_chance_or_by_the_time`, in `huddle/tests/cluster/script_times.rs`.

**Cost.** Each change of key takes one more read and one more run. A key whose name changes faster than that, such as one with `TIME`'s microseconds,
gets an error after 16 tries, and nothing is changed. Keeping the first time instead would break the order of [bug 143](143-script-saved-after-its-time-was-overtaken.md). No format changes.
