# 208. A huge tag gets `FULL` though the cluster has room

**Partly fixed.** It came with [tags](../tags.md#a-huge-or-a-hot-tag).

**How it showed.** Three cells were sent half of their joint capacity under one tag, at ten keys a second. New keys were refused once one cell was full.

**Cause.** A new key starts at its home, and a tag has one home. A cell makes room only by moving out items that are cold, and a written item stays warm for up to ten minutes.

**Fix.** A cell is *pressed* if what writes added since its last report would fill it within three more. It then sends warm items away too, those that weren't gathered first.
At first it sent at most 256 for each report, so 800 keys a second still met `FULL`. It now sends up to 2,048, which is the default budget of 16 servers.

**Still open.** Each item costs a permit, so a load that is faster than the move budget, or than those batches, still outruns it. And the home keeps a pointer for each, so tiny items free nothing.
A whole cure gives new keys another home, and [that has a price](../tags.md#a-huge-or-a-hot-tag) for every read of them. It wasn't tried.

**Tests.** `tags::a_tag_can_outgrow_its_cell_in_a_bulk_load`, which was an expected failure, passes unchanged, and `it_can_do_so_as_fast_as_the_move_budget_allows` fails with the smaller batches. `tags::so_can_a_tag_of_tiny_items` is expected to fail.

**Cost.** A cell that writes are filling may break up read groups, from 92% of its capacity on. Its leader then reads up to 4,000 headers in one turn.
