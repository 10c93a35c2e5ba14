# 552. After `confirm-off`, a gateway that was only cut off gives old values

**Fixed, unless the gateway's machine is frozen with its clock.** A model listed it from the code, and another showed it on real processes while it checked a record of requests. It is new in 0.8.

**How it showed.** One of two cells was cut off together with a gateway. Writes in the other cell waited, the operator ran `huddle admin confirm-off` as the manual says, and a write was confirmed.
The gateway went on giving the old value from a bundle, 77 times in 4 s, and nothing bounded that.

**Cause.** The order made each cell forget the router at once, so a ban no longer waited for it. An operator can't tell a cut or a pause from a death.

**Fix.** A router uses a cell's copies only for 30 s after it has sent an enrolment that the cell's leader has renewed. It asks again after 10 s. The answer brings every ban that it lacks, and enrols it again if it was forgotten.
The order ends the renewals, and the leader forgets the router 33 s after the last one, or after its own election (`cell/src/routers/leases.rs`). Only a leader that holds its own lease renews.
Fences, bans and floors still rely on no clock.

| option | why it lost |
|---|---|
| A lease of 5 s | It would lapse in an election or an overload, and every query would then go to all its owners. |
| Renew by the answer to a router's call | Followers answer those too, and they bring no bans. A router that was forgotten and enrolled again could have had a lease without them. |
| Forget without an order, once the lease is over | That would end the wait by itself, but every frozen gateway would then be a risk, and not only one that an operator has called off. |
| Have the order count from its own arrival | Writes would wait 33 s more, however long the gateway had been silent. |

**Cost.** Writes go on 23 to 33 s after the gateway's failure at the earliest, where it was 5 s. An election meanwhile loses the order, and begins that wait again.
A gateway that has reached no leader of a cell for 20 to 30 s stops using that cell's copies, so those keys then fail with the cell. Each router sends each cell one more message in 10 s, and gets one.

**What is left.** A gateway that is frozen with its clock, beside the holder and its peer, still has its lease when it thaws. It can give old values for the rest of those 30 s, unless it hears the owner or a fence first.
No rule can end that while reads hear only those three. They have the same state and the same clocks as in a run without the freeze, in which they must answer. So the write could only wait for ever, which is what the order is there to end.

**Tests.** `confirming_off.rs` in the node's tests catches the planted `ForgetWithinLease` and `BorrowWithoutLease`. Its test of a frozen clock is expected to fail.
