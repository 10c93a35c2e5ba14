# 206. A deleted user keeps its access

**Partly fixed.** Found by an independent test on real processes.

**How it showed.** A user was made through one gateway, and deleted at once through another. In 9 of 20 tries that answered 0 from its old map, and the user stayed. And a deleted user's `MONITOR` went on showing all commands.

**Fix.** `ACL DELUSER` sends the coordinator every name, with what it knows of each, so an old map meets a conflict and is renewed. A `MONITOR` looks its user up every 100 ms.

**Tests.** Both are in the stock clients' class `Users`.

## A gateway that is cut off

0.6 left this part open: a gateway that reached the data ports but no peer port kept its rules for good.

**Fix.** Two servers of one cell must have vouched for the users within the last 5 s. See [the design](../ending-rights.md).

**Still open.** A gateway that knows of no user asks nobody. If it is cut off from every peer port before the cluster's first rule for `default`, it goes on letting `default` do everything. A model testing the fix found a second form: a new gateway whose seed predates that rule, and whose one question at its start times out, ignores the rule for up to 0.8 s (`salvages/new_gateway_misses_the_first_rule`).

**What failed.** At first the status, `INFO` and the metrics were refused too. So with any user, a dead cell hid its own death from operators (`rights/users_hide_a_dead_cell`). Those name no key, and now go by the last known rules.

**Tests.** `rights/cut_off_gateway_keeps_old_rules` fails on 0.6. Its form `--dead-coordinator` shows that users are served without a coordinator, and `--first-rule` is expected to fail.

**Cost.** With users, each gateway asks two servers for their status every second. One that reaches no two servers of any cell serves only the operator's password.
