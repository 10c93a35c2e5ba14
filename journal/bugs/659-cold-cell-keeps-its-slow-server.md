# 659. A cell that misses its page cache keeps a slow server, and gives no lead back

**Open.** A model testing the operator's tools found it.

**How it shows.** The files of a nearly idle cell are dropped from the page cache, while three queries a second read it. A follower with syncs of 0.5 s still has its seat after 100 s, where it is otherwise replaced after 52 s.
A leader that was stopped cleanly hasn't got its lead back after 40 s, where that otherwise takes 6 s.

**Cause, as read in the code.** `cell/src/health/mod.rs` compares `context.load` with `FULL_LOAD`, which is 900, but `moves/meter.rs` also puts `COLD_BIT`, which is 8,192, into that field.
So one miss makes a server count as full for 30 s. Where the data outgrows the memory, no server ever counts as sound.

**The fix left to try.** No fix has been tried, for lack of time. Mask the bit, as the router does, or keep it in a field of its own.

**Test.** `finds/daily/cold_cell_keeps_its_slow_server.py` is expected to fail. It takes two minutes, and needs a quiet disk, so it runs only before a release. `--lead` shows the lead.
