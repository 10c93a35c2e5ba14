# 392. A pipelined `GET` leaves its key locked in a sound cell while another cell is down

**Partly fixed.** A model testing other fixes found it. Release 0.6 has it too.

**How it shows.** Two servers of a cell are killed. A client pipelines `INCR` of a key in that cell and `GET` of a key in a sound one, three times, with no `MULTI`. Ten seconds later, reads and writes of the second key still get `UNAVAILABLE` on another gateway. Sent one at a time, the commands leave that key alone.

**Cause.** `Connection::span` joins consecutive writes, and the few reads between them, in one commit. The dead cell must decide it, so the share in the sound cell keeps its lock. Unrelated pipelined writes and scripts did the same.

**Fix.** A commit that only joins commands says which of its steps are one *unit*. When its outcome is unknown, the router drops every prepared share that holds only whole units. Their commands have been answered with `UNKNOWN`, and simply never take effect. If some unit spans cells, the keys of lone commands get shares of their own. Scripts that have touched one key are one unit.

**What lost, on paper.** A commit for each cell, sent side by side, breaks a pipeline's order. Sent one after another, a thousand writes would wait for hundreds of syncs. Asking the deciding cell for a sign of life first only narrows the moment.

**Tests.** `a_pipeline_leaves_no_key_locked_for_a_command_of_one_sound_cell`, `a_pipelines_commit_says_which_steps_must_take_effect_together`, and the case `commits/pipelined_get_locks_a_sound_key`.

**Cost.** Of several pipelined commands that all got `UNKNOWN`, a later one may now be applied without an earlier one. The keys stay locked for one deadline. A pipeline that mixes lone commands with ones of several cells takes up to two shares in each cell.

**What is left.** An `MSET` or a transaction on several *sound* cells stays locked if it shares its batch with a command of the dead one. Dropping its shares isn't safe, since one of their cells may have heard the verdict by another path. Those cells would first have to log that they will take no verdict, and agree that none has. That hasn't been built. `nor_for_a_command_of_several_sound_cells` is expected to fail.
