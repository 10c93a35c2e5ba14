# 144. A script that chooses its one key by chance or by the time is refused

**Fixed.** Found by a tester of the commands.

**How it showed.** `INCR KEYS[math.random(#KEYS)]` failed 234 times of 300 for touching a second key. With a key named after a window of 10 ms, 19 of 300 did.

**Cause.** A script that doesn't declare just one key runs once to show its key, and then on that key's item. The second run had another seed and another time.

**Fix.** All runs of a call share a seed. A run that wants another key before it has touched its own goes to that key.

**Test.** `a_script_may_choose_its_one_key_by_chance_or_by_the_time`, in `huddle/tests/cluster/script_times.rs`.

**Cost.** Each change of key takes one more read and one more run. A key whose name changes faster than that, such as one with `TIME`'s microseconds,
gets an error, and nothing is changed. Keeping the first time instead would break the order of [bug 143](143-script-saved-after-its-time-was-overtaken.md). No format changes.

## Found by a tester of the fix

**How it showed.** A script that gave `TIME` to `math.randomseed`, and drew one of 16 keys, failed 192 times of 200. With windows of 10 ms and eight gateways, 25 of 960 calls failed.

**Cause.** It gave up after 16 keys, with most of its time left. And its times rose in even steps, so that it seldom drew a key twice in a row.

**Fix.** It may choose again for three quarters of its deadline, and its microseconds skip by chance.

**Test.** `it_may_choose_again_for_as_long_as_it_has_time`. `a_script_may_name_its_key_after_the_microsecond` is expected to fail.

**Cost.** A script that seeds with `TIME` takes about as many reads as it has keys to draw from. One that can't succeed now reads for 2.25 s before its error.

**What is left.** A key that is named after the microsecond, or drawn from hundreds with `TIME` as the seed. It gets an error, and changes nothing.
We didn't give later runs the first one's seed: the script's numbers would not follow from the time that it saw, which is a wrong answer in place of an error.

## The rest

[Scripts on any keys](../scripts-on-any-keys.md) keep their time while they look for a key, and take a new one at most three times. So any key can be named after `TIME`.
One whose name changes faster than that was left out of the order of times, until [bug 262](262-script-time-on-a-changing-key.md) was fixed. `a_script_may_name_its_key_after_the_microsecond` passes.
