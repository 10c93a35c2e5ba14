# 401. `import --follow` deletes the keys of a primary that Redis Cluster has lost

**Fixed.** A model testing the operator's tools found it. 0.6 doesn't have it, since it went by counts of keys.

**How it showed.** One of three primaries died, and its slots were given to another node, as `redis-cli --cluster fix` does. The import deleted the only copy of 1,000 of 3,000 keys, and exited with 0.

**Cause.** `History::all_since` took fewer primaries for the end of a resharding, if all that were left were unchanged. So no survey came before the deletes.

**Fix.** A primary that leaves without an heir now calls for a survey. That counts keys by the node that had them before, so one lost node among many can't pass for a few deletes. It waits until every slot has a node.
The keys are judged as after a flush: at most a fifth may be gone, and over a fifth must be unchanged.

**Options that lost.** Asking the old node whether it still runs shows nothing, since one that was paused while its slots were taken comes back as an empty replica, just as after a resharding.

**Tests.** `tools/follow_mirrors_a_lost_primary` in `checks/finds`, in two forms. Both fail without the fix.

**Cost.** One more pass when a primary is removed. If clients delete or rewrite most keys of its last slots just then, the import stops needlessly, and says how to go on.
