# 74. A leader that loses large packets stops writes for up to 3.5 s

**Partly fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `leader_that_gets_no_large_packets`: writes of 2 KB stopped for 2.5 s through every gateway, against a promise of 2 s.

**Cause.** Any request at all counts as a sign that routers reach it, so it waited 2 s before it handed over (`crates/cell/src/reachability.rs`). A shorter wait would change leaders on busy machines.

**Fix.** A router asks the kernel why a leader is silent. If TCP has timed out twice in a row on one packet, and the silence has lasted 0.8 s, it reports lost packets.
The leader then hands over at once, even if its entries are slow. A process that is only busy loses no packets, so load alone still needs the 2 s.

If only replies are lost, the router's kernel shows nothing. So after a complaint of 0.8 s the leader asks its own, about every connection to its data port. That stall went from 2.6 s to 1.5 s.

A leader that steps down because neither follower answers has the longest log, and could win again over the same bad link. If both had answered shortly before, it now lets them go first for four leases.

**What is left.** With 35% of a leader's packets lost both ways, writes still stopped for 2 to 3.5 s in 13 of 45 trials, on a very busy machine. The traces show three causes, which add up. The leader limps on for seconds, since
each stall is too short for a complaint. TCP delivers its pings late, and each keeps a follower from voting for another lease. And some gateways found the new leader a second late, probably because they had called the old one again.

**What failed.** Two more cures were built, and measured in 24 trials each, beside 24 without them, of which 6 took 2 s or more. A router that shuns, for 2 s, a server on whose link TCP has timed out: 6.
That, and a leader that hands over as soon as TCP repeats packets to both followers: 3, and the worst still took 3 s. The handover itself needs the bad link. Neither was kept: they don't keep the promise, and
congestion would set them off too. Not tried: a leader that resets its connections as it steps down, so that no late ping arrives.

**Test.** `a_leader_that_loses_one_routers_packets_hands_over_in_time_though_others_reach_it` and the one after it, in `crates/node/tests/cluster/stalls.rs`.
`a_leader_that_went_unheard_lets_the_other_two_elect_one_of_themselves`, in `crates/replica/tests/group/leases.rs`. The one after it shows the late pings, and is expected to fail.

**Cost.** Version 7 has two more messages. A gateway whose own link fails for 0.8 s can change a leader, where it took 2 s; a server still hands over for that at most every 30 s.
Only Linux can tell, and a router only once an upgrade is complete. Otherwise the wait is as before.
A complaint doesn't name its connection, so another gateway's loss may count for it. If both followers fall silent, and only one returns with a shorter log, the cell waits up to 1.8 s longer.

**Review.** A review read the fix, and reran the case. A report needs two timeouts of TCP and a silence of 0.8 s, so a full window or a slow entry makes none. One gateway on a lossy or
overfilled link can change a healthy cell's leader, as it could before: each server hands over once in 30 s, or once in 3 s if no other router reaches it.
A second review ran the case 20 times, and four took over 2 s. If the former leader got a read lease before the next large write came, that write waited 0.6 s more for the lease to end.
So a leader that hands over for lost packets asks for no read lease for 1.8 s, and isn't ready meanwhile (`the_next_leaders_first_writes_do_not_wait_for_it_again`).

## In 0.6

A leader now [counts its own losses](../lossy-links.md), and hands over before anybody complains. With 5 to 20% lost, writes stopped for at most 1.4 s in nine trials.
With 35% lost, on a busy machine, writes stopped for over 2 s in 3 of 40 trials, and for 2.3 s at worst. No command failed. In two other trials a lone reader waited 2.1 and 2.7 s. We suspect an empty budget of hedges, and didn't trace it.

Late pings still renew a promise, so that test is still expected to fail. A follower could count its promise from when the ping was sent, by the quickest ping that it has seen. We didn't build that: a starved leader's pings are late too,
so it would bring elections under overload.

## In 0.7

A follower compares each ping with the quickest of its term. If it is over a lease later, the pong makes no promise, and says so. A leader that steps down unheard also sends `Resigned`, if its lease has ended.
We rejected counting a promise from when its ping was sent: if the leader's clock had stood still, the promise would end before the lease.

`late_pings_of_a_leader_that_has_stepped_down_delay_no_election` passes unchanged, and so does the case. **The trials with 35% of packets lost weren't repeated,** and the lone reader's wait is still untraced.

**What is left, in virtual time.** `lossy_links.rs` in `replica` repeats lost messages as TCP does, and delivers them in order. With 35% lost, 5 of 1,500 trials had no commit for over 2 s, and the worst for 2.11 s.
It has no routers and no count of losses. `nor_does_one_that_loses_a_third_of_them` is expected to fail. Three traces showed two causes:

- Late entries and pings trickle in after the leader has stepped down, and each puts a campaign off.
- Late pongs renew a lease for a moment, so a leader that commits nothing stays for 1.4 s.

We let entries put a campaign off by two pings, and not by a lease. That left 2 of 1,500, with the same worst case, so we didn't keep it. We didn't try stepping down sooner, since a starved leader looks the same.
