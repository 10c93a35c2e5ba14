# 332. The status says sound, though one zone's loss would stop a cell

**Open.** A model testing the operator's tools found it.

**How it shows.** After the only server of a third zone was retired, the exit code went from 3 to 0, with two of a cell's servers in one zone.

**Cause,** as the finder read it in the code. The verdict asks whether a better spread is possible, and not whether the present one is at risk.

**What to try.** Count any group with two seats in one named domain. No fix has been tried.

**Test.** `backups/two_zones_are_called_sound` in `checks/finds`, which is expected to fail.
