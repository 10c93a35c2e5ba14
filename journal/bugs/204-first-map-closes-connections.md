# 204. A gateway's first map closes waiting connections with no reply

**Fixed,** before any release had users. It gave no wrong answer. The check of the promises found it, in its scenario `users_and_messages`.

**How it showed.** The user `default` had rules. A restarted gateway took connections, kept 27 commands waiting for 2.7 s, and then closed them all. Their clients couldn't know that none had run.

**Cause.** A command is judged as it is parsed, and until the first map arrived, `default` was taken to have no rules. The gateway then closed every connection, so that no such command would run.

**Options.** Holding every new connection until the users are known would keep `PING` and `INFO` from showing why a gateway isn't ready. Refusing each early command at once would fail the requests that today wait a few milliseconds for a starting gateway.
We guessed that refusing the commands that were judged too early would need a case each for batches, tasks and channels. It needs one, since all of them pass through `carry_out`.

**The fix.** A command that needs the cluster or its users stays unparsed until they are known, for at most a deadline. Whatever was parsed earlier is refused as `UNAVAILABLE`. A session that began earlier logs in again by the real rules.
That also replaced the special wait of `PUBLISH` ([bug 207](207-messages-at-a-start.md)). The tests are in `gateway/src/connection/starting.rs`.
