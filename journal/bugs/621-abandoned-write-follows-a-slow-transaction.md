# 621. The write of a client that has hung up follows its slow transaction

**Fixed.** A model testing the clients found it in `09068f24`.

**How it showed.** A client sent `MULTI`, a slow `KEYS`, `GET`, `EXEC` and `SET state old`, gave up, and saved a new value on another connection. When `KEYS` ended, the old `SET` overwrote it.

**Cause.** A client that has hung up shows only by the reset that answers a byte. The gateway looked for that after a slow *batch*. But the slow batch sent nothing, and the one that sent the reply was quick.

**Fix.** The gateway times how long the client has gone without a reply, across batches and across the waits for the cluster and for its users. It awaits the reset only once it has replied.

**Cost.** A client that has closed only its sending half waits a twentieth of that time more, and at most 0.25 s, as after any slow reply.

**Test.** `nor_what_follows_a_slow_transaction_whose_last_batch_is_quick`, in `huddle/tests/cluster/hanging_up.rs`.
