# 494. With bundles, LRU keeps keys that nobody reads, and evicts those that are read

**Fixed.** A model found it by running a cache on real processes.

**How it showed.** A cache on 24 servers had room for about 4,100 keys. Eighty pages of 50 products were read forty times, and never again. Then 1,600 sessions were each read once a second.
Over 15,800 of the last 16,000 reads missed, and about 3,450 products stayed. With panels off, none missed.

**Cause.** Any key with a copy counted as the warmest, since its readers may never come to its owner. A server keeps an unread copy for an hour.

**Fix.** Under LRU, servers and gateways [tell owners which copies were read](../reads-of-copies.md), once a second. A key that has been chosen gets no new copies.

**Tests.** `copies_in_caches::` in the node's tests, for both kinds of holder, and for keys that are read only through copies. `KeepUnreadCopies` plants the old rule. `finds/caches/lru_keeps_unread_copies.py` is the case on real processes.

**Cost.** Under LRU, one message a second from each holder to each owner whose copies it read. Under any policy or none, two more bytes for each copy at its owner.

**Review.** Another model tried `volatile-lru`, four gateways, a policy that was set late, a killed holder and elections in all cells, on real processes. Only unread keys went, and no gateway served one afterwards.
One run did lose 57 read keys, probably because its own `EXISTS` had just used every key, and none did without that. With 4,800 copies that were read each second, the reports cost about 2% of 24 servers' CPU time, which is within the noise.
