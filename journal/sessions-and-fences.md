# Sessions and fences

Since 0.8, [a holder's peers](two-servers.md) do the work of the panels and heralds on this page.

**How can a copy be used without a clock, and without asking its owner's leader?** The owner logs who may hold copies, and logs a *fence* before it
writes past a silent holder. Any replica can then show that there is none, and so can a *panel* of four other cells.
[The crate](../crates/copies/src/lib.rs) has the rules.

## The problem

In 0.5 a copy had a lease. A holder that is frozen with its clock can't tell that its lease is over, so each query had the lease renewed before it
used the copy ([frozen clocks](frozen-clocks.md)). That was right: a reader who hadn't written it found no old or torn value. But it cost too much.

- Only a leader could renew, on its one thread, and only a gateway's first thread could ask.
- Each answer woke every waiting thread. Each query then took the mutex on copies and looked its keys up again, six times on average.
  The mutex was held 63% of the time. On 12 servers `tallow` ran at 7,400 queries a second, and at 11,700 with copies *off*.
- A copy from each of 60 owners would need 60 renewals, so a server could never hold a whole set for others.
- An election ended all of a cell's copies, just when its followers most needed the relief.

## What was built

| choice | why |
|---|---|
| **No request names a session.** Each read says up to which entry it knows the cell's fences, and the reply brings the rest. A process keeps one table of 8,192 counters. | The first design had each ping name its sessions. But a gateway's threads share pings, so each would have had to name every holder that any of them might use. And a mirror that answered in a new session would have cost a second round trip. |
| **The channel needn't be reliable.** Each message has a place. Revocations are repeated until answered, and a grant below the last answered place is ignored. | Messages between servers may be lost or reordered. Numbering without gaps would have needed a buffer of grants, or the loss of all copies at each gap, as in 0.5. |
| **No read grants a copy.** | A grant in a reply travels on another connection than its revocation. It also kept such reads from reading threads. A fill that would wait for the disk now starts a fetch, and the next one succeeds. |
| **An expiry revokes before it is logged.** | 0.5 let the entry wait in the log. A new leader applies what it finds there before it knows any holder, and a fence behind such an entry would never be applied. |
| **Each reply has its cell's time of day.** | Leaders revoke a second before an expiry. But if the leader was frozen too, a follower may answer a ping first. The holder's own clock can't be asked. |
| **A session leaves a roster only by an empty list,** which the leader asked for. | A holder's own goodbye could come late, after it had joined again. |
| **Panels are cells `4n` to `4n+3`.** A sealed cell says that its panel is retired, and leaders skip a panel once the map has removed one of its cells. | Nothing new is stored in the map, and no two maps can disagree. |
| **Silence is counted in ticks of 25 ms,** and eight end a session. | A leader that was itself paused counts one tick, and so fences nobody. |
| **Each replica tells connected holders of a new leader.** | The new leader's writes wait until they have called it. Their own search could take 200 ms, which is a fence. |
| **A fenced holder keeps its bytes,** and asks again by version. | With panels, one cell's fence ends the copies from all. |

A recovery needs no new rule. Giving up four cells already takes the operator's word that they are off, since four could pass [the guard](the-guard.md).
A roster's entries name their generation, and a leader of a later one drops them.

## What failed, and what was left out

- **250 ms of silence was too long.** A commit across cells waits once for its Prepares and once for its Decide, which took 506 ms. It is now 200 ms.
- **The asked cell doesn't call the holder first.** That was to keep a leader which is cut off from fencing everybody. It can do so only once, since the holders
  can't join its roster again, and each then pays one request for each 128 copies. Measure this again when holders have gigabytes.
- **Routers that trust clocks ping for copies too.** To spare them that, every fence would have to outwait a lease, and the leases would stay.
- **Random faults hardly test panels.** A busy router hears of a fence from the first cell that has it, whatever the rule says. With 8 cells, the bug that saves no fence in
  other panels was caught in 1 of 100 seeds, and the one that hears a quarter of a panel in none. The simulation now freezes a holder as its copy is revoked, cuts it from the owner,
  and has it read everything as it wakes.

## What it costs

**It has not been timed on a quiet machine.** These are medians of two runs on four cores that other work was using, before a check asked only one peer. The two builds didn't alternate,
and twemproxy's own rate differed by a third between them, so only the packets and wake-ups say much.
They are for `builtin:tallow,scale=0.03,hours=1` on 24 servers, with 32 waiting clients.

| | queries a second | packets a query | wake-ups a query |
|---|---|---|---|
| leases | 2,253 | 26.2 | 14.6 |
| leases, trusting clocks | 2,940 | 14.1 | 6.9 |
| fences | 2,055 | 21.4 | 10.2 |
| fences, trusting clocks | 2,597 | 15.5 | 7.5 |

So the default had 0.79 of the trusting rate, short of the 0.9 that we want. Afterwards a query stopped waiting for the mutex on copies unless one of its own keys is being refilled,
which hasn't been measured. It still waits for it to choose what to ask a mirror, and when 2,048 reads are uncounted.

## How it is checked

    cargo run --profile checked -p huddle-fault-sim -- --bundles --freezes --ambushes --seeds 40 --plant BUG

| rule | planted bug | seeds of 40 with a wrong answer, when mirrors were the holders |
|---|---|---|
| a grant waits for the roster | `GrantBeforeRoster` | 3 |
| an overtaken grant is ignored | `TakeLateGrant` | 30 |
| a new session uses nothing of the last | `UseCopyOfEndedSession` | 22 |
| no grant while a change is on its way | `GrantWhileChanging` | 38 |
| a new leader takes everybody to hold everything | `ForgetHolders` | 12 |
| a list undoes no later grant | `ListUndoesGrant` | 1 |
| a silent holder is passed only by a fence | `DismissWithoutFence` | 27 |
| unapplied fences are shown | `HideUnappliedFence` | 1 |

`FenceMissesPanel` and `TrustPartOfPanel` need `--panels` and no `--bundles`, and then show in 2 seeds of 100. Scripts in `node/tests/cluster/sessions.rs` catch `HideRetirement` and `ExpireWithoutRevoking`.

## What a tester found

A tester who hadn't written this recorded about 900,000 requests in 25 runs on 3 to 54 servers, under kills, freezes, cuts, drains and recoveries. None was old or torn, though answers during a recovery weren't judged.
Its rig caught four of five planted bugs, and missed `UseUnconfirmedCopy` in its one try. Two costs showed, and both are [now mended](holding-bundles.md).

- **A gateway that stops cleanly doesn't end its session.** While a whole panel is down, restarting one blocks writes to its keys. It should leave the rosters as it stops.
- **Each cell finds out for itself that a holder is silent.** So `FLUSHALL` took 2.6 s on 18 cells, against 0.4 s, and 20 pipelined `RENAME`s took 2.1 s.
