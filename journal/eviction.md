# Eviction

## The problem

Once a cache had filled the cluster, orders got `FULL`, while the status said "healthy".

## The design

An eviction is a delete in the log that depends on the item's version, proposed once its copies are revoked. So it needs no rule that expiry doesn't have.
The simulation's `--evicts` lets any item with an expiry vanish, and checks that none comes back. Nothing here was timed, and no hit rate was measured.

| question | chosen | rejected, on paper |
|---|---|---|
| When? | In the background, beyond 90%. A write that doesn't fit is told to try again if eviction can make room. [What calls for eviction](what-calls-for-eviction.md) has the rules. | Evicting inside the write's own entry. It can't revoke the victims' copies first. Evicting only in the background lets a burst fail an order. |
| Which keys? | If any database is marked as a cache, only those. | Any key with an expiry as well. A lock has one. |
| How is use known? | Replicas tell the leader the hashes that they served, only while the policy needs it. The leader keeps the log's index at each read, which compares with a version. | A time in each record, which makes reads into writes. The ledger's evidence, which leaves out reads without a summary, and stops under `--placement hash`. |
| How are victims found? | 1,024 records in the order of their hashes, of which the coldest fifth may go. | A window of the index of expiries. Its neighbours have the same age, so the coldest of them isn't cold. |

The first version would have evicted the hottest keys first, since copies answer their reads and the owner sees none. An item that has copies now counts as in use.

`maxmemory` only says where eviction starts. Making it a capacity would fail, since a capacity can't be lowered below what a cell has ever held.
The `lfu` policies are refused rather than treated as `lru`. No count of evicted keys is kept yet.
