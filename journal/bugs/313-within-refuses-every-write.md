# 313. `within(250 ms)` fails every write

**Fixed.** A model testing the library and stock clients found it.

**How it shows.** On a sound cluster, where a write takes 1 to 3 ms, each of 50 such writes failed at once.

**Cause.** A commit keeps a tenth of the client's usual deadline for cancelling, and not a tenth of its own time.

**Fix.** A commit of such a handle keeps at most a third of the handle's time for cancelling. A tenth of 250 ms would hardly be a round trip on a busy machine.

**What failed.** At first this held for every commit with little time left. But a gateway gives a script's last try whatever is left of its command's deadline. With a few milliseconds, that would have been sent, and ended as unknown on a sound cluster.
`a_write_with_little_time_left_is_unknown_only_if_it_was_sent` caught it. The gateway now uses `Client::ending_by`, which keeps the usual tenth.

**Test.** `writing::a_write_with_little_time_is_tried` in `crates/router/tests/scenarios`, and `library/within_refuses_every_write` in `checks/finds`.

**Cost.** A write whose time is shorter than a round trip is now sent, and so ends as unknown.
