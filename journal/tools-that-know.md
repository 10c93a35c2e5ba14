# Tools that know what they have copied

## The problem

Testers found thirteen ways in which `import`, `export`, `backup` and `restore` lost data and exited with 0 (bugs 263
to 277, but for 265 and 271). Each tool took a cheap sign for a fact: a count of keys for the same source, an `OK`
for a key that stays, a server's word for its role, its own clock for the cluster's. Only the chosen options were
built. The others lost by argument.

## Is it still the same Redis?

| option | why not |
|---|---|
| Count keys, as before | New keys hide lost ones. |
| Hold deletes back, and apply them if they are under a fifth | A restart from last night's file loses a tenth, and puts old values over new ones. |
| Fail at every break | A timeout would cost a copy of hours. |
| **Ask for proof, and compare only without it** | Chosen. |

The proof is what Redis's own replicas use: the id of the stream of writes, and the place in it. The same process, or
an heir that branched off after the last place that we saw, has every write that we copied. Counts of `FLUSHALL`,
`FLUSHDB` and `SWAPDB` cover the rest, and the count of our own `INFO`s shows a reset of those. The proof is fetched
after each read and before its write. Once a round wasn't enough: the news of a flush comes after its effect.

Without proof, a *survey* compares all keys and writes nothing. We first meant to hold changes back during the usual
pass, but after a flush that holds every key in memory. A flush takes a whole database, so a share tells which one it
took. A restart can take any part, so there one difference stops the import.

## Whose keys are they?

`--prune` can't know whether a key that Redis lacks is another Redis's. A record of sources in the cluster would tell,
but it would be a key that stays for ever, or a new kind of state in the map, and a source has no lasting name. So it
counts first, and wants a number from the user above a fifth. One source with over four fifths of the keys can still
prune a small one's. That one's own import then fails, or copies them again.

## Which backup is being restored?

| option | why not |
|---|---|
| Replace shards only once all are written | `--run` can't reach the machines, and they may run in turn. |
| Require the backup's id with `--shard` | It breaks the documented command, and a script would read it from each file. |
| A field in the map | It needs the operator's password, and would outlive the `FLUSHALL` with which one starts over. |
| **An ordinary hash, until the last shard is done** | Chosen. Clients can see it. |

## Will the key stay?

Refusing every target with a policy of eviction is simplest, but hosted Redis often has one by default. Counting
evictions afterwards is honest, but by then the target's own keys are gone. So each write reserves room from a fresh
measurement, and the count catches what others cause. Huddle's cells don't store that count. An eviction goes unseen
only if a server that has restarted since leads its cell at the next look.

## What is still a guess

- A slot whose marks are gone from both nodes hides its moved keys from Redis's clients, and from us.
- A client's delete in the last two seconds of a key's life looks like its expiry.
