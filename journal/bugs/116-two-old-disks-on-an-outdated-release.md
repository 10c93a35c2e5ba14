# 116. Two old disks go on beside the third, if they run a release that the cluster has left

**Fixed.** Found by the fault simulation.

**How it showed.** Seed 2034606 of the simulation with `--wide`, at `58d6a1b`. Two folders of a cell are restored from before an upgrade to the made-up next release, and so is their program.
They go on without the third, which is up, as are their witnesses.

**Cause.** Servers whose formats don't suit each other refuse each other's calls. So the pair heard nobody who knew better, and took the rest for dead.

**Fix.** A refused call still shows the caller's cluster and format. A server that sees a format of its own cluster that it lacks stops, as one does that is sent such a map.
A server that refuses an outdated caller calls it back, so that it sees this.

**Test.** `upgrading::two_backups_that_run_a_release_which_the_cluster_has_left_stop`, in `crates/node/tests/cluster`.

**Cost.** A server on an outdated release exits, where it used to keep calling. Programs of 0.4 and 0.3 don't do this, which is a part of [bug 9](09-two-old-disks.md).

**Review.** On real processes under TLS, neither a stranger, a router, an empty server nor another cluster's server can stop a server this way (`security::only_a_server_of_its_own_cluster…`, in `huddle/tests/cluster`).
Without TLS, whoever reaches the peer port can, as they can send any other message.
