# 108. A late reply from the coordinator's former leader makes a sound server seem dead

**Fixed.** Found by the fault simulation.

**How it showed.** Seed 703143 of `--surges` at `fe5363a` failed as "a surge caused an election". After a `replace` of the coordinator's leader, a sound server lost both its seats.
The simulation gives seats away after 3 s of silence. With the default of five minutes, the server is only shown as down, and its cell's reports go astray.

**Cause.** A server took whoever had last answered a heartbeat for the leader. The former leader's answer came just after the new one's.
So its heartbeats went to a server without a seat, and it asked for no answer for 4 s. The check was right, though the surge played no part.

**Fix.** When a second server answers as the leader, heartbeats go to all three hosts for 4 s (`crates/node/src/membership.rs`).
And the leader announces itself to each server that it hasn't heard for 1.5 s, which is before it calls that server silent. That doesn't depend on why the heartbeats went astray.

**Test.** `a_late_reply_from_a_former_leader_does_not_make_a_server_seem_dead` and `nor_does_one_that_comes_while_the_server_knows_no_leader`, in `crates/node/tests/cluster/seats.rs`.

**Cost.** A few more heartbeats, after such a reply. One or two more small messages to a server that has fallen silent.

**Review.** A review found that the first rule misses a server that knows no leader, if the real one's reply is lost and a former one's comes late. The second test showed that, and led to the second rule.
A second review, by reading, found no way past that rule.
