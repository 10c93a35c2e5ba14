# Telling every client that its scan has failed

## The problem

phpredis takes any error of a scan for its end, and release 5 then falls out of step. It doesn't say who it is. So 0.6 broke the connection of any unnamed RESP2 client in database 0, and elsewhere gave empty pages without an end. The first cost Ruby its login (bug 223), and the second made other clients loop for ever (bug 302).

## The options

| reply to a failed scan | why it won or lost |
|---|---|
| The error | phpredis ends its loop in silence. |
| A broken connection | phpredis restores its database and user, but Predis, Ruby and old redis-py lose what was set by hand. |
| A page that holds the error as an element | By its source, phpredis raises and stays in step. But others would take the error for a key. Not run. |
| The error in place of the page's list | By its source, phpredis gives `false` and doesn't raise. Not run. |
| One empty page whose cursor ends in `:UNAVAILABLE` | Built, and replaced. We had tried no JavaScript client, which reads it as `NaN` and may end its loop in silence. |
| **One empty page whose cursor ends in `.0`** | Chosen. The next request shows what the client is. |

We first thought that no server could tell phpredis from Predis, since both send `SELECT 1` and `SCAN 0` byte for byte. But they read a cursor differently. C's `atol` and JavaScript's `Number` drop the suffix, a client that keeps cursors as text sends it back, and a strict parser raises. The first kind gets a broken connection, and the second the error. A command in lower case isn't phpredis's at all.

## What each client did

Two of a cell's three servers were paused during `SCAN` and `ZSCAN` loops. Each client ran once as it connects, and once after `AUTH` and `SELECT 1` by hand. Afterwards it read a key that names its database, and asked `ACL WHOAMI`.

| client | as it connects | after `AUTH` and `SELECT` | database and user afterwards |
|---|---|---|---|
| phpredis 5.3.7 | raised | raised | kept |
| phpredis 6.2.0, built from its source | raised | raised | kept |
| Predis 1.1.10 | raised for the connection | raised with the error | kept |
| redis-py 8 in RESP2 without its name | raised for the connection | raised a `ValueError` | kept |

A connection that had nothing to lose was then still broken at once. Since bug 382 it is asked too, so the second column of results holds for both.

Ruby's client 4.8 and `redis-cli` are in the cases of bugs 223 and 302.

## What could still go wrong

A strict parser that raises, and then repeats its old cursor on the same connection while the cell is still down, looks like `atol`. Its connection is broken. That doesn't happen at a scan's start, whose cursor is replaced by another number.
