# 394. With both standing heralds down, a write waits up to 2.2 s for one silent holder

**Fixed.** A model testing [the bound on fences' work](../fence-storms.md) found it. That change (`85cbcc72`) caused it, and no release has it.

**How it showed.** Cells 1 and 5 of eight were down, and one holder was paused. In two runs, 5 and 4 of 30 writes in sound cells waited over 0.7 s, where 0.5 s are promised. With cells 1 and 6 down, none did.

**Cause.** A repeated report also went to a pair of cells that the time of day picked. With eight cells, that was the standing pair one time in four.

**Fix.** The other pair is picked from the cells that aren't standing heralds, and moves on at each repeat. The time of day plays no part.

**Test.** `each_repeat_of_a_report_reaches_two_heralds_that_have_not_been_tried` in `copies`, and `bundles/dead_heralds_delay_fences` in `checks/finds`. In one run after the fix, the 30 writes waited 0.38 to 0.51 s on a busy machine, and 0.22 to 0.32 s in the control. So this fault leaves no slack under the promise.

**Cost.** It sends no more than four reports at a repeat, as before. With both standing heralds down, a write still waits for the first repeat, and for the second if the next pair is down too.
