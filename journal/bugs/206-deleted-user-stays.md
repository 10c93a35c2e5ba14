# 206. A deleted user keeps its access

**Fixed,** before any release had users. Found by an independent test on real processes.

**How it showed.** A user was made through one gateway, and deleted at once through another. In 9 of 20 tries that answered 0 from its old map, and the user stayed. And a deleted user's `MONITOR` went on showing all commands.

**Fix.** `ACL DELUSER` sends the coordinator every name, with what it knows of each, so an old map meets a conflict and is renewed. A `MONITOR` looks its user up every 100 ms.

**Tests.** Both are in the stock clients' class `Users`.
