# What do each key and each byte of a read cost?

**The problem.** A gathered query took over twice the CPU of a bare relayed copy. Each key had eight updates of a reference count at the gateway, and each value was two pieces of a write.
The aims, for server and gateway together, were 170 µs for 110 values of 2 KB, 45 for 100 of 100 bytes, and 15 for one `GET`. **None is reached.** Large values, small unpacked values and `HMGET`s gained most.

    scripts/read_costs.py OLD NEW --rival --cases mget:110:2048 --seconds 1 --warmups 7

Figures are µs of CPU for each query, at the servers + the gateway. There is one cell, each process has one reading thread, there are no copies, and 32 clients compare every reply.
Both builds trusted clocks, so that checks don't count. *Old* is `fa736842`, and *new* is `5ab684d0`, which also has cheaper sockets and a faster location cache.

## The roofline

A bare server and relay, in C++, parse nothing and look nothing up. They ran once, on the machine of the next table.

| | bare server + relay | the aim | old | new | Redis + twemproxy |
|---|---|---|---|---|---|
| 110 x 2 KB | 94 + 94 = 188 | 170 | 306 (285 to 349) | **281** (271 to 291) | 454 (439 to 455) |
| 100 x 100 bytes | 5 + 19 = 24 | 45 | 125 (118 to 135) | **101** (99 to 102) | 81 (74 to 81) |
| one `GET` | 2 + 16 = 18 | 15 | 43 (40 to 44) | **42** (41 to 43) | 18 (18 to 20) |

The aims were set where the bare copy took 127. Here each process has a core to itself, so each write probably wakes an idle one, and two aims lie below the roofline.
By their ratio to it, 2 KB values should take 1.34 times the bare copy, and take 1.49.

## Where it stands

These are medians of three alternating runs on 32 quiet cores, with the range of the sum. Four cases ran side by side, after 3 s of warming up.

| read | old | new | Redis + twemproxy |
|---|---|---|---|
| `MGET`, 100 x 50 bytes | 75 + 60 (127 to 163) | 61 + 50 (107 to 129) | 35 + 44 (70 to 80) |
| 100 x 100 bytes | 66 + 60 | 56 + 45 | 35 + 44 |
| 100 x 512 bytes | 118 + 92 (178 to 243) | 72 + 62 (118 to 145) | 64 + 73 (118 to 143) |
| 110 x 2 KB | 169 + 137 | 161 + 120 | 266 + 188 |
| 100 x 16 KB | 1,297 + 2,011 (3,099 to 3,494) | 1,504 + 933 (2,269 to 2,493) | 2,047 + 938 (2,843 to 3,025) |
| 20 x 64 KB | 905 + 1,595 (2,322 to 2,711) | 1,024 + 701 (1,709 to 1,793) | 985 + 652 (1,622 to 1,909) |
| one `GET` | 18 + 25 | 16 + 25 | 4 + 15 |
| pipelined `GET`s, 100 x 50 bytes | 100 + 79 (150 to 192) | 70 + 72 (133 to 147) | 95 + 388 (461 to 491) |
| 100 x 2 KB | 216 + 149 (327 to 421) | 197 + 152 (293 to 373) | 346 + 676 (995 to 1,157) |
| pipelined `HMGET`s, 100 x 50 bytes | 246 + 229 (450 to 535) | 156 + 169 (309 to 417) | 114 + 413 (517 to 570) |
| 100 x 2 KB | 374 + 344 (639 to 722) | 332 + 262 (588 to 612) | 381 + 589 (941 to 1,233) |

With values of 16 KB or more, the servers' part rose by 13 to 16%, at twice the rate. We don't know why.

During the remaining cases the host kept the cores waiting for about half as long as they ran, **so these are only rough.**

| read | old | new |
|---|---|---|
| pipelined `GET`s, 20 x 64 KB (twemproxy: 1,389 + 1,174) | 1,125 + 2,270 | 1,181 + 921 |
| pipelined `HMGET`s, 20 x 64 KB (twemproxy: 1,413 + 1,217) | 1,415 + 1,308 | 1,523 + 2,368, before the last change below |
| the library, 100 x 50 bytes; 110 x 2 KB; 20 x 64 KB | 480; 703; 2,424 | 405; 727; 2,592 |
| TLS, `MGET` of the same three | 319; 865; 5,482 | 248; 838; 4,079 |
| TLS: one `GET`; 100 `GET`s of 2 KB; 100 `HMGET`s | 89; 771; 1,061 | 88; 731; 957 |
| TLS, the library, 100 x 50 bytes; 110 x 2 KB | 689; 1,350 | 582; 1,193 |

The library's figures are of 32 routers with one query each, and include the benchmark's own checks.

## Each change by itself

These ran on four cores of a machine with a load of 60 to 270, without link-time optimisation. Builds took turns, but differences under 15% mean nothing.
Changes that touch different paths shared a build, so each row gives the case and the process that its change touches.

| change | its gain |
|---|---|
| A server frames strings as RESP in one block, while it checks them. A gateway passes runs of it on (`crates/wire/src/framed.rs`). | Gateway, 110 x 2 KB: 195 to 150. Servers: none, since a second copy takes the place of the pieces. |
| Keys lie flat from the batch to the table, and equal asks share a list (`crates/wire/src/keys.rs`). A bitmap finds repeated keys. | Gateway, 100 x 100 bytes: 76 to 56. With 2 KB: none (150 to 162). |
| A frame of over 512 KB is joined in a buffer that is mapped already (`crates/net/src/assembly.rs`). A process keeps up to 9 MiB for that. | Gateway, 20 x 64 KB: 2,175 to 971. This was the worst gap. |
| The location cache keeps the places in leaves that a commit left alone. Each commit had dropped them all, so a small value cost a copy and a check of 4 KB. | Servers, 100 x 100 bytes, before they are packed: 251 to 155, and 173 to 77. That build also had the faster cache. |
| A command on one key makes five allocations fewer. | Gateway, 100 `HMGET`s: 394 to 324. |
| A holder looks up all its copies, prefetches them, and frames them without a clone. | Not measured. It was 15% of the servers' profile. |
| Queries are boxed in the router's B-tree, and a packed read's places aren't sorted. | Too small to measure. Each was about 3% of a profile. |
| Long replies to asks are copied one by one. | Gateway, 20 `HMGET`s of 64 KB: 1,835 to 966. |

## Wrong guesses, and what was left

- **Reference counts were to be 17% of the gateway.** Removing six of eight gained less than the page faults and the dropped places, which nobody had suspected. Most of what remains is cache misses: no line has over 1.5%.
- **One shared copy of a reply's asks** saved two allocations a key, and brought the page faults back for large ones.
- **Another allocator.** With mimalloc, the share of allocation in a `GET` fell from about 8 to 5%, and `HMGET`s gained nothing that we could see. The cost is that of touching cold memory.
- **Counting only a sample of queries toward copies** wasn't built. Counting is under 2% of the gateway on `tallow` and `bazaar`, and a sample would see a loud set later. **Hashing each key once** wasn't either: hashing keys is about 2% of a server.
- **One `GET`** spends 55 to 60% of the gateway's time in the kernel, as much as twemproxy's whole. The rest is spread over 45 files. Joining different clients' `GET`s into one query would share it, but would teach placement false sets.
- **TLS** adds about 35 µs for each pass of AES over 220 KB, of which a query has three, and the copies of rustls. The kernel's TLS is untried, and so is `splice`, which could spare a plain gateway about 20 µs.
