# 308. `HUDDLE.BUNDLE` takes 15 s beside one paused server

**Open.** A model checking a record of requests against the promises found it.

**How it shows.** With one server paused, the command gave no reply for 15 s, where 4 s are promised.

**Cause,** as the finder read it in the code. The order goes to the server that last answered as leader, without the probe that a move sends first, and has no deadline.

**What to try.** Probe first, and end every operator's call by its deadline. No fix has been tried.

**Test.** `record/bundle_order_hangs` in `checks/finds`, which is expected to fail.
