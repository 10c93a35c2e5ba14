# How can all servers answer for a key or a group that is written all the time?

**It gets no copies. Any server answers for it by a *look*: a read of the owner that all waiting queries share, through one forwarder for each 20 servers.** `crates/cell/src/hot` has the rules.

## The problem

A write to a copied key cost its leader four messages for each holder. With 400 holders and 30 writes a second that is 48,000 a second, so a limit cut the holders down to 16, and the readers went to those or to the owner.
A group that took a third of all queries and writes had no cure at all: its one holder filled, its queries scattered, and the cluster collapsed.

The aims were that such a key costs no server over 7,000 messages a second, that its owner gets under 1% of its reads, and that a death delays no read by 50 ms. Beside such a group no other query may fail, and after 2 s no server
may have over twice the mean visits.

## Rounds or looks

Our design was to keep the copies, and to revoke them in shared *rounds* through forwarders. It named looks as the fallback. **We built only the fallback, so this choice is argued, and not measured.**

- A round lasts until the slowest of 400 holders has answered. On [the machines that we had](large-run.md), one round trip in a hundred takes 36 ms and one in a thousand 61. With the commit, a round is then about 70 ms, and 30 writes a
  second leave the copies valid almost never. Reads would wait for the round, and so would writes.
- The design gave a round up after 20 ms, but only once for a write. Nearly every round would then be given up, and a death in the second one stops all readers until the fence.
- A look waits for one server of the owner, and a write waits for nobody. It needs no session, list or fence, so an election changes nothing.
- A group needs no holders to be bought: all servers can answer at once, where rounds needed eight doublings.

The price is that *every* read of a hot key waits for four more hops, the owner's check, and two intervals of up to 10 ms. So a key is hot only while it hurts, and copies serve the rest.

## What was built

| question | choice | why |
|---|---|---|
| When is a key hot? | Its leader sends 1,500 revocations a second, and 500 are for it. Or a full server has it in over half of its reads, and it or its group is written. | Those are the two places that fill. A key that one client reads and writes on an idle cluster must not get slower. |
| Who must know? | Only routers, by a sign that lasts 2.5 s. They name the hot keys in their reads. | Telling servers would have needed 400 signs for each key. |
| When does it cool? | When the looks or the writes are few. Routers then send a growing share of its reads to the owner, over 8 s. | It has no copies by then, and the owner must buy some. |
| How does a group gather? | Each look votes for the cell that has most of its read's hot keys, if any has. | One look then gives the whole group, as of one instant. A best-seller is read with the group in only a third of its reads, and stays. |
| What is a snapshot? | The items of a read's largest look held together with all that the server had when the read came. The others go by their stamps. | |
| What does a new leader do? | Its batches of revocations are 0.5 ms further apart for each holder that has sent no list. | That bounds them at 4,000 messages a second. On 400 servers a write may wait 0.2 s for it, until the lists have come. |

`Dropped` now says which new values the holder wants, so a write to a copied key costs three messages for each holder, and not four. The limit on holders is gone. The placement simulator has no looks, so it now charges a hot key all its revocations.

## What it gives

These are single runs of [the large run](large-run.md), in virtual time, and no answer was wrong.

    cargo run --release -p huddle-large-run -- --gateways 120 --workload steady --scale 0.3 --moves 0 --value-bytes 16 \
        --rates 2:24000,7:24000 --hot-key 2+5 --hot-writes 1000 --dead-forwarders 4+3 --dead-leader 5+2 --step 1

| 399 servers; 6,000 reads and 1,000 writes a second of the key | its queries: p50, p99 in ms | others that failed | its reads at the owner's three servers | looks a second | in a server: p99, most in ms | busiest server's messages for copies and looks |
|---|---|---|---|---|---|---|
| the first second | 59, 631 | 0 | 23% | 2,064 | 96, 136 | 1,586 |
| the second | 54, 194 | 0 | **1.20%** | 2,206 | 95, 115 | **1,538** |
| the forwarders of one zone die | 59, 819 | 0 | 1.35% | 2,226 | 117, 185 | 1,633 |
| then the owner's leader dies | 354, 811 | 0 | 0.76% | 2,890 | 467, 565 | 4,401 |
| the second after | 53, 186 | 0 | 1.17% | 3,629 | 111, 210 | **5,037** |

