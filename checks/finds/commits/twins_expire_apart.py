"""A transaction without any script gives two keys one time to live, and they expire at different instants. It needs a
command such as SMOVE, and a TTL of one of the two keys. The control has SREM and SADD in place of SMOVE."""

from case_rig import CONTROL, main


def case(cluster):
    client = cluster.found(3)
    move = [("SREM", "from", "m"), ("SADD", "to", "m")] if CONTROL else [("SMOVE", "from", "to", "m")]
    client("SADD", "from", *range(50_000))
    gaps, torn = [], 0
    for _ in range(20):
        client.pipeline([("SET", "a", 1, "EX", 60), ("SET", "b", 1, "EX", 60), ("SADD", "from", "m")])
        reply = client.pipeline(
            [("MULTI",), ("TTL", "a"), *move, ("PEXPIRE", "a", 300), ("PEXPIRE", "b", 300), ("EXEC",)]
        )
        assert reply[-1][-2:] == [1, 1], reply
        a, b = client.pipeline([("PEXPIRETIME", "a"), ("PEXPIRETIME", "b")])
        gaps += [b - a] if min(a, b) > 0 else []
        seen = set()
        while (None, None) not in seen:
            seen.add(tuple(client.pipeline([("MULTI",), ("GET", "a"), ("GET", "b"), ("EXEC",)])[-1]))
        torn += (None, b"1") in seen
    print("milliseconds between the two expiries:", gaps)
    if any(gaps) or torn:
        return (
            f"the keys expired up to {max(gaps)} ms apart, and a snapshot saw only one of them in {torn} of 20 rounds"
        )


main(case)
