"""Rotating a nearly full list is refused, though its size wouldn't change. The control's list has more room."""

import sys

from pair import pair

with pair() as both:
    for store in both:
        for number in range(14 if "--control" in sys.argv else 15):
            store("RPUSH", "ring", bytes([65 + number]) * (1 << 20))
    got, wanted = [store("LMOVE", "ring", "ring", "LEFT", "RIGHT") for store in both]
print("both rotated the list" if got == wanted else f"Redis rotated the list, and Huddle said {got!r}")
sys.exit(0 if got == wanted else 1)