With 30 writes a second and no fault, before the last fix below, the owner had 1.2 to 1.8%, and the busiest server 1,729 to 2,288 messages. But 26 other queries failed in the first two seconds, and we haven't traced them.

Three servers of 399 are 0.75%, and they answer for the key whenever they are visited for a set. The looks are reads of the owner too, and aren't in that share. Their number is bounded by the intervals, but we didn't run 75,000 reads a second.
The deaths added 70 ms to the longest wait in a server. Those servers also held bundles, whose queries made the p99. While the owner has no leader, nobody can answer for a key with a write in its log. With all other messages between servers, the busiest had 6,700 to 9,100 a second.

    cargo run --release -p huddle-large-run -- --servers 48 --gateways 48 --scale 0.05 --moves 0 --rates 1:4500,6:4500 --loud 2+4 --step 1

| 48 servers; a loud group, in each of its seconds | visits for each query | p99, ms | failed | busiest server's visits over the mean |
|---|---|---|---|---|
| before this change, with gateways' own copies | 4.7, 6.9, 12.6, 12.3 | 311, 432, 569, 561 | 0 | not counted |
| looks, before the last fix below | 4.4, 3.4, 2.8, 2.8 | **1,229**, 598, 214, 204 | 8 of the group's, in its first second | 3.1, 1.7, 2.2, 2.1 |

Without the group, best-sellers' owners had 2.1 to 2.3 times the mean there. So looks end the group's cost, but its first second is worse.

### A loud group on 99 servers

As first built, looks made this worse. The figures above are from before the three changes below.

    cargo run --release -p huddle-large-run -- --servers 99 --gateways 100 --scale 0.4 --moves 0 --rates 2:9000,7:9000 --loud 3+4 --step 1 --seed 1

| failed of 36,000 queries, with the others' in brackets | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| before looks, with gateways' own copies | 2,540 | 2,225 | 8,063 |
| looks as first built | 18,034 (7,133) | 64 (0) | 9,054 (3,764) |
| the same, but no busy server finds anything hot | 13,820 (4,820) | 188 (20) | 2,941 (1,282) |
| a scattered group stays so, and has fewer looks | 6,123 (1,673) | 65 (0) | 4,209 (1,494) |
| and its sign doesn't wait until its holder seems busy | **0** | **32 (0)** | **868 (439)** |

The runs are chaotic, so a difference of under two times means little. We chose among the variants on these three seeds, and ran no others, nor 399 servers. The rest is [bug 539](bugs/539-loud-group-fails-other-queries.md).

Traces of single queries showed the causes. The group is a bundle of about 200 items with 33 owners.

- **The sign came late.** The holder's network was 89% full while its CPU was at 41%, and only a busy CPU had reads sampled. Replies were 0.3 to 0.5 s late by then. A server now also samples after a wide read, and announces a written group of which it sends
  120,000 items a second. The price is that such a group gets the slower looks even where its holder has a fast link, and could have coped.
- **Gathering did harm.** The items were ordered into the full holder's cell, whose leader had half the speed in seed 1. Queries chased redirects through five rounds. Not gathering took a run of 3 s from 11,882 failures to 5,200 by itself.
  Now items only join a cell that has most of their group. A scattered group pays for that while it lasts: in seed 2's last second the p99 is 423 ms, where it was 199, and the busiest server has 2.9 times the mean visits, where it had 2.1.
- **All servers looked at all owners, and repeated looks early,** with 236,000 messages a second. A scattered group's reads now go to as few as an eighth of the servers, and its looks are repeated after 150 ms. With the gathering still on, the first took 18,428 failures
  to 16,688, and both to 15,907. Those servers are always the first cells', so several such groups would share them.

These didn't help. [The patch](runs/loud-group-trials.patch) has the first four.

- Not going round a full holder for a set that the router reads often changed no figure. The visits to owners that we traced came after a reply, and not in the place of one.
- Leaving lent items out of `Heat::note_read` left 11,201 failures of 18,428.
- Gathering after 2 s only put the harm off: 11,153, 76 and 8,602, against 8,947, 40 and 4,481 without.
- Longer intervals, more draws, no doubts about signs, and fewer fences each changed less than the noise.
- While one visit is open, other hot keys that become ready go to their owners. Drawing a server for those too gave 76, 0 and 1,311.

### On real processes

