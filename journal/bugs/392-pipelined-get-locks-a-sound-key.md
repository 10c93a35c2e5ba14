# 392. A pipelined `GET` leaves its key locked in a sound cell while another cell is down

**Partly fixed.** A model testing other fixes found it. Release 0.6 has it too.

**How it shows.** Two servers of a cell are killed. A client pipelines `INCR` of a key in that cell and `GET` of a key in a sound one, three times, with no `MULTI`. Ten seconds later, reads and writes of the second key still get `UNAVAILABLE` on another gateway. Sent one at a time, the commands leave that key alone.

**Cause.** `Connection::span` joins consecutive writes, and the few reads between them, in one commit. The dead cell must decide it, so the share in the sound cell keeps its lock. Unrelated pipelined writes and scripts did the same.

**Fix.** A commit that only joins commands says which of its steps are one *unit*. When its outcome is unknown, the router drops every prepared share that holds only whole units. Their commands have been answered with `UNKNOWN`, and simply never take effect. If some unit spans cells, the keys of lone commands get shares of their own. Scripts that have touched one key are one unit.

**What lost, on paper.** A commit for each cell, sent side by side, breaks a pipeline's order. Sent one after another, a thousand writes would wait for hundreds of syncs. Asking the deciding cell for a sign of life first only narrows the moment.

**Tests.** `a_pipeline_leaves_no_key_locked_for_a_command_of_one_sound_cell`, `a_pipelines_commit_says_which_steps_must_take_effect_together`, and the case `commits/pipelined_get_locks_a_sound_key`.

**Cost.** Of several pipelined commands that all got `UNKNOWN`, a later one may now be applied without an earlier one. The keys stay locked for one deadline. A pipeline that mixes lone commands with ones of several cells takes up to two shares in each cell.

**Choosing the deciding cell.** The cell that the most commands of several cells need now decides, where the highest did. So a pipeline with one `MSET` or transaction, or with several that have a cell in common, locks nothing for a cell that those don't need.
Such commits no longer take their locks in the cells' order, and rely on their ranks, as those of three cells do. The test is `nor_for_its_only_command_of_several_cells`.

**What is left.** If those commands have no cell in common, one on *sound* cells stays locked when the deciding cell dies. Dropping its shares isn't safe, since one of their cells may have heard the verdict by another path.
Those cells would first have to log that they will take no verdict, and agree that none has. Ending the batch at such a command would be safe, but a pipeline of `MSET`s on a large cluster would then wait for two syncs each. Neither was built. `nor_for_a_command_of_several_sound_cells` is expected to fail.

The reads between the writes of that one batch fail too. Asking again could show what followed a later write of the pipeline. The prepared shares have their values, but those aren't passed on with an unknown outcome.
`a_pipelined_read_of_a_sound_key_does_not_wait_for_a_dead_cell` is expected to fail.

**What 0.6 promised.** Its manual called consecutive writes "one commit, so they wait for the disks once". They were never atomic: a batch ended wherever a packet did, and a command failed alone. Each write is still whole or absent, and none takes effect after a later one.
