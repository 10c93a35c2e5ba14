# 184. phpredis takes a failed scan for complete, and then reads other keys' values

**Fixed in part.** Found by a tester of the clients. 0.4 gives the same errors. That tester and the fix's author each found the long errors.

**How it showed.** With a cell paused, the usual `scan` loop of phpredis 5.3.7 found 0 of 304 keys, and didn't raise. After the cluster had recovered,
`GET` of a, b, a, b gave an exception, A, B and A. A failed `MGET` or `DEL` of 1,500 keys put it out of step too.

**Cause.** The errors are as promised, but Redis has none like them: its faults break the connection. For any error of a scan phpredis gives `false`, as at a scan's end.
Release 5.3.7 reads one byte of that error, and leaves the rest for the next command. Of any other error it reads 4,094 bytes, and ours name every key.

**Fix.** phpredis doesn't say who it is. So this applies to a command in capitals that is sent alone, outside a transaction, in RESP2, by a client that has named no library.

| the command | if it fails |
|---|---|
| a scan with `COUNT` before `MATCH`, which is phpredis's own order | The connection breaks in place of `UNAVAILABLE`, and the call raises. |
| a scan with only one of those, or neither | An error that Redis wouldn't give is the connection's last reply. |
| `MGET`, `EXISTS`, `TOUCH`, `DEL` or `UNLINK` | So is an error of over 4,094 bytes. |

After such a last reply the gateway runs nothing, and drops input until the client closes. phpredis takes the rest of the error for the next reply, which raises or gives `false`, and then reconnects.
No write can be applied twice: it has had its reply, or has not run.

**Not a bug.** `false` with `getLastError()` is that client's way to report an error. `mget`, `hGetAll` and other calls that give a list use it, and so does `RedisCluster`, even for `get`.

**Test.** `phpredis` in `huddle/tests/cluster`. The first case was run again with PHP, and no `GET` gave another key's value.

**Cost.** Another client that names no library, such as redis-py before 5, must reconnect after those errors, and its next command may fail without having run.
Two cases of `checks/faults` now reconnect for that. If it puts `COUNT` before `MATCH`, it loses the error's text.

## Still open

Each has an expected failure. In each, other clients send the same bytes, and are promised an error that is the whole reply and names every key. No reply can suit both.

- **A scan without both a pattern and a count still gives `false`,** and 5.3.7 has no `getLastError()` for it. It raises only if the connection ends before the reply's first byte, so ending it after the error didn't help.
- **A long error in a pipeline, of `EXEC` or of `HUDDLE.FETCH` still puts it out of step.** Ending the connection at that error would lose the replies of writes that have run, and other clients would send them again.
  Ending it later leaves those replies to be misread. The checks of the promises go on using their connection after a wide `HUDDLE.FETCH` has failed.
- **So does a long error of `MSET`.** With 200 keys, one killed leader made thousands of later `GET`s give other keys' values, with releases 5 and 6. We tried ending the connection after it, and a test in `hanging_up` failed: loaders retry a wide `MSET` on the same connection, as do the checks of the promises.
- **The rest of a long error can pass for a reply,** once for each 4 KB, if the cut falls just before a `:`, `+`, `*` or `$` in a key. That command has not run.
- **A failed `MULTI` inside a pipeline gives `[]`** in 5.3.7, with no error. It reads any reply to `EXEC` as a count. A broken connection would make other clients repeat the transaction.
- **Release 6 takes `UNKNOWN` from a watched `EXEC` for a conflict,** with no error, so the usual loop runs the transaction again. With six killed leaders, 23 of 47,304 increments were applied twice.
  It raises only for a broken connection, or for an error inside the reply's array. redis-py takes the first for a conflict in turn, and the second is promised never to happen.
  An `EXEC` that is sent alone isn't redis-py's, but it is every plain client's, and those are promised the error.
