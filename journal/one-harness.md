# One harness for the checks on real processes

## The problem

The audit, the check of the promises, the cases of known bugs and the check of upgrades were written apart. Between them they had
six parsers of Redis replies, and redis-py besides. Ten places started clusters, five preloaded libraries broke syncs or clocks,
and each file of known bugs had its own way to run a case. A new option of the gateway had to be added in most of them.

## The options

| option | why not, or what it gave |
|---|---|
| Rewrite every case for the audit's `Run` | A case's timing is partly in its launcher: which gateway has which options, how long a stop waits, whether a cut drops or resets. All of that would change, and nobody could show that the cases still find their bugs. |
| Share the mechanisms, and leave each check its shapes, loads and judges | Chosen. `checks/harness` has one client, one launcher, one preloaded library, and one way each to get namespaces and ext4 disks. |

The Python and C went from 20,118 lines to 19,743. We had hoped for more, but nearly all of it is cases and judges, and typed, formatted code is longer than the dense code that it replaced.
Each check still has a class for its kind of cluster, on top of the launcher, and its own firewall rules and record.

## Differences that had to be kept

They looked like accidents, but each could decide whether a case finds its bug. So they became parameters.

- The promises' hung sync hangs after the data is safe, and the others' before. The lags and the intervals of polling differ too.
- Most cases of known bugs leave Nagle's algorithm on. Those of `commands.py` need it off.
- Changing a clock makes each look at it a system call, so only the cases that did so before do it now.

## Differences that went

- Every case of a known bug now has its own mounts and process ids, and the 34 oldest also a network. Those now need root.
- In the cases of known bugs, a closed connection raised `ValueError` by accident, and now raises `ConnectionError`. One set-up would then have
  tried again, so it now excuses only a refused connection. A null array was read as an empty list, and is now `None`.
- Any error in such a case now prints a failure, where some printed no verdict. Both fail CI.
- The shim's shifted time of day now always includes the coarse clock, which Huddle doesn't read.

## How we know that nothing else changed

- The lists of cases and options are the same, byte for byte.
- We compared the syntax trees of all 1,898 functions and constants. 1,654 were identical, and 129 moved into the shared code or went.
  The other 115 changed how they call the client, the launcher or the shim.
- CI's 101 light cases of known bugs ran on both versions, with a hook that noted each command line of a server or a gateway, and the name and rough size
  of each command, with its socket's options. The notes agreed.
- All 45 runs of the short audit ended as they should, with its 17 planted bugs. So did 20 long scenarios, with 30 s of faults each, and every upgrade from 0.5.
  Of 27 scenarios of the promises, one failed, for [bug 204](bugs/204-first-map-closes-connections.md).

Three mistakes of ours were found on the way. One call of the encoder kept its old form, and would have sent nonsense that its case never read the replies to.
Two files of cases got the plain cluster in place of their own, and two of their five cases passed all the same. And the new client raised an error
from within the reply to `EXEC`, which redis-py had returned. So passing proves little of such a change: compare what is sent.

Of the 34 oldest cases, which CI doesn't run, `watch_in_its_own_packet` fails on both versions. It expects a `WATCH` of two keys to be refused, which it no longer is.
