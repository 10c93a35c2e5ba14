# 218. On a busy connection, pipelined reads see half of an `MSET`

**Fixed.** It was a wrong answer, with no fault. A model testing the read path found it.

**How it showed.** `MGET a b` and `MGET c d` came in one packet, while an earlier command of their connection ran. A fifth of such pairs saw half of `MSET a b c d`.

**Cause.** In a backlog each read of several keys is its own query, for placement's sake. The run of reads that must be one snapshot went by the same numbers, and so ended at each.

**Fix.** A run may now have several queries. One function, `judge_oldest_run`, takes all its answers or none. Unless they [prove to be one snapshot](../snapshots.md#a-run-of-several-queries), the run goes again as one query, which teaches placement nothing.
A run of several queries goes so at once if it has over 4,096 keys, or probably over 8 MiB of values.

The first version let streams of `MGET`s escape refusals for overload, since those were judged only as they were parsed. The reads of a run that passes a limit are now judged again at their turn.

**Tests.** `the_queries_of_a_backlog_go_again_as_one_unless_they_were_one_snapshot`, and `two_queries_are_one_snapshot_only_if_each_had_heard_of_the_others_answers` in the node's tests.

**Cost.** Such a run is read twice if any of its keys has just been written. A backlog of `MGET`s is now parsed whole, as one of `GET`s is, and no longer a turn at a time. Its replies need their memory all at once, so a gateway that is short of it may refuse them as overloaded.
