# 208. A huge tag gets `FULL` though the cluster has room

**Open.** It came with [tags](../tags.md#a-huge-or-a-hot-tag).

**How it showed.** Three cells were sent half of their joint capacity under one tag, at ten keys a second. New keys were refused once one cell was full.

**Cause.** A new key starts at its home, and a tag has one home. A cell makes room only by moving out items that are cold, and a written item stays warm for up to ten minutes.

**Not tried.** A full cell could move warm items too. But each costs a permit, so a bulk load would still outrun that, and the home keeps a pointer for each, so small items would free little.
A real cure gives new keys another home, and [that has a price](../tags.md#a-huge-or-a-hot-tag) for every read of them.

**Test.** `tags::a_tag_can_outgrow_its_cell_in_a_bulk_load`, in `node`, is expected to fail.
