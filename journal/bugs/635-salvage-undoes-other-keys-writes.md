# 635. A salvage around a bad value undoes other keys' writes, and doesn't name them

**Fixed.** A model testing the fix of [bug 584](584-bad-value-costs-its-cell.md) found it.

**How it showed.** A script read `product` and set `balance` from 5 to 1000, and `INCR` made that 1001. After a salvage whose plan named only `product`, `balance` was 6, which it had never been.

**Cause.** The salvage deleted the damaged key before the end of the log was applied. An entry that expected its version then conflicted, and later entries built on the wrong state.

**Fix.** The salvage goes through those entries in order, and empties each commit that relies on what a lost key held (`state/src/bad_values.rs`). The keys of that commit's steps count as lost from
there on, and the plan names them. Each keeps a value that it once had. A write that doesn't depend on the old value, such as a plain `SET`, still runs. So do all commits that name no lost key.

| option | why it lost |
|---|---|
| Keep the stand-in, whose head has the version, and delete it after the end of the log | It would keep writes that only checked the version, and is the better design. But it needs a stored list of condemned keys, and still needs this fix for steps that read the value. There was no time to test both. |
| Cut the log at the first such entry | It loses unrelated writes. |

**Cost.** The writes that relied on a damaged key are lost, though the disk has them. In the case, `balance` goes back to 5. The plan also names a key that such a commit only read by a step, or that was overwritten later.

**What is left.** By the code, a voided deletion leaves its bytes in the cell, so in a cell that is nearly full a later write may not fit, and isn't named. We haven't tried that.

**Test.** `finds/salvages/bad_value_undoes_other_keys_writes.py`.
