# 203: A gathered set that turns loud is copied only to its own cell

**Fixed.** It gave no wrong answer.

A set of 40 keys is gathered in one of eight cells, and one router then reads it without a break. The ledger sheds 16 of the keys by moves, and copies them back to two servers of the same cell.
So no other cell takes a share of the reads. Mirrors spread this set over more than 9 of 15 servers after 300 reads.

It depends on when the reads come. With a router that uses checks, 8 of 24 servers answer after 1,800 reads. With one that uses witnesses, at most 4 do.
`3914d403` kept the test to checks. `bundling::so_is_one_whose_router_uses_witnesses`, in the node's tests, plays the other case.

**The cause.** A cell took every item that arrived without an anchor for one that many sets share, and shed items arrive so. Routers then found the copies by a cover
and not by a probe, and only a probe seeks second holders. That rule had gained 2% on a shop's seen baskets and nothing on unseen ones, so it is deleted.
