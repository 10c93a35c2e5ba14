"""SUNIONSTORE of seven sets of 50,000 short members is refused, though it passes no documented limit.

The control uses six sets.
"""

from case_rig import CONTROL, pair, run


def check():
    days = [f"day:{it}" for it in range(6 if CONTROL else 7)]
    both = pair()
    for store in both:
        for day in days:
            store("SADD", day, *[f"user:{it}" for it in range(50000)])
    size = sum(both[0]("MEMORY", "USAGE", day) for day in days)
    got, wanted = [store("SUNIONSTORE", "week", *days) for store in both]
    return got != wanted, f"on {size} bytes of sets, Huddle said {got!r} and Redis said {wanted!r}"


run(check)
