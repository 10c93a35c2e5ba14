# 546. Given-up servers pass their roll call if the recovery's only disks have missed growth

**Fixed.** A model found it by reading the fix of [bug 541](541-roll-call-spares-beside-a-drain.md). No release has it.

**How it showed.** In a scripted test, one server was down while nine cells grew to ten. A recovery reached only that server and an emptied peer. By its map a roll call spared no cell, so it didn't ask for `--others-are-gone`.
The other servers then booted, did without that cell, and served a new gateway.

**Cause.** We had argued that a recovery knows of every started cell, because two servers of each cell have synced it. But an emptied server counts as silenced, and knows nothing.

**Fix.** A recovery that has no cell with two disks, and misses some server, asks for `--others-are-gone`.
If it reaches every server that it knows of, it silences all of those cells. That falls short only if the cluster has since grown tenfold, which the promises now except.
Asking then too would close that case, but every cluster of three that loses two disks would be asked about servers that it doesn't have.

**A second hole,** from the same reading, is akin to [bug 542](542-roll-call-counts-a-new-holder.md). The plan took a peer and a successor that hadn't caught up for a majority, so it awaited no gateway, though the two earlier holders could go on.
Such a successor now doesn't count there either. We showed the plan's mistake, but scripted no wrong answer from it.

**Tests.** `crates/node/tests/cluster/other_maps.rs`. They catch the planted bug `CountOnNewcomers` in both places. The simulation doesn't.
