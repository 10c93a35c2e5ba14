# 203: A gathered set that turns loud is copied only to its own cell

**Open.** It gives no wrong answer.

A set of 40 keys is gathered in one of eight cells, and one router then reads it without a break. The ledger sheds 16 of the keys by moves, and copies them back to two servers of the same cell.
So no other cell takes a share of the reads. Mirrors spread this set over more than 9 of 15 servers after 300 reads.

It depends on when the reads come. With a router that uses checks, 8 of 24 servers answer after 1,800 reads. With one that uses witnesses, at most 4 do.
`3914d403` kept the test to checks. `bundling::so_is_one_whose_router_uses_witnesses`, in the node's tests, plays the other case and is expected to fail.
