# 40. With two old servers left, new machines can't recover the cluster

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `two_servers_left_cannot_recover`: the rebuild said "it needs 3 servers, and 2 answered" for good.

**Cause.** It chose hosts from the map, and only a coordinator adds a server to the map.

**Fix.** A server remembers callers that its map lacks, and these keep greeting those that `--coordinators` names. A rebuild that is short of hosts adds them to its first map.

**Test.** `two_servers_are_left_and_a_new_one_helps_…`, in `huddle/tests/cluster/recovery.rs`.

**Cost.** A new question, `GetNewcomers`, which servers of an earlier release don't answer.

**Review.** A review read the fix, and reran the case. It found nothing.
