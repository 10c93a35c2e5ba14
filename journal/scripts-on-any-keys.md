# Scripts on any keys

[In 0.5](scripts.md) a script could touch one key. Symfony's tags, Magento's cache and most job queues need more, and often find their keys as they go.
With commits that expect versions, the plan is plain: read, run, and commit with the versions seen. Four things were not.

## A key that the run wasn't given

| option | verdict |
|---|---|
| The runner waits while the gateway reads the key | One run, but a round trip for each key. And a runner is held for as long as the key's cell is down, so 16 such scripts stop all others. Not built. |
| The run ends, and begins again with that key | No runner waits. But a loop over n keys takes n reads, and n²/2 commands. Not built. |
| **The run takes the key for absent, and goes on guessing** | Chosen. A loop over a set's members names all its keys in one more run, and one query reads them. Only a chain, where each value names the next key, takes a run for each. |

A guessing run sees a state that never existed, so it may loop or crash where the true one wouldn't. The runner therefore reports, as it begins to guess, what holds if it never answers: "I want these keys".
It may guess for 8,192 commands or 200 ms. Keys that a later run doesn't touch are dropped, and no commit expects them.

## States that never existed

Keys are read from several cells, and at several moments. FoundationDB reads at one version, so a transaction never sees a mixture. Here a run may, and so its *ending* is held back:
a reply, an error, or a passed limit counts only once a commit has shown that all its versions held together. Reading twice and comparing would need no log entry, but an absent key has no version,
and could have come and gone in between.

## The order of times

0.5 promised that scripts on a key take effect in the order of their `TIME`, even those that only read. Its leader kept marks in memory for that, and judged each swap.

| option | verdict |
|---|---|
| The same marks, for shares of a commit | It keeps `WATCH` as it was. But it adds a second kind of conflict to prepare and decide, with a place in each read. Not built. |
| Rely on the locks | They live in a leader's memory, and may be lost. Wrong. |
| **A script that has read `TIME` gives its keys new versions** | Chosen: the cells need nothing new. An absent key is first watched, which gives it a version, and the script then runs again with a later time. |

It costs such a script a second commit when its key is absent, and a script that only reads `TIME` now ends other clients' watches of its keys. They get nil, and try again.
The time stays fixed while a run looks for keys, and is renewed up to three times. So a key may now be [named after the microsecond](bugs/144-script-chooses-its-key-by-chance.md).

## A busy key

With locks alone, a key takes one script for each commit, which is a few hundred a second. So calls that declare the same keys still queue in their gateway, and share a commit.
A group has its oldest call's deadline, which replaces 0.5's answering of each call in mid-wait. If a group fails for anything that one member may have caused, that member, or each, runs again alone.
Locks hold for 50 ms and then twice as long, so a slow script on a busy key now gets its turn. In 0.5 it never did.

## What it costs

`redis-benchmark` against three servers on three cores, in scripts a second, two runs of each alternately. The machine was overloaded, the new program was a dev build and 0.5 a release build, so only the last row's gap means much.

| script | 0.5 | now |
|---|---|---|
| one client, one key | 154, 544 | 239, 138 |
| 50 clients, one key | 1,215, 2,915 | 1,727, 1,362 |
| 50 clients, new keys | 1,330, 2,051 | 1,583, 1,393 |
| the same, reading `TIME` | 1,343, 2,068 | 847, 724 |

The simulation's scripts now take the steps of the real `Attempt`. In its first 150 seeds it found that a query gave out a command's reply after the router's guard had dropped that cell's answer.
In 200 it found that a key which a script made and deleted again was committed as a delete of nothing, which neither a watch nor a script with an earlier time could notice.

## Matching Redis 7.2

The gateway said that it was 7.2, while the comparison ran against Debian's 7.0, so `19.99` was stored as `19.989999999999998` and the check agreed. It now installs 7.2.
Asking that server for its globals showed what else was missing: `bit`, `struct`, `cmsgpack`, `coroutine`, `loadstring`, RESP3, and six functions of `redis`.
Redis prints with Grisu2, which is not always shortest. We use Rust's shortest digits in Redis's layout, and both read back as the same number.
`error({})` crashes Redis 7.2.11, so the comparison leaves it out.
