# Talking to no earlier release

**The problem.** 0.5 ran beside 0.3 and 0.4, so that a cluster could be upgraded while it served. Ten of its 42 known issues existed only for that reason, and seven of those lost writes or gave wrong answers.
We knew from sorting the open bugs by what each needs in order to happen. Most could not be fixed at all, since the fault was in what the *old* program did. About 120 checks of the format's version were spread over 67 files.

## The options

| option | what it gives | why not |
|---|---|---|
| Run beside 0.5 only | An upgrade with no stop. | 0.6 changes commits, reads and recovery. Each would need both forms, and every fix would again have a half that old programs lack. |
| Back up, and restore into a new cluster | No decoder of old folders. | It takes hours at size, and a backup is no snapshot. |
| **Stop all, install, start all** | One format in flight. To the replicas it is a power cut, which they must bear anyway. | Chosen. It costs an outage as long as a restart. |

## What was done

A build now has two ranges: what it *speaks* (8 to 8), which is in the handshake, and what it *reads* (5 to 8). One range had served for both.
The coordinator still raises the map's version once every server speaks a higher one, so a later release can roll again. It raises a stored map to 8 at once, since no server that speaks less can take part.

A stored map keeps its old version until the coordinator has a leader. So no rule may read it, or a cell would act as an old one for as long as the coordinator is down.
The exception is replaying the coordinator's own entries, which must come out as they did on the replicas that applied them before (`State::marks_histories`).

Quorum reads went too. Since 0.5 every read is vouched for by a peer, so they gained something only at servers of 0.4, for twice the fan-out. `--reads quorum` now reads at the leader.

## What we got wrong

- We took three tests of a cell's second start for independent of the format. They weren't quite: a new cluster used to begin in format 5, and without that raise another server won the first election.
  Its report made the cell active, so the story never began. The set-up now loses that report too.
- Bug 170 was listed as needing an old program. Its file also said that the parts of a large directory never took the detour. They now always do: that triples their bytes, and only keys that were chosen to collide make such a directory.
  A flag in the request would have spared that, but the source sends a part that it has just released without any request at hand.

## What is no longer tested

The made-up next release is gone, so nothing runs a rolling upgrade from format 8 to a later one. The release that wants one must bring that test back.

## What an operator sees

Nothing is lost if you miss a step:

| what you did | what happens |
|---|---|
| You upgraded a server while others still run the earlier release. | It writes nothing to its folder, and serves nothing. Its log and its `/ready` name a server that it waits for. Stop the others, and it goes on by itself; or start the earlier release on it again. |
| You have started only one server so far. | It waits in the same way until it meets another program of this release. |
| An old server was paused or out of reach, and runs on. | The others wait up to 20 s for it, and then upgrade their folders. They count it as down, and `huddle status` names it. Stop it, and start this release on it. |
| An old gateway still runs. | Upgraded servers refuse it, and it logs why. Its commands fail with `UNAVAILABLE`. |
| You upgraded a gateway first. | Its log and its `UNAVAILABLE` errors say that the servers run an earlier release. |

A server can't tell which cluster an old program belongs to. So it also waits for another cluster's old server, if that has taken over the address of one of its own.
Folders of 0.1 and 0.2 can't be upgraded in place.
