# 420. A write waits about a second if over 16 holders of copies fall silent together

**Open.** [Bug 213's fix](../fence-storms.md) caused it, and the model that made that fix measured it. Under 0.5 s is promised.

**How it shows.** 32 holders of a key's copies die at once. The next write of that key waits about a second, once.

**Cause.** After 16 fences in 10 s, a holder must be silent for 0.9 s before it is fenced.

**Why it stays.** After 0.5 s, a leader can't tell hundreds of dead holders from hundreds that are late because the cluster is busy. Fencing the late ones is what made 399 servers collapse, which is worse.
A holder whose connection is refused is surely dead, and could be fenced sooner. That would help after killed processes, though not after lost machines, and hasn't been tried.

**Test.** `many_dead_holders_delay_a_write_no_longer_than_one`, in `crates/node/tests/cluster/fence_storms.rs`, is expected to fail.
