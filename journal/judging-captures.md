# A gateway's session judges a capture

**The problem.** `simulate` named the commands that Huddle lacks from a list of its own. The list knew only names, so it passed `CLIENT TRACKING`,
a value over the limit and a script's `KEYS`. It also went stale with each new command.

| option | verdict |
|---|---|
| Look names up in the gateway's table | It misses subcommands, options, sizes and transactions. |
| Replay the capture against a store in memory | It would also see a hash grow past its limit. But it needs the memory of all values, and gives false errors, since a capture doesn't show what keys held before. |
| Give each connection a real session, and run each data command on keys that don't exist | Chosen. Options and sizes are checked by the very function that a cell runs. |

A command of nothing but keys isn't run, since it can fail only for what they hold. That spares most reads the work, and keeps `RENAME` from being named for "no such key".

The gateway read the words of `CONFIG`, `CLIENT LIST`, `SLOWLOG`, `SCAN` and a flush where it carried them out. Those parsers moved to `crates/redis/src/tasks`, where both use them.
The sizes that a parser and a router check are worked out again from the same constants, since neither can be called on a capture's words.
`huddle/tests/cluster/verdicts.rs` compares the verdict with a real gateway's replies, for about a thousand commands and at both sides of each limit.

**What it misses.** An error that needs a key to exist, such as a bad option of `HSCAN`, and whatever lies in a script's text.

**What it costs.** CPU seconds to read a capture, the least of three runs in the dev profile on a busy machine:

| capture | before | at first | with one buffer for all lines, and a cheaper hash for connections |
|---|---|---|---|
| 1.5 million `GET`s | 0.94 | 2.09 | 1.36 |
| 150,000 `MGET`s of 40 keys | 0.83 | 1.12 | 1.06 |
| a million commands, half of them writes | 0.60 | 1.38 | 1.18 |
