# Founding a cluster, and telling it from others

**The problem.** In 0.2 a cluster was known only by its name, and three empty servers founded one by
themselves. Tried from outside, that lost data in three ways:

- The first three hosts were replaced, emptied and started as spares. They founded a second cluster
  before the first had greeted them, and a gateway wrote to it.
- The same three lost their volumes in a grown cluster. They founded again, and saved keys read as absent.
- One server started on a folder of an earlier cluster with the same name. Its term was higher, so
  it won the election, and overwrote two good disks.

200,000 seeds had missed all three, because the simulation had one cluster, founded once, in peace.

**What we built.** `huddle init` gives the coordinator's three hosts a random id. Every folder keeps
it, and every handshake checks it. Other servers are invited by a member. The rules are at the top of
[`identity.rs`](../crates/node/src/joining/identity.rs) and [`init.rs`](../crates/node/src/joining/init.rs). etcd and
CockroachDB have such an id, and CockroachDB has such a command. The options below lost by argument,
and were not built, unless a test is named.

## Who picks the id

| option | verdict |
|---|---|
| The coordinator's first log entry | Raft would settle races for free. But the three disks would vote and be marked as caught up *before* they had an id, so emptied hosts would bring a trusted, blank coordinator into the real cluster. |
| A new id for each run of `init`, replacing an unfinished one | Two runs at once undo each other, and replacing an id means deleting a disk. |
| **The first host keeps the first id offered; `init` copies it to the others** | `init` keeps no state, so interrupting it and running two at once need no code of their own. |

The right to start the coordinator from three empty disks is *not* on disk. It comes with `init`'s
order, which names the server's present life. Otherwise an old disk, or an `init` that had been paused,
could found the cluster again under its own id, and no handshake would notice.

`init` ends when two servers are members, not one: with one, losing that disk would undo its answer.

## From whom an empty server takes the id

Only from the `--coordinators` would be simplest, and breaks two things that work: a wiped server
rejoins while the coordinator is down, and the first hosts may all have been replaced. From anyone
would let one foreign folder recruit every empty server and new gateway that met it. From two servers
that agree would rule out the override, which has one disk left.

So a member invites others once *another member has answered it since it started* (at first
[any message would do](bugs.md#a-late-message-vouched-for-a-folder-of-another-cluster)). A lone foreign
folder never gets that far. "Once it has caught up" would be stronger, and deadlocks: after a power
cut, two good disks wait for the answer of the third, which is empty and waits for an invitation.

## What a server with a foreign folder does

It can't know that it is the odd one: it may be the last good disk beside two foreign ones. So it
neither exits nor sets its folder aside. It logs the refusal, fails `/ready`, and is counted as down.

## A wrong guess

`init` first listened for five seconds, "since the coordinator greets a silent server every three".
But a server is silent only *after* three seconds, and the greetings keep their own beat. Three first
hosts that had become spares, and were restarted empty at once, could go seven seconds without a call,
and `init` founded a second cluster. Trying twelve phases of that beat showed it
(`init_listens_for_long_enough_when_the_first_hosts_have_become_spares`). The coordinator now greets
every second, and `init` listens for six. `up` doesn't listen: its cluster's name is random too.

## The simulation

Every seed is now founded by the production `init` logic. A quarter have two runs of it at once, with
late and lost orders, crashes as a server takes the id or becomes a member, and an emptied host.
During the storm a server may get a folder from another simulated cluster, and `init` may be run again.
Some seeds end with all three first hosts emptied. A new check, `OneCluster`, watches every step.

At `a286493`, 20,000 seeds broke no promise. They had 11,639 crashes at a step of the founding, 9,267
hosts emptied during it, 9,143 foreign folders, and 1,584 endings with the first hosts emptied. Of 500
seeds, 136 catch a server that ignores the id, and 16 an `init` that doesn't listen. At first none caught
the second: `init` also waits for `--founders`, and so hears of the others anyway. Only a cluster that
has grown from three depends on the listening, so later starts in the simulation now say three.

    cargo run --profile checked -p huddle-fault-sim -- --first 2000 --seeds 20000 --probes
    cargo run --profile checked -p huddle-fault-sim -- --seeds 500 --plant IgnoreClusterId      # or InitWithoutListening

## What is still not safe

- `init`, run while the three first hosts are empty and *every* other server is down or cut off, founds
  a second cluster. Nothing can tell that from a first founding. The two never mix, but a new gateway
  without `--cluster-id` may serve the empty one, [until the others are back](bugs/92-init-founds-a-second-cluster.md).
- Two servers with folders from the *same* earlier cluster vouch for each other. They can't harm the
  real cluster's disks, but can recruit an empty server or a new gateway. Three that formed a cell
  would serve that cell's old values to such a gateway.
- Two runs of `init` at once, with the first host emptied between them, could leave two ids. `init`
  then says which folders differ. They hold nothing yet. No seed has reached this.
- At first the id was only on the folder. The independent audit then stopped a cell with a foreign `cell-N`
  subfolder, so each disk and the map now carry it too. A cluster that is cloned whole still has the same id.
- A cluster that is cloned by copying its folders has the same id. Keep clones on another network.
