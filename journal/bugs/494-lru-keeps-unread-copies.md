# 494. With bundles, LRU keeps keys that nobody reads, and evicts those that are read

**Fixed.** A model found it by running a cache on real processes.

**How it showed.** A cache on 24 servers had room for about 4,100 keys. Eighty pages of 50 products were read forty times, and never again. Then 1,600 sessions were each read once a second.
Over 15,800 of the last 16,000 reads missed, and about 3,450 products stayed. With panels off, none missed.

**Cause.** Any key with a copy counted as the warmest, since its readers may never come to its owner. A server keeps an unread copy for an hour.

**Fix.** Under LRU, servers and gateways [tell owners which copies were read](../reads-of-copies.md), once a second. A key that has been chosen gets no new copies.

**Tests.** `copies_in_caches::` in the node's tests, for both kinds of holder, and for keys that are read only through copies. `KeepUnreadCopies` plants the old rule.

**Cost.** Under LRU, one message a second from each holder to each owner whose copies it read. Under any policy or none, two more bytes for each copy at its owner.
