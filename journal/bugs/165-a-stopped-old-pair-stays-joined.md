# 165. Two old disks join although they have heard the third

**Closed in 0.6** (see the end). **Fixed in part in 0.5.** Found by the simulation: seeds 7201074 and 7215189 with `--wide`, at `08aba5d`. It came with the rules for old programs in [bug 9](09-two-old-disks.md).

**How it showed.** During an upgrade the third stopped two backups, by saying that both are being excluded. They joined all the same, though they could form no quorum.
A script then showed a lost write. If only one of the two hears the third, nothing stops them, and they served their old values, though the third was up and had answered with a later log.

**Cause.** Beside an old program the third hides its return, and sends a suspect nothing but welcomes. So it gives no [echo](../rejoining.md#during-an-upgrade).
Its answer was dropped as a dead server's, and by the pair's own records it was excluded. And nothing read the third's stop as a reason not to join.

**Fix.** A replica doesn't go on without an excluded peer that has lately answered with a later log. One that the third has stopped leaves, and joins again only after the override, or once all three count each other
(`held_back_by` in `crates/replica/src/replica/old_programs.rs`). The status names the third.

The second seed now ends in the wait that bug 9 describes. The simulation's operator ends that as the guide says, and every answer is then checked.

If the only one that heard the third ran 0.4 or 0.3, the pair still served. A tester of the core showed that on real processes. The third then has one suspect, which may be a lone backup.
But a backup that hears a sound partner learns better at once, and one that hears none is no quorum. So if it is still suspect after 1.2 s, and the third doesn't hear its partner,
the third says that this one alone is being excluded (`stop_lone_suspect`). It passes that on, and its partner stops counting it.
A pair of which the third has excluded the other is [bug 9](09-two-old-disks.md).

**Test.** `stopped_pairs::` in `crates/replica/tests/group`, the seeds, and the case `only_the_old_disk_of_0_3_hears_the_third`.

**Cost.** If an excluded server answers with entries that both others lack, and dies at once, a restarted partner waits up to 6 s more. No new message or field.
A lone backup that was stopped so counts again only once the other two hear it and each other.
A stopped server that runs an old program stays joined, and is no quorum. If the third falls silent before it has stopped the two, they go on after 6 s, as in bug 9.

**Still open.** Two backups that both run 0.3 join at once, and elect a leader before those 1.2 s are over. If the third hears only one, they serve old values for about a second, and may confirm writes that are lost.
A tester of the fix saw those values in 4 of 4 runs on real processes, and none without the cut, or under 0.4. `stopped_pairs::nor_do_two_that_join_at_once` is expected to fail.
No fix can close this: 0.3 doesn't wait for an excluded third, so any stop races with its election. A shorter delay would win more often, but would also stop a lone backup that was about to learn better. We didn't try that.

**What failed.** We let the third stop the pair on a lone suspect whose last entry is of a later term than the third's own. That proof comes only once the two have elected a leader:
on real processes they still gave the old value before they stopped, in 2 of 3 runs. By argument, it also misses a third whose term is as high as theirs, and a late welcome from before an ordinary readmission
looks the same to a third that hasn't caught up. That would stop a sound pair, until all three hear each other. It was left out.

**Closed.** What was left needed two servers of 0.3. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.
