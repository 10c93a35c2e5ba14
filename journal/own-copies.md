# Do a gateway's own copies pay, now that servers hold bundles?

**The problem.** A gateway kept copies of best-sellers, to save a visit. But a copy counted only once its owner had shown
that it had not fenced the gateway. So a `tallow` query still waited for 9.2 servers, though [a bundle needs two](two-servers.md).

## What they gave

This is `09068f24`, the last commit that has them, with its default and with `--copies 0`. Each cell has two alternating runs of
48 servers, one gateway of 2 threads and 32 waiting clients, at scale 0.1. It ran on four cores of a crowded machine, so trust the counts, and
no difference in time under 25%.

| | copies | fan-out | servers waited for | requests without keys | CPU in µs: servers + gateway | a second |
|---|---|---|---|---|---|---|
| `tallow` | own | 1.35, 1.42 | 7.3, 7.4 | 5.0, 4.3 | 1,741 + 593; 1,648 + 566 | 1,433; 1,556 |
| | **none** | 1.44, 1.47 | 2.9, 2.9 | 2.7, 2.6 | 1,505 + 423; 1,266 + 367 | 1,735; 2,085 |
| `bazaar` | own | 2.76, 2.52 | 18.5, 16.7 | | 2,112 + 595; 2,188 + 578 | 1,305; 1,301 |
| | **none** | 3.01, 2.56 | 6.0, 5.1 | | 2,780 + 664; 2,569 + 720 | 1,057; 1,074 |
| `contended` | own | 1.64, 1.68 | 6.7 | | | 698; 487 |
| | **none** | 2.77, 2.37 | 5.5, 4.7 | | | 596; 412 |

In `bazaar` the busiest server had 11 times the mean of items read with own copies, and 22 to 25 times without. A loud set spills to
a twin only when its holder's CPU is busy.

`huddle simulate` has one gateway, which is the best case for own copies:

| fan-out | own | **none** |
|---|---|---|
| `tallow,scale=0.3,hours=1 --servers 48 --rate 150` | 1.35 | 1.36 |
| the same on 399 servers | 1.69 | 2.12 |
| `bazaar,scale=0.3 --servers 48 --rate 90` | 2.73 | 2.77 |
| the same on 399 servers | 5.98 | 6.50 |
| `popular,scale=0.15 --servers 120 --rate 45` | 1.03 | 1.04 |
| `contended`, the same | 1.68 | 3.53 |

A lone `GET` of one key never used an own copy. With 64 clients, the three servers of its cell shared it evenly, before and after.

## The choice

They are deleted, with routers as holders, their sessions, the news of fences in replies, and the sharing among a gateway's threads.
A query waits for a third as many servers, a dead gateway can't delay a write, and `tallow` is cheaper.

**It has a price.** Where best-sellers are written about as often as any one holder reads them, as in `contended`, a server's copy doesn't pay, while one
gateway's did. That gain shrank with each added gateway: [best-sellers](best-sellers.md) has 3.8 for `tallow` with 400 routers.

A roster in an old folder may still name routers. A leader ends those sessions when it takes over.
