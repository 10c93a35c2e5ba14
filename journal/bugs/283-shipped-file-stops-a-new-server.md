# 283. Once the capacity is raised, no new server starts with the shipped settings

**Fixed.** A model testing the backups found it.

**How it showed.** After `huddle admin capacity 60GB`, a new server with `deploy/server.toml` exited.

**Cause.** `--capacity` is both the figure that a cluster is founded with and the server's own limit. The shipped
files meant only the first.

**Fix.** They and the guide give `--founding-capacity`, which is only that. Letting an order overrule a new server's
`--capacity` would let it hold more than it was given (bug 35).

**Test.** `a_new_server_with_the_shipped_settings_joins_once_the_capacity_is_raised`, in
`huddle/tests/cluster/own_limits.rs`.

**Cost.** One more option. A file of an earlier release must have its line renamed to gain from this.
