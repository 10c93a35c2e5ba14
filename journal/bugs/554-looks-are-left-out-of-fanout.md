# 554. The reported fan-out leaves out the servers behind a look

**Fixed, unless an answer on the way is late or lost.** A model found it while it compared the promises with the brief. It came with [hot keys](../hot-keys.md), and was never released.

**How it showed.** A query of a hot key reported one server. An observer sees its key go to three: the one that was asked, a forwarder, and a server of the owner. The promise had been given an exception for that.

**Cause.** A router counted only the requests that it sent itself.

**Fix.** A forwarder's answer names the owner's servers to which it has sent the look. The asked server adds its forwarders, and its reply names them all, by key. The router counts them, and the promise has no exception.

**Cost.** A reply grows by one byte, and by a few for each hot key. A query of a hot key now reports up to two more servers for each owner, though many queries share those reads.

**What is left.** If a query ends without the answer of a server that had passed a look on, the servers behind that one aren't counted. A router can't learn whom a silent server has asked.
We considered letting the router or the asked server choose the whole way. It would then count too many whenever a server died *before* passing the look on, and those two runs look the same to it. Askers that chose differently would also stop sharing looks.
Only deleting looks would make every report exact, and a hot key would then overload its cell.

**Tests.** `hot_fanout.rs` in the node's tests compares each report with the traffic, and catches the planted `UncountedLook`. Its test in which no look is answered is expected to fail.
The simulation's observer lets a query report a server that it didn't reach only if that was sent a look for one of its keys meanwhile.
