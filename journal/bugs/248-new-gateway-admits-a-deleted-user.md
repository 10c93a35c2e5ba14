# 248. A new gateway takes old users from a stale seed

**Fixed.** A model testing salvages found it.

**How it showed.** One server was cut off while a user was deleted. Ten seconds later a gateway started, and heard that server first. The user logged in and wrote.

**Cause.** The gateway took the users of whichever map came first, and any server gives its own.

**Fix.** Two caught-up servers of one cell must vouch for the users before any command is judged by them. See [the design](../ending-rights.md).

**Tests.** `salvages/new_gateway_admits_a_deleted_user`, which fails on 0.6.

**Cost.** A gateway's start takes one more round trip, or up to 2 s more if no cell has two servers that answer.
