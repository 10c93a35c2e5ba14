# Writes to full servers

`scripts/full_cell.py` measures one full cell beside three durable Redis servers, and checks every answer.

## The collapse with little memory

With a sixth of the data in memory, just after many sets had been repacked, 64 writers got 540 writes a second, and some
ended as `UNKNOWN`. We repeated that on 0.5, with a million items of 2 KB on four busy cores. Every 5 s we read each thread's
major faults from `/proc`, and the number of the table's last commit from its header.

    scripts/full_cell.py --items 1000000 --seconds 25 --query-rate 200 --steps bulk bulk scarce -- PROGRAM

**One commit of the table took 20 to 30 s, and waited for about 60,000 pages, one after another.** It repacked up to 32 MiB of
scattered values, which made as many holes. It then cleaned four times that much of packs, and looked up each of their values'
leaves. No checkpoint could end meanwhile. So 32 MiB of changes gathered in memory, applying stopped, and all 64 writes that were in
the log missed their deadline. A fresh table hides most of this, since nothing is cleaned until holes reach 30%.

- A commit now repacks 1 MiB, and the other groups wait for the next.
- The writer asks for the leaves and values of many keys at once, if a sample of them is cold.
- An overwrite used to fetch the old value, which it never reads, and to count that as a read of a set. It now fetches the leaf alone.

| one run each, on a machine whose load varied | 0.5 | with these three |
|---|---|---|
| a commit of the table, s | 20 to 30 | about 1, and at most 5 |
| 1,000 writes a second: median; p99, ms | 7,395; 11,906 | 22; 211 |
| 64 writers: writes a second; `UNKNOWN` | 2,270; 64 | 2,602; 0 |
