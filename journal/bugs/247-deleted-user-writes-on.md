# 247. A deleted user's pipeline goes on reading and writing

**Fixed.** A model testing eviction, users and publishing found it.

**How it showed.** A user had pipelined 2,000 scripts of 10 ms. They ran for over 20 s after the same gateway had confirmed `ACL DELUSER`, and read a value that was set only then.

**Cause.** A command was judged only as it was parsed, and a gateway parses up to 4,096 ahead. A script also kept the rules of that moment for its calls.

**Fix.** Each queued command remembers whom it was sent as. Before each batch the connection compares the users' version, and if that has changed it judges the whole queue again. [The design](../ending-rights.md) has the options that lost.

**Tests.** `caches/deleted_user_writes_on` in both forms, which fail on 0.6. `a_queued_command_runs_only_if_its_user_still_has_the_right` covers each kind of request. The Rust test was seen to fail with the fix taken out.

**Cost.** One reference count for each command, and one atomic read for each batch. A transaction that waits in a pipeline is aborted if its user loses any right, even one that it doesn't need.
