# Every bug that a check found

Each entry gives the check, the symptom, the cause and the fix. Seeds replay only on the commit
before the fix.

## A cell hoarded permits

Found by the fault simulation's check that the cluster comes to rest (seeds 66, 261 and 269). A
full cell asked for 16 permits a second to evict items, had none that it could evict, and kept them
all: each new grant restarted the timer after which unused permits go back. In an hour it would
have held the whole budget. The timer now runs from when the cell last began a move.

## A handover that could never fit

Found by the same check (seed 1984). A handover reserved a fixed 256 bytes beyond its directory,
which was more than a tiny cell's whole capacity, so it was offered and declined for ever. The
slack now shrinks with the capacity, and a refused handover rests for longer.
