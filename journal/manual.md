# A manual that a stranger can read

## The problem

The pages of 0.5 had 43,500 words, and three quarters of the README was a table of bugs. Moving the bugs and the logs of runs out, while
0.6 added features, left 32,411 words in 22 pages. The aim was 22,000, with 1,000 in the README.

## What failed

Each change had been asked to leave the pages no longer than it found them. So each added its case, and paid by taking nouns out of
other sentences. The result was short lines that only their author could follow, such as "After such a cell's next election, all its
writes do." The glossaries had grown to over 50 words, and *set*, *slot* and *replica* each mean something else in Redis.

## What we did

Every page but the known issues was written again, for one reader and one question. We cut mechanism, repetition and old measurements,
and kept whole sentences. The pages beside the benchmarks came to about 19,650 words.

- The glossary has 20 words. A set of keys is a *read group*, and a replica is just a server. The code, the program's output and the
  journal keep the old names, since renaming them would touch nearly every file. The concepts and the architecture say so.
- The promises keep all their guarantees. Their conditions are shorter, but no guarantee was meant to be narrowed.
- A test in `crates/redis/src/table.rs` makes the whole table of commands from the list that the gateway dispatches on. The earlier test
  covered only data commands, and the lines written by hand had left out `FUNCTION`, `ASKING` and `READWRITE`.
- `cargo xtask tidy` holds both limits. To make room, cut a case and don't squeeze a sentence.

## Where the details went

| what | now in |
|---|---|
| the backup's format | the opening comments of `tools/backup/src/file/mod.rs` and `crates/wire/src/dump.rs` |
| `HUDDLE.BACKUP`, `HUDDLE.DUMP` and `HUDDLE.LOAD` | those of `backup.rs` and `dump.rs` in `crates/gateway/src/tasks` |
| the rules for batches, memory, overload and slow servers | their modules' comments, which already had them |
| the fields of each `--json` report | the report's type |
| the library's page | [its README](../crates/client/README.md) |
| the exact conditions of each wait beside a dead server | [seats](seats.md#every-wait-beside-a-dead-server) |
| the measured stalls | [stalls](stalls.md#the-figures-of-05) |
| the planted bugs | [simulation](simulation.md#the-planted-bugs) |
| the simulated fan-outs | [bundle-policy](bundle-policy.md#what-it-reaches) |
| the sources of the sizing constants | [their record](runs/sizing.md) |
| the upgrade steps of 0.4 and 0.5 | [earlier releases](earlier-releases.md#skipping-releases) |

`git show 50271ebf:docs/promises.md` gives an old page. [The list of promises](../checks/promises/LIST.md) quotes the old wording.
