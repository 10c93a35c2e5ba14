# 362. A large transaction commits, and then drops most of its messages

**Open.** A model testing bug 224's fix found it. That fix caused it, and is kept because the old bug gave wrong results.

**How it shows.** A `MULTI` of 40,000 `SET`s and as many `PUBLISH`es saved its writes. About 31,000 of the messages then got `UNAVAILABLE`, and weren't sent.

**Cause.** They take one round trip each, and now share one deadline.

**What to try.** Send a transaction's messages together. No fix has been tried.

**Test.** `transactions/transaction_drops_its_messages` in `checks/finds`. It depends on the machine's speed, so CI leaves it out.
