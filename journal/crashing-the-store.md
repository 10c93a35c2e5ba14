# Crashing the real store

0.2 lost a whole cell to a kill as a log file was created ([the bug](bugs.md#a-crash-as-a-log-file-was-created-lost-the-disk-at-the-second-restart)).
No check could have found it. The simulation has a model of the disk. The store's own test killed a
writer at 20 arbitrary moments, which almost never fall between two given system calls, and a kill
loses nothing from the kernel's cache. This entry is about the test that closes that class, and about
what a server does with a disk that it can't trust.

    cargo test -p huddle-store --test crash -- --show-output
    cargo test -p huddle-server folder_crash_test
    cargo test -p huddle --test cluster failing_disks

## How to reach every file operation

Only the last option was built. The others were ruled out on paper.

| option | why not |
|---|---|
| a trait for files, with a faulty implementation | LMDB is C, and raft-engine syncs its folder outside its own trait |
| `LD_PRELOAD` | misses `rustix`, which makes system calls without the C library |
| FUSE, or a device that logs writes | needs a privilege, and tests one file system's ordering instead of the weakest allowed |
| `ptrace` or `strace` | a process for each of thousands of restarts; failing a call needs code for each processor |
| **seccomp's user notification** | chosen: no privilege, works on a thread of the test itself, and is inherited by real servers |

The kernel holds each call that can change a file. The test performs it, reads what changed, and keeps a
model of what is durable (`checks/crash`). The model assumes no more than POSIX: unsynced sectors, lengths
and names are each kept or lost on their own.

**Why nothing is missed.** Before each operation of a script, all files are compared with the model.
Any change that no held call explains fails the test, be it from a new system call or a writable map.
The one exception is LMDB's list of readers, which is never recovered. Each script also names operations
that it must reach. That check fired at once: our first script for purges never deleted a copied file.

**What is tried.** Eight scripts make about 670 operations. Before each, the process is killed; and the power is
lost, with nothing unsynced kept, with a random part kept, and with each unsynced change lost alone. Each
operation also fails with `EIO`, and each that needs space finds the disk full, with a write cut short.
Every distinct outcome is restarted, written to, and loses power again, both at the end and at a random
operation, and is restarted once more. That makes over 7,000 lives, and takes about a minute on two
cores. The log's files are 8 KiB here, not 2 MiB, so that a few writes rotate and purge them.

## What it found

| finding | fix |
|---|---|
| After a failed sync, Linux marks the pages clean. The next life read them from the cache, "synced" them, and wrote behind them. A later power loss left a hole in the log. This is what the guide told operators to do: run the same command. | the newest log files are written again at every start |
| A rename was not synced, the next life deleted files under the new name, and a power loss brought the old name back, half empty | the folder is synced whenever its lock is taken |
| A server could act on an identity that a killed life had not synced | likewise |
| A failed sync of the log was a panic | see below |

Reading the engine to write the test found three more, which were fixed before it first ran.
The log's folder wasn't synced at a start, so writes could be
acknowledged in a file whose name wasn't durable. The same went for the folders above a disk whose creation
had been interrupted. And an interrupted creation looked like damage, and so pushed out the disk that had
been set aside before it.

**Can it fail?** The rotation bug is planted as `LeaveLogFileWithoutHeader`, and is caught at the second
restart. We also took out nine syncs and rewrites by hand, one at a time, in `log.rs`, `log_files.rs`,
`manifest.rs`, `folder.rs` and LMDB's flags. With random tearing alone it caught eight, and missed the
sync of the folder before the manifest's rename. That is why each change is now also lost alone. It then
caught all nine.

**Wrong guesses.** We expected LMDB to be the weak part, and nothing was found in it. Its one failure, at
seed 14, was our model's: it didn't see a `writev` that repeated a page's bytes. We also expected the
engine's file trait to be enough to stop its panics.

**Left out.** Failed reads. Disks that lie about a sync, or tear a sector. A seed doesn't fix how the
log's and the table's threads interleave. If a power loss undoes the deletion of an old log file but not
of the next, the engine ignores the old one and never deletes it: that wastes 2 MiB.

## Stopping clearly

raft-engine answers a failed sync with `unwrap`, and a release build aborts on a panic. Our own file layer
can't help with the engine's sync of its folder, and a fork of the engine would have to be kept up. So a
panic hook turns the engine's panics, and only those, into the store's usual report (`store/src/log_io.rs`).
The file layer stays, because the engine's own drops the reason: a full disk was logged as `nospace`, and
a failed write as `pwrite`.

SIGBUS came from LMDB's list of readers, a sparse file that it writes through a map. It is now written in
full first. A file system that copies on write can still need space for such a page; a running server then
starts again, and stops with the reason. To see a really full disk, where user namespaces are allowed:

    mkdir -p /tmp/full/server-0
    unshare -Urm sh -c 'mount -t tmpfs -o size=8k none /tmp/full/server-0 &&
        target/release/huddle up --servers 3 --dir /tmp/full --port 7000'

## The last copy

Every place that deletes or replaces data, and what protects it:

| place | in 0.2 | now |
|---|---|---|
| a disk is given up | deleted the one given up before, even if its replacement never caught up | the first stays in `kept/`, which nothing overwrites |
| the identity is lost | moved the disks aside, over any from an earlier time | the same `kept/` |
| a log file's header is bad | the engine emptied the newest file | it is damage, and the file is untouched |
| a record in the newest log file is bad | the engine cut the file there | it still does, and the cut bytes go to `log/last-cut` |
| a seat is taken away | deleted everything, once all three new holders were ready | the same, but for `kept/` |
| a snapshot replaces a table | atomic, and only for a later committed state | unchanged |

When the replacement has caught up, `kept/` is renamed to `replaced/`, not deleted. Catching up proves less
than it seems to: after an override on the wrong server, or a second `huddle init`, a replica catches up
with less than it had. The price is disk space, until the next disk is given up or an operator deletes it.

The override rebuilds a disk from a *copy* of the kept one (`store/src/salvage.rs`). It needs a sound
table, and takes the entries that continue it. If the log has a gap, it stops at the first change of term,
because a lost write may have replaced earlier entries. We chose not to salvage a damaged table: it would
call lost items absent, and could break a move that other cells have recorded.
