# Ending a right

## The problem

Testers found six ways in which a right outlasted its removal: bugs [206](bugs/README.md) and 247 to 251. Each time, a right had been judged once and the verdict kept: at parsing, at `SUBSCRIBE`, at a handshake, or with a gateway's first map. None of the options below was measured. They were weighed by reading the code and the checks.

## Queued commands

| option | why it won or lost |
|---|---|
| Close the connection when its user changes | Stock clients send their pipeline again, so a harmless change of rules would apply writes twice. |
| Fail the whole queue | Adding a key pattern would fail commands that are allowed before and after. |
| Parse only one command ahead | Batches and snapshots need the whole run. |
| Keep each command's words | Every command would pay for a copy, for the sake of a rare event. |
| **Judge the parsed request again** | Chosen. A request still has its name and keys, and a task its words. |

A transaction has lost its commands' names by then. It runs if its user's new rules include the old ones, and is otherwise aborted whole.

## Knowing that the rules are current

| option | why it won or lost |
|---|---|
| A lease from the coordinator | A dead coordinator would stop all reads and writes. |
| Wait for all gateways before confirming a change | Nobody knows all gateways, and one that is cut off would block every change. |
| **Ask two servers of any one cell** | Chosen. A change is confirmed only once two servers of every cell have it, so any such pair includes one that has. |
| Name the users' version in every reply | Not built. It needs no extra message and no peer port, but changes every reply. |

Only a server that has caught up counts, since one with an old disk may have forgotten a map that it had confirmed. The seats are those of the latest map that any answer has, so former members can't vouch for a cell that has left them. The 5 s count from the question, on the gateway's own clock.

## The first rule

A gateway that knows of no user doesn't ask, except at its start. Otherwise a cluster without users would stop serving through a gateway that has lost only the peer ports, which 0.6 promises to survive. So it must hear of the first user through the data ports.

| option | why it won or lost |
|---|---|
| A flag in every reply | It comes after the write. An idle gateway would let one through, however late. |
| Ask over the data ports every second | Those carry only reads and writes, so that a capture can count fan-out. |
| **Servers refuse a request that doesn't say it knows of users** | Chosen. It costs a cluster without users nothing. |

Three details mattered. The request speaks for the gateway's rules and not for its router's map, which may be 100 ms ahead. A refusal ends every operation under way, or they would be repeated once the gateway knew better. And it names its map's version, since after the last user is deleted it may be the server that is behind.

A gateway that sends no request learns nothing. Until it does, it still answers what needs no server, such as `SLOWLOG`.

## Certificates and subscribers

Both now judge at the point where bytes pass, by comparing a counter of changes. Nothing has to find and close an idle connection, and no second copy of a login can go stale.
