"""Rotating a nearly full list is refused, though its size wouldn't change. The control's list has more room."""

from case_rig import CONTROL, pair, run


def check():
    both = pair()
    for store in both:
        for number in range(14 if CONTROL else 15):
            store("RPUSH", "ring", bytes([65 + number]) * (1 << 20))
    got, wanted = [store("LMOVE", "ring", "ring", "LEFT", "RIGHT") for store in both]
    return (
        got != wanted,
        "both rotated the list" if got == wanted else f"Redis rotated the list, and Huddle said {got!r}",
    )


run(check)
