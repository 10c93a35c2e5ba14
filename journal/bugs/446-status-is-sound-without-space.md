# 446. The status calls a cluster sound while its disks are short of space

**Fixed.** A model testing the operator's tools found it.

**How it showed.** All three servers said `NEEDS-SPACE`, and new keys got `FULL`. `huddle status` exited with 0, which means that all is well.

**Cause.** The verdict went only by which servers were ready.

**Fix.** It is `at-risk` while any server's disk is short of space.

**Test.** `tools/status_is_sound_without_space` in `checks/finds`.

**Cost.** None.
