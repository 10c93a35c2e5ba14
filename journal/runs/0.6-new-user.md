# A new user's walk through 0.6

A model that hadn't seen the code followed the manual and the program's help, at 2dec5e39. The machine was busy, so
nothing was timed. It was one pass with small data, and is no audit.

## What was run

The program came from `cargo install --git`. While that built, the help and the query logs were tried on a build of
50271ebf. The cluster had up to 15 servers, each in a network namespace, in three zones. It used `deploy/server.toml`,
mutual TLS, TLS to clients, three passwords and two gateways.

The data was 12,503 keys of every type from a Redis 7. After each fault, `huddle verify` compared database 0 with that
Redis. Beside it, redis-py sent 3,289 `MSET`s of two new keys, one at a time, which were read back after each fault.

| step | result |
|---|---|
| the demo, the README's commands, the Python example | They worked. |
| `import --follow`, `verify`, metrics, `add-cell`, a drain | They worked. |
| a killed server; an emptied disk; a zone cut off | No write failed or was lost. |
| two disks of a cell, which were also the coordinator's | `SALVAGED`. Nothing was lost. |
| a whole cell, and all three `--coordinators` | `LOST`. `restore --only-missing` brought back all of Redis's keys. 15 `MSET`s of the last second, which followed the backup, lost one key or both, as the plan had warned. |
| two of the coordinator's disks, with the writer stopped | Reads went on. `WHOLE`, and nothing was lost. |
| all 20 writes that got `UNAVAILABLE` | None was applied. |
| a backup of four cells restored into one, and `export` | `verify` found no difference. |
| an upgrade of seven servers of 0.5, with the spare forgotten | The others named it and waited. Then all 11,502 keys matched 0.5's backup. |

Not run: the package, systemd, containers, Prometheus, backups in shards, and replacing certificates. Only the demo had
enough cells for bundles, so no fault met one.

## Mended

| finding | change |
|---|---|
| The demo showed 0 under "moved" throughout, and ended with "Huddle moved 0 items", because bundles did all the work. | It shows copies too. |
| A gateway with a seed that had no port started, and retried for ever. `--gateway redis://...` was blamed on DNS. | Both are refused at once. |
| A wrong `--cluster-id` blamed a sound server's folder, and the manual's cure for that message is an empty folder. The log advised checking only the seeds and certificates. | The message gives both ids, and the log names the option. |
| A password file with a blank last line was refused. | It is accepted. A space beside the password is still refused, since it could be part of it. |
| The package lacked the page that logs name, and the alert rules that the checklist asks for. | It has all of `docs/` and the rules. Links to the journal and the source still lead nowhere there. |
| The status could say `saved -0`. | It says 0. |
| `simulate` said "Once it has learned" under a verdict that it hadn't. | It says "In the second half". |
| Help and output used words that no page explains: router, leased, permit, set, mend, feeds, keyless, co-access. | They use the manual's words. `simulate --routers` and JSON fields keep their names. |
| The guide made certificates without `--host`, which can't be added later, and left out `--ca`. | It says both where they are needed. |
| The pages didn't say that a skipped key also fails Ctrl-C and `verify`, that `add-cell` takes any spare, what `degraded` means, or what to do with an RDB file. | They do. |

## Files as people save them

107 variants of a CSV log, a trace, a `MONITOR` capture, a configuration file and a password file were tried. None was
seen to crash the program or to be misread. The only ordinary forms that were refused were the password files above.
For the configuration, only whether the server started was compared.

## Left as it is

- `admin replace`, sent while a drain moved the coordinator, got `UNKNOWN` and took effect. The manual now has a row
  for that.
- `--capacity 20` is taken as 20 bytes, without a warning.
- A backup that keeps the earlier file lists five possible reasons, and not the one that holds.
- A gateway that can't reach its cluster took over 10 s to answer one `GET` and one `huddle status`.
- Counts aren't put in the singular, as in "1 keys".
