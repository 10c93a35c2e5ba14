# 593. An export, an import or a comparison succeeds with the cluster itself

**Fixed.** A model that followed the manual as a user found it.

**How it showed.** A gateway had taken over Redis's port. `export --replace` wrote 200 items, `verify` found them equal, and no Redis had a key.

**Cause.** The tools accept another Huddle in the place of a Redis, and never compared the two ids.

**Fix.** `INFO` gives `huddle_cluster_id`, and every pass refuses a node that has its own cluster's. Asking `HUDDLE.CLUSTER` lost, since a user with just the documented rights may not run it. `--follow` already refused any Huddle.

**Test.** `test_the_cluster_itself_is_no_redis`, in `.ci/stock/test_false_successes.py`.

**Cost.** A cluster that was started from copies of another's disks has the same id, so it needs a backup in place of an import.
