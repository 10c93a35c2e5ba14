# 425. A burst of large messages gets `UNKNOWN`, and closes the subscribers of other channels

**Fixed.** A model testing the clients found it. Release 0.6 passed the case.

**How it showed.** 200 clients on two gateways published messages of 1 MB, with no fault.

**Cause.** The hub holds what it sends until a peer has confirmed that it leads. Meanwhile it took any number of messages, and then ended the links for which over 64 MiB waited.

**Fix.** A gateway has at most 2 MiB of messages unanswered.

**Test.** The case `connectors/publish_burst_breaks_other_channels`.

**Cost.** A gateway publishes at most 2 MiB in each round trip to the hub. One that reads more slowly than others publish is still cut off, as a slow subscriber is.
