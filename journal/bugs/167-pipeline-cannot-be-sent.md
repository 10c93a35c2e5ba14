# 167. A slow pipeline can't be sent for many seconds, so its client sends it again

**Fixed in part.** Found by a tester of the clients. 0.4 has it too.

**How it showed.** With no fault, a default redis-py sent `INCR once` and 200,000 scripts in one pipeline. Its `send` blocked for over 5 s, so it sent everything again, and `once` became 3 and went on rising.

**Cause.** While it worked, a connection read no more than 2 MiB ahead. It read further only once 8 MiB of replies were unread, which small replies never reach.

**Fix.** Once input has been left in the socket for 250 ms, a connection reads ahead to its usual bound after each chunk (`read_on_if_slow` in `crates/gateway/src/connection/mod.rs`).
One whose reads are being refused doesn't.

**Still open.** A send can still block behind more than that bound, which is 32 MiB and less when memory is scarce, or while one chunk takes many seconds. No bounded buffer can take every pipeline, and
the gateway can't tell a client's second try from a new call. Closing the connection would only bring the resend sooner.

**Test.** `a_slow_pipeline_is_taken_long_before_it_has_run`, in `huddle/tests/cluster/hanging_up.rs`. The one after it is expected to fail.

**Cost.** A slow pipeline holds more of the gateway's budget, so others stop reading ahead sooner.
