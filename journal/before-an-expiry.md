# What must come before an expiry

## The problem

An entry is dated when it is proposed, and seen only once it is applied. In between, a key that it found alive may expire, and a twin of that key may be shown as gone in another cell.
Plain reads had been taught to wait for such an entry ([bug 426](bugs/426-reads-in-turn-miss-a-commit.md)). Testers then showed seven wrong answers on real processes, by other ways of reading and of relying on the time.

## What was built

These are plain fixes. Each bug's file has its options and its cost.

| what was wrong | the rule now | bug |
|---|---|---|
| A bound on faster cells served as the commit's time. | The time is one that a clock has shown. | [560](bugs/560-key-outlives-its-time-to-live.md) |
| Only the entry that relied on an expiry counted as before it. | So do the unapplied entries that it follows. One record of these serves reads, looks, scans and earlier versions. | [561](bugs/561-read-after-expiry-misses-a-seen-write.md), [562](bugs/562-scan-after-expiry-misses-a-commit.md), [563](bugs/563-snapshot-goes-back-past-a-seen-write.md) |
| Followers may lack all of those entries. | A transaction takes locks unless each has notice. | [566](bugs/566-followers-lack-a-seen-write.md) |
| A script's deadline was known only to its router. | It ends the commit's times. | [564](bugs/564-snapshot-goes-back-past-a-script.md) |
| `TIME` was that of a script's reads. | It is an instant at which the script's keys are locked. | [565](bugs/565-script-takes-effect-after-its-time.md) |
| Each cell of a backup had its own time. | All go by the last cut's. | [483](bugs/483-backup-holds-one-of-two-twins.md) |

## What we learned for a redesign

- **A prepared share is the only gate that every reader already passes.** It holds on followers, copies and reading threads, and through elections. Two of the fixes only send a commit that way, and needed no new rule for reads.
  Reliances and notices are a quick path beside it, and bugs 561 to 563 and 566 were all in that path.
- **Locks may cost transactions less than we feared.** We expected bug 566's fix to bring back the limiter that was 47 times slower, and measured no difference on nine servers. Most of its commits there span cells, and take locks anyway.
  So try locks for every transaction near an expiry, and measure a limiter whose two keys share a cell. Notices could go if that is bearable, and if the next point is solved.
- **Commands that only travel together are the hard part.** They mustn't get slower, so they skip the 50 ms and bug 566's locks. But a connection's commands have an order, and a cell can't tell which came from one.
- **A rule for the whole cell is simpler, and slows plain keys.** One limiter always has an overdue entry. So each rule had to go by keys, or hot keys would lose their looks and their earlier versions.
- **A script's instant makes older rules needless.** One that reads `TIME` still watches absent keys first, begins again for late keys, and gives each key a new version. Deleting that would save an entry for each new key, and spare a `WATCH`.
  It was left because the simulation judges those scripts by the order of their reads, and must first judge the times that they see.

## Leads that were only read

- A lone command that finds its key alive ties no earlier entry to the expiry. That matters if an unapplied blind write of several keys has just given the key that expiry.
- A leader's reading threads learn of an entry only when the next reader is published. If the main thread stalls between dating the entry and that, they answer past the expiry without it. Heeding notices there would close this.
- A follower may lack its cell's very first notice, as bug 426's file says.

## Checks

The tests are in `crates/node/tests/cluster/commits/seen_writes.rs` and `script_times.rs`. The simulation's workload of expiries now lets no life end later than the fastest clock allows, which caught bug 560 in 3 of 40 seeds:

    cargo xtask sim --workload expiries --seeds 40 --plant LiveFromForemostTime

Its judge of races still has no scans, backups, `TIME` or writes that a purchase only reads. No model covers any of this.
