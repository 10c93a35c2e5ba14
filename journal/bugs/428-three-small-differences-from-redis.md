# 428. `BITFIELD`, `LPOS` and `RESTORE` differ from Redis

**Fixed.** Models running Redis's own tests and reading the code noticed these.

| how it showed | cause | fix | test |
|---|---|---|---|
| A `BITFIELD` with only `GET` was refused to a user who may read its key. | Rights went by the command's name. | Its row now looks at its words. | `a_user_keeps_to_its_commands_keys_and_channels` |
| `LPOS` with `RANK 0` gave another error than Redis. | We had worded it ourselves. | It has Redis's words. | Redis's `LPOS RANK` test, which is no longer excused |
| `RESTORE` took a payload with a repeated member, or an unknown kind of list node. | Nothing checked those. | Both are refused. | `a_payload_with_a_repeated_member_is_refused` covers the first. |

`RESTORE` still takes any version number, on purpose: Redis 8 and Valkey write higher ones for the same forms.

**Cost.** A payload's members are hashed once more, also in an import. A `BITFIELD` that is queued while the users change is judged again as a write, and so may be refused needlessly.
