# 250. The holder of a replaced certificate stays connected

**Fixed.** A model testing eviction, users and publishing found it.

**How it showed.** 30 s after the guide's three steps, a gateway with only the old certificates still read and wrote.

**Cause.** A certificate was judged only in its handshake.

**Fix.** Each connection keeps the other end's chain. After a reload it verifies that again before it passes another byte, in either direction and at either end. Closing all connections at each reload would have been shorter, but would have cut the cluster three times for one replacement.

**Tests.** `caches/old_certificate_stays_in`, which fails on 0.6.

**Cost.** One atomic read for each read or write under TLS. At the third step, members reopen all connections that they had opened with the old certificate.
