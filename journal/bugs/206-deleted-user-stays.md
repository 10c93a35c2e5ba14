# 206. A deleted user keeps its access

**Fixed.** Found by an independent test on real processes.

**How it showed.** A user was made through one gateway, and deleted at once through another. In 9 of 20 tries that answered 0 from its old map, and the user stayed. And a deleted user's `MONITOR` went on showing all commands.

**Fix.** `ACL DELUSER` sends the coordinator every name, with what it knows of each, so an old map meets a conflict and is renewed. A `MONITOR` looks its user up every 100 ms.

**Tests.** Both are in the stock clients' class `Users`.

## A gateway that is cut off

0.6 left this part open: a gateway that reached the data ports but no peer port kept its rules for good.

**Fix.** Two servers of one cell must have vouched for the users within the last 5 s. See [the design](../ending-rights.md).

**What failed.** At first the status, `INFO` and the metrics were refused too. So with any user, a dead cell hid its own death from operators (`rights/users_hide_a_dead_cell`). Those name no key, and now go by the last known rules.

**Tests.** `rights/cut_off_gateway_keeps_old_rules` fails on 0.6. Its form `--dead-coordinator` shows that users are served without a coordinator.

**Cost.** With users, each gateway asks two servers for their status every second. One that reaches no two servers of any cell serves only the operator's password.

## The cluster's first rule

**How it showed.** A gateway that knew of no user asked nobody. Cut off from every peer port before the first rule for `default`, it went on letting `default` do everything. A model testing the last fix found two more forms. A new gateway whose seed predated that rule, and whose one question at its start timed out, ignored the rule for up to 0.8 s. And one that hadn't reached its cluster at all showed anybody its metrics.

**Fix.** Each request says whether its sender knows of users. A server that has had some for 4 s refuses the others, and the gateway then fails what it has under way, and doubts its rules. HTTP answers 503 until the gateway has its first map. See [the design](../ending-rights.md#the-first-rule).

**What failed.** One write still passed in most runs. We blamed operations under way in the router, twice. In truth its connection had been let in as `default`, and as in Redis a new password logs nobody out. So when a gateway whose rules were in doubt learns of a changed user, it now ends that user's sessions.

A model that tried to break this found that a cell which missed the last user's deletion refused everybody (`backups/last_user_stops_a_cell`). A router whose map is the later one now tells such a server what it wants to hear, for 3 s at a time.

**Tests.** `a_login_outlasts_a_new_password_unless_it_may_have_come_later`, `settings::a_router_that_misses_the_first_user_is_stopped_only_while_its_gateway_lets_everybody_in`, `security::a_gateway_that_has_not_learnt_the_users_shows_no_metrics`, and the cases `cut_off_gateway_keeps_old_rules --first-rule` and `new_gateway_misses_the_first_rule`.

**Cost.** With users, each request is six bytes longer. A gateway that can't reach its cluster at its start has metrics only for the operator's password.
