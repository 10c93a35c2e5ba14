# 416. A restore's placeholders push earlier keys out

**Fixed.** A model testing the operator's tools found it.

**How it showed.** One restore of items with long keys, on several connections, evicted sessions that had been there before.

**Cause.** A restore asks for its keys' versions before it writes them, which leaves a placeholder for each absent key. Only the writes [were announced](376-restores-at-once-evict.md), so one connection's placeholders took the room that another had measured.

**Fix.** That question is announced too. If there is no room for it, it is asked only if all of its keys exist, so that a complete restore can be run again in a full cache.

**Tests.** `tools/restores_placeholders_push_keys_out`.

**Cost.** In a cluster that evicts, each batch takes up to three more round trips.
