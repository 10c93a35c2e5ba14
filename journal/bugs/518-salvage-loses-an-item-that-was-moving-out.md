# 518. A salvage loses an item that was moving out, and the plan doesn't say so

**Open.** The plan now names the loss, which is no fix. It takes two lost disks of one cell. A model found it while it reviewed [bug 512's fix](512-uncommitted-release-makes-two-owners.md), and it shows without that fix too.

**How it showed.** In a scripted test, a deposed leader logged the release of an item, and that entry was never committed. The next leader cancelled the move. The deposed leader's disk was salvaged, and the item was absent,
though it had last been written 10 s before the time that the plan showed. The plan named only later writes, and items that had moved in.

**Cause.** A salvage commits all of its disk's log, and a release deletes the source's value. The target had dropped its own when the move was cancelled, so there was nothing to take back.
The scripted tests' judge allows the loss of any item that was lately moved, and the simulation's plots had never lined this up.

**So far,** the plan and the manual now name the items that were moving out. **They can still be lost.**

**What would save them.** A source could keep each released value until its move has closed. A salvaged cell would then take back all its open moves by itself, with no `Recall` and no need of room, and would keep them if their target was lost.
But a move would free its source's room only a second later, which drains and relief rely on. That was only argued.

**Tests.** `salvaged_tails::that_item_is_kept` is expected to fail, and its neighbour checks the plan's words. The simulation's judge is unchanged, and doesn't allow this loss. With `--wide --recoveries --tails`, seeds 79 and 332 of 540 met it.

Seed 296 counted 7 moves against a budget of 4, at the instant when the salvaged cell applied the end of its log. So that judge seems to count an uncommitted release as a move. We didn't look further.
