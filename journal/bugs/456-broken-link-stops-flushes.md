# 456. A gateway that loses its link to one leader can't flush

**Fixed.** A model testing the core found it. [Bug 361's second fix](361-flush-fails-in-plain-use.md) caused it.

**How it showed.** With the gateway's packets to one leader dropped, every `FLUSHDB` failed. A `SET` got through in 1.9 s, and a flush did after that.

**Cause.** A leader hands over when a router reports that it can't be reached. A flush asks on the peer port, of which the router knows nothing.

**Fix.** While a flush awaits a cell's answer, the router reads a record from that cell's leader (`crates/client/src/flush.rs`). A report of the flush's own lost: it would have repeated the router's logic, without its evidence of lost packets.

**Test.** The case `record/broken_link_stops_flushes`.

**Cost.** A slow flush adds ten small reads a second to each cell. A draining cell that is home to no key still isn't asked to hand over.
