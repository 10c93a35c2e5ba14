# 204. A gateway's first map closes waiting connections with no reply

**Open.** It gives no wrong answer. Found by the check of the promises, whose scenario `users_and_messages` fails for it.

**How it showed.** The user `default` had rules. A restarted gateway took connections, kept 27 commands waiting for 2.7 s, and then closed them all. Their clients couldn't know that none had run.

**Cause.** A command is judged as it is parsed, and until the first map arrives, `default` is taken to have no rules. `learn_service` then closes every connection, so that no such command runs.

**Options, none built.** Holding every new connection until the users are known would keep `PING` and `INFO` from showing why a gateway isn't ready. Refusing only the commands that were judged too early needs a case each for
batches, tasks, open transactions and logins. The likely design is to leave a command unparsed until the users are known, unless it needs no cluster, and to refuse it at its deadline.
