# 460. A copy that waits is sent after its permit's minute has begun

**Fixed.** The fault simulation found it at `037274cb`, in seed 0 of `--workload transactions --freezes --ambushes --bundles`. We didn't try to show it on real processes.

**How it showed.** With a budget of 4, four items moved in a minute that also had four copies for a bundle. Those copies had been paid for over two seconds before they were sent.

**Cause.** A leader reported a permit as spent once it had handed the copies to its grantor. But a copy waits there for its holder's answer, for the disk, or for a commit to unlock its item. The permit began to cool meanwhile, so its next use came less than a minute after the copy.

**Fix.** A report leaves out the permits of the copies that still wait. A lower capacity waits for a silent holder if any cell holds a permit, since one that is half used is not reported yet.

**Test.** `bundles::the_minute_of_a_copy_that_waits_begins_only_once_it_is_sent`, which fails without the fix. The seed passes at that commit with only the fixes of the budget added.

**Cost.** Such a permit returns later, by the copy's wait and up to a second until the next report. Each report counts the waiting copies.

**Not covered.** A leader that is deposed while it is paused may still send copies when it wakes, after its successor has reported their permits. That is [bug 555](555-deposed-leader-sends-late-copies.md).
