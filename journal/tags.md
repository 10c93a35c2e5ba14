# Tags

## The problem

Keys with one `{tag}` were hashed apart, so a cart of 20 items cost a visit to nearly every cell until it had gathered, and each of its transactions took a two-phase commit.
But a key's hash names its home and orders its table. Clusters that exist have keys with braces under the plain hash.

## Options

These were weighed by argument. Only the last was built.

| option | verdict |
|---|---|
| Rehash such keys at the upgrade | They would have to change homes while no cell runs. |
| Two hash functions, chosen by the map | Keys are hashed in over 60 places, many of which have no map, such as a replica that replays its log. One miss loses keys. |
| Leave homes alone, and have a write create its item in the tag's cell | It would serve old clusters too, and could leave a huge tag at its homes. But every new key costs a commit on two cells and a pointer, and every delete a move. |
| **A router marks tagged keys by a prefix, if the map says so, and the hash goes by the mark** | Chosen. The hash stays a function of the stored key alone. No earlier format could store that prefix. |

The mark takes the place of a database's prefix, so no key outgrows the table's limit. Only the slot comes from the tag, so the keys stay separate items with separate cursors.
Backups hold keys as their users wrote them, so they go from either kind of cluster into the other.

## A huge or a hot tag

Its items move like any others: a busy cell sheds sets, and a full one evicts. We expected that to be enough, and it is only in part.
A written item counts as warm, so at first each cell's worth took ten minutes. A cell that is about to fill now [sends warm items away too](bugs/208-huge-tag-fills-its-cell.md), but a fast load still meets `FULL`.
The home also keeps a pointer for each item, and a router keeps at most 2,048 hints for one slot.

A full cell could instead close the slot, and have routers store new keys without the mark. That is sound, since "absent and closed" never changes back. But every such key would then cost two visits, the first always at the hot cell,
and a recovery that lost the flag would hide keys in healthy cells. It was not built. `--ignore-tags` is there for an application that puts one tag on everything, which Redis Cluster would keep on one node too.
