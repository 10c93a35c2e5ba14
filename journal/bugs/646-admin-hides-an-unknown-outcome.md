# 646. `huddle admin` doesn't say that an order may have taken effect

**Open.** A model testing the operator's tools found it. 0.7 has it too.

**How it shows.** The gateway dies after `add-cell` has gone out. The command says that the address "isn't a gateway's Redis port, or it expects TLS", and the cell is added. A second try would add another.
The manual has such an order say `UNKNOWN`.

**Cause, as read in the code.** `huddle/src/admin.rs` passes on the connection's error, which reads the same before and after an order is sent.

**The fix left to try.** No fix has been tried, for lack of time. Once the order is sent, report any lost connection as `UNKNOWN`.

**Test.** `finds/daily/admin_hides_that_its_order_took_effect.py` is expected to fail. It needs the order to go out within 0.25 s, so it runs only before a release.
