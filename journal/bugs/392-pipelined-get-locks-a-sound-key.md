# 392. A pipelined `GET` leaves its key locked in a sound cell while another cell is down

**Open.** A model testing other fixes found it. Release 0.6 has it too.

**How it shows.** Two servers of a cell are killed. A client pipelines `INCR` of a key in that cell and `GET` of a key in a sound one, three times, with no `MULTI`. Ten seconds later, reads and writes of the second key still get `UNAVAILABLE` on another gateway. Sent one at a time, the commands leave that key alone.

**Cause.** By the code, `Connection::span` joins consecutive writes, and the few reads between them, in one commit. The dead cell must decide it, so the share in the sound cell keeps its lock. Unrelated pipelined writes should do the same, but that wasn't run.

**What to try.** A pipeline needn't be atomic, so each cell's commands could be a commit of their own, if their order can be kept. No fix has been tried.

**Test.** `a_pipelined_read_of_a_sound_key_does_not_wait_for_a_dead_cell` is expected to fail. It shows, in virtual time, that the read joins the undecided commit. The case `commits/pipelined_get_locks_a_sound_key` shows the lock on real processes. It is listed as rare, since its pipeline may come after the gateway has learned of the deaths.
