# 509. Servers and gateways panic at their start if a sandbox hides `/proc/meminfo`

**Fixed.** A model testing [the new defaults for memory](../real-proportions.md) found it, and no release has it. Nobody else has checked this fix.

**How it showed.** With `/proc` mounted as systemd's `ProcSubset=pid` mounts it, 0.7 served and the new program aborted. The units in `deploy/` don't set that, but an operator who hardens them may.

**Cause.** The defaults of `--bundle-memory` and `--sign-bytes` ask the `sysinfo` crate for the container's limit, and it asserts that it has read the machine's memory first.

**Fix.** A machine that doesn't say how much memory it has counts as having 4 GiB, which gives bundles 0.7's 1 GiB.

**Cost.** A large server in such a sandbox needs `--bundle-memory` to use more. The status says so once that holds the gain back.

**Test.** `checks/finds/edges/start_needs_proc_meminfo.py`.
