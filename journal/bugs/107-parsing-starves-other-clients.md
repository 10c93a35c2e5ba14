# 107. Commands that are costly to parse keep a gateway's other clients waiting for seconds

**Fixed.** Found during the work on other fixes.

**How it showed.** 800 clients sent inline commands of 32,000 words, and another's `PING` waited: 5.3 s on 0.4 with an `ECHO`, which is refused, and 7 s with a `DEL` once [bug 46](46-gateway-memory.md) was fixed. The machine was busy.

**Cause.** A thread ran every connection that had input, one after the other. Each wide command took milliseconds, and one that is refused waits for nothing.

**Fix.** For a second after a thread has parsed a command of 2,048 arguments, its connections with 16 KiB of input pass a turnstile, one at a time. All others run between any two of them. The `PING` then waited 0.14 s at most.

Short commands can be costly too: 200 clients each sent a transaction of 1,500 `COMMAND`s, and a `PING` waited 5.2 s. So a command whose long answer the gateway makes itself always passes the turnstile
before it is interpreted, and so does an `EXEC` that has one (`has_long_answer` in `crates/gateway/src/session/transaction.rs`).
That `PING` then waited 0.11 s. Beside hundreds of clients that pipelined `COMMAND`, `CLIENT LIST`, `KEYS`, `HELLO`, or reads of a wide hash or of 1 MB, it waited 0.3 s at most.

**Test.** Those in `crates/gateway/src/connection/turnstile.rs`.

**Cost.** Beside wide commands, long pipelines and large values wait in the same line, and get less of a busy thread than short commands.
`COMMAND`, `INFO`, `SLOWLOG`, `CONFIG GET`, `CLIENT LIST`, `CLIENT KILL` and the status wait behind a flood of their kind, and each begins a new chunk of its pipeline.

**Review.** A review tried nine kinds of command from 200 clients. `SRANDMEMBER` and `HRANDFIELD` with a count of -60,000 still kept a `PING` waiting for up to 7 s. A chunk that repeats 16 members or more now
passes the turnstile once its items have come, and waits there behind any flood. The `PING` then waited 0.12 s. The test is `a_reply_that_repeats_members_waits_for_a_turn_once_its_read_has_ended`.
