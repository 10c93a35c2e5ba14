# 420. A write waits about a second if over 16 holders of copies fall silent together

**Fixed.** [A holder's peers](../two-servers.md) now tell the dead from the busy, which closed the rest, unless [they are dead too](525-dead-cells-delay-a-write.md). What follows is 0.7's part. [Bug 213's fix](../fence-storms.md) caused it, and the model that made that fix measured it. Under 0.5 s is promised.

**How it shows.** 32 holders of a key's copies die at once. The next write of that key waits about a second, once.

**Cause.** After 16 fences in 10 s, a holder must be silent for 0.9 s before it is fenced, since it may only be late.

**Fix.** A holder whose process has ended isn't late, and is fenced after 0.2 s however many there are. A leader has three signs of that: a gateway's connection has closed,
a server's port refuses calls, or another process answers there. The mark goes as soon as the holder speaks.

**Why no copy can be stale.** Each sign may be wrong, as behind a firewall that rejects. But it only decides when a fence begins, as a timer does. The write still waits until the
fence is in every panel and in its own log. The new process greets in its own session's name, and confirms nothing for the old one.

**Why no storm returns.** A busy server's port neither refuses calls nor changes its process. Gateways do hang up on a leader that is silent, but from eight cells on at most 64 of them hold copies.

**Left open in 0.7.** Holders that are paused or cut off, or whose machines are lost, give no sign. After 0.5 s a leader can't tell hundreds of those from hundreds that are late because the cluster is busy,
and fencing the late ones is what made 399 servers collapse. We weighed three more cures, and built none.

| cure | why not |
|---|---|
| Allow 32 early fences. | It would pass the test, and only move the limit. |
| Take packets that no kernel acknowledges for a lost machine. | A full network looks the same, and that is when a storm begins. |
| Fence the owner's grants, so that one fence serves for all holders. | That is a new rule of safety, in every router and panel. |

**Tests.** `many_killed_gateways_delay_a_write_no_longer_than_one` and the two after it, in `crates/node/tests/cluster/fence_storms.rs`, and `bundles/many_killed_holders_delay_a_write` in `checks/finds`.
So are `many_dead_holders_delay_a_write_no_longer_than_one` and `nor_do_many_servers_whose_machines_are_lost`.

**Cost.** A gateway that takes over 0.2 s to call again may lose its copies, as in 0.6.
