# 225. An `UNKNOWN` script takes effect after its connection's later read of an undeclared key

**Fixed.** It was a wrong answer. Two models testing commits and transactions found it.

**How it showed.** A script set a key that it hadn't declared, while the link to the leader stalled. It got the bare word `UNKNOWN`. `GET` then gave the old value, and the script was applied afterwards.

**Cause.** The connection put only the declared keys in doubt. The router gave all the commit's keys, but the gateway dropped them.

**Fix.** All the commit's keys are in doubt, and the error names them. Scripts of several connections can share a commit, and none may learn the others' keys. Each such connection then holds back commands on every key, and its error names only the declared ones.

**Test.** `nothing_touches_the_undeclared_keys_of_an_unknown_script_either`.

**Cost.** None, unless an outcome is unknown.