A model that didn't write this ran 9 to 15 servers of a development build with lowered thresholds, so that owners answered 300 to 800 looks a second. It judged 39,000 reads beside 6,800 transactions and scripts, with expiries, deletions, flushes,
moves, an added and a drained cell, and killed and paused servers. None was stale or torn, apart from half-done flushes, which are allowed.

A query's servers waited for leave out a look's forwarder, and the owner's two servers. For a scattered group that is most of the cluster.

## Why only a full server now turns a group hot

The figures above come from two earlier rules: a server that was half busy was enough, and so was one that sent 120,000 items of a large group a second.
On real processes those turned groups of `bazaar` hot, whose holder had coped. Their reads then waited for shared looks at 16 cells, and [the rate fell to a third](runs/0.8-reads-again.md).

These runs had 48 servers and 64 clients in a closed loop, on a quiet machine of 32 cores, built without LTO. No answer was wrong.

| what turns a group hot | queries a second | p99, ms |
|---|---|---|
| either earlier rule | 4,169 | 127 |
| only a server that is half busy | 4,187; 4,101 | 127; 128 |
| nothing, though single keys still do | 10,730; 10,134 | 29; 29 |
| nothing, and no key either | 10,306 | 29 |
| *on a noisier host, with three new seeds in turn:* either earlier rule | 3,420; 4,136; 3,025 | 127; 125; 129 |
| **only a server whose cutoff holds reads back, or that has no CPU left** | 7,742; 9,786; 5,577 | 37; 33; 47 |

A server that is half busy still turns up to three keys hot, which the hot key of the large run needs. That came after these runs. [Both rules were tightened later](the-main-jobs-rate.md#what-each-change-gains).

**The price is that the loud groups of the large run no longer turn hot.** Their queries go round the holder before its cutoff has fallen. On 48 servers no query fails, but the group doesn't spread.
On 99, seed 1 fails 6,357 queries, against none with the earlier rules and 2,540 before looks. The detours themselves may be the better sign, since they show that a holder doesn't cope. We didn't try that.

## What failed

All of these showed in traces of the large run, with 48 to 399 servers.

- **Routers forgot hot keys for late replies.** Any key that a reply left unanswered counted as one that no look could give. Up to 12,000 a second were forgotten, and their readers went to the owners. Only a redirect says so now.
- **Every group gathered in cell 0.** The first key was the one with the least hash, whose top bits are its home.
- **A slow owner got more looks.** A late forwarder was passed over, though it was only waiting, so that many of a group's servers forwarded: 7,700 looks a second, where 2,000 were meant. Now one is passed over only once another has answered first, and
  three unanswered looks hold the next back.
- **A group that was still scattered doubled all servers' messages.** Each of 33 owners got as many looks as the one owner would. Reads that need many owners now share their looks for up to twelve intervals.
- **Queries locked the group while it moved.** A moved item has no history, so up to a tenth of all queries came to their last attempt, and took locks in 16 cells. They now pause instead, as they do when stamps are lacking.

- **A late look made a sound holder seem slow.** During the owner's election, whole sets went on to their owners, for the one hot key that was read with them. Such a read now goes on without its look after 0.1 s. That took the failed queries of the run above from 9,680 to none.

We didn't measure the others apart.

## Planted bugs

    cargo run --profile checked -p huddle-fault-sim -- --bundles --looks --freezes --plant BUG

With `--looks` one revocation makes a key hot. Forwarders crash, freeze and restart, and a fifth of the looks' messages are up to 60 ms late.

| the rule | its bug | seeds that caught it |
|---|---|---|
| a look answers only those who came before it left | `JoinEarlierLook` | 2 of 12, with `--workload transactions --hot-keys` |
| and only its own askers | `TakeOtherLook` | 5 of 6, with `--ambushes` |
| the owner answers as it would a checked read | `LookWithoutCheck` | 3 of 6, likewise |
| only the same version is called so | `TakeAnyVersionForSame` | 5 of 6, likewise |
| two looks' items didn't hold together | `MixLooks` | 3 of 50, with `--workload transactions` |
| nor did those that came meanwhile | `JoinLookWithLaterItems` | 2 of 50, with `--reads-items` too |

Two conditions have no planted bug: that no commit on the item relies on an expiry, and that both ends have the same losses. A look carries no proof of a move, so it finds a moved item only once that has been settled.
