# 92. `init` on three emptied hosts founds a second cluster, in which saved keys are absent

**Open.**

**How it showed.** A cluster grows from three servers to six. The first three come back empty while the others are down, and `init` is run again.
The others return with a saved key on their sound disks, and a new gateway reads it as absent. With `--founders 6`, `init` failed, and no answer was wrong.

**Cause.** Nothing on the three machines can tell this from a first founding.

**Fix.** None yet. It needs knowledge from outside, such as a cluster's id that gateways must be given.

**Test.** `init_founds_a_second_cluster` in [`admitted.py`](../../checks/faults/0.4/admitted.py), which fails on `6001281`.

**Cost.** None so far.
