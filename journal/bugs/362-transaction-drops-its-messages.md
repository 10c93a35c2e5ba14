# 362. A large transaction commits, and then drops most of its messages

**Fixed.** A model testing bug 224's fix found it. That fix caused it.

**How it showed.** A `MULTI` of 40,000 `SET`s and as many `PUBLISH`es saved its writes. About 31,000 of the messages then got `UNAVAILABLE`, and weren't sent.

**Cause.** They took one round trip each, and shared one deadline.

**Fix.** A transaction's messages go to the hub together, up to 512 or 1 MiB in one request (`crates/redis/src/connection/publishing.rs`).
After the commit, and after each answer, the next request has at least a sixth of a deadline.

**What failed.** We first only sent them together. On a busy machine the commit then used nearly all the time, and 37,952 messages were dropped.

**Test.** `a_long_transaction_sends_all_its_messages_in_time`, in `crates/redis/src/connection/tests.rs`. The case `transactions/transaction_drops_its_messages` depends on the machine's speed, so CI runs it beside only a few others.

**Cost.** One request can keep the hub's thread for longer. A transaction whose commit has taken nearly 4 s is silent for as long again as its messages take.
