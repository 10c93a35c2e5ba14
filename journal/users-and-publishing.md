# Users and publishing

## The problem

The clients' one password could run `FLUSHALL`, and Prometheus needed it too. Nothing could tell a local cache of a change. The options below were judged on paper.

## Users

They are in the map, as the text that `ACL LIST` shows. A gateway works a change out, and the coordinator swaps the text if it is still the old one, so the coordinator knows no command.
Keeping them in a reserved key would have put them in backups, but logging in would then depend on one cell, and a flush or a restore could change who may do what.

- A session compares one atomic number before each command. `MGET` of 100 keys ran at 28,600 a second before that, and at 28,600 and 29,600 after. Three more runs were spoiled by a busy host.
- A user has a serial, so a client of a deleted user doesn't inherit a new one of that name.
- A gateway takes commands before it has reached its cluster. If `default` then turns out to have rules, it closes every connection before its routers start.
- A refused `WATCH` aborts the next transaction, and a refused `SELECT` leaves no database, as when they fail for any other reason.
- Redis gives each key of a command its own rights. Here a command that writes needs to write all its keys, which is never less safe.
- `redis.acl_check_cmd` went on answering yes. Redis's own tests found that.

## Publishing

| route | why |
|---|---|
| Gateways connect to each other | They have no port for it, and 400 of them would need 80,000 connections. |
| Each channel's home cell | It scales, but a pattern or a key's events would need every cell, and two channels would have no common order. |
| **The coordinator's leader** | Chosen: one connection for each gateway that needs it, one order, and exact counts. One thread of one server bounds the rate, which wasn't measured. |

In Redis a subscriber misses messages only if its connection breaks, and clients clear their caches then. So a gateway doesn't quietly subscribe again at a new leader: it closes its subscribers.
An event on its way from a cell to the hub could at first [be lost unnoticed](bugs/336-lost-events.md).

A script can't publish. It may run several times, and `PUBLISH` would have to return a count before its commit.
