# 24. What a script lacks is neither logged nor counted

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** A script's `ZADD`, and a script that was refused for its second key, left no trace in
`huddle_unsupported_commands_total` or the log (`what_a_script_lacks_is_not_counted`). Symfony's tag invalidation is such a
script, and swallows the error.

**Cause.** Only the session counted. What a script lacked stayed in the child process.

**Fix.** The child returns the names, however the script ended, and the gateway counts each once for each call. A library, a
command that scripts may not call, a second key and a passed limit count as `eval|NAME`. A watch of a second key counts as
`watch|second-key`. The log gives the script's digest.

**Test.** `what_a_script_lacks_and_a_refused_second_key_are_counted_once_for_each_call_and_logged`, in
`huddle/tests/cluster/watching_clients.rs`.

**Cost.** None.

**Review.** A review found that a name that was looked for with `rawget` wasn't counted. See bug 20.
