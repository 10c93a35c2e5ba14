"""Random commands on lists, sorted sets, several sets and bits, and on collections that are large enough for pages."""

import random
from collections.abc import Callable

Words = list[object]

MEMBERS: Words = ["a", "b", "c", "count", "", 7, b"\x00\xff", "m1", "m20", "m300", "m999", "x" * 4000]
SCORES: Words = [0, 1, 1, 2, -3, 40, 500, 0.5, -2.25, "1e30", "1.5e-9", "inf", "-inf", "+inf"]
INDEXES: Words = [0, 0, 1, 2, 5, 130, 900, -1, -1, -2, -200, 2**63 - 1, -(2**63) + 1]
COUNTS: Words = [0, 1, 1, 2, 3, 150, -1]


def bulk(chance: random.Random, key: bytes) -> list[Words]:
    """Makes the key a collection of any size, or counts as many elements."""
    padding = "." * chance.choice([0, 0, 40])
    names = [f"m{number}{padding}" for number in chance.sample(range(3000), chance.choice([5, 140, 600, 1500]))]
    scored = [word for name in names for word in (chance.randrange(600), name)]
    sketch = f"sketch:{chance.randrange(3)}"
    groups: list[list[Words]] = [
        [["DEL", key], ["RPUSH", key, *names, *names[:100]]],
        [["DEL", key], ["SADD", key, *names]],
        [["DEL", key], ["ZADD", key, *scored]],
        [["DEL", key], ["ZADD", key, *scored]],
        [["DEL", key], ["HSET", key, *reversed(scored)]],
        [["ZADD", "equal scores", *(word for name in names for word in (1, name))]],
        [
            ["PFADD", sketch, *names],
            ["PFCOUNT", sketch],
            ["PFMERGE", "sketch:0", sketch],
            ["PFCOUNT", "sketch:0", "sketch:1"],
        ],
        [["DEL", sketch], ["PFADD", sketch], ["PFCOUNT", sketch], ["PFADD", sketch, "a"], ["PFADD", sketch, "a"]],
    ]
    return chance.choice(groups)


def draw(chance: random.Random, key: Callable[[], bytes]) -> Words:
    """One command. A few have a word that is wrong."""

    def pick(*choices: object) -> object:
        return "x" if chance.random() < 0.01 else chance.choice(choices)

    def name(names: str) -> str:
        return chance.choice(names.split())

    def some(make: Callable[[], Words]) -> Words:
        return [word for _ in range(chance.randint(1, 3)) for word in make()]

    def maybe(*options: Words) -> Words:
        return [word for option in options if chance.random() < 0.3 for word in option]

    def one_of(*choices: Words) -> Words:
        return chance.choice(choices)

    def run(bound: Callable[[], object]) -> Words:
        return [bound(), bound()]

    member, index, count = pick(*MEMBERS), pick(*INDEXES), pick(*COUNTS)
    members, keys = some(lambda: [pick(*MEMBERS)]), some(lambda: [key()])
    counted = [pick(*[len(keys)] * 30, 0), *keys]
    ranks, scores = run(lambda: pick(*INDEXES)), run(lambda: f"{pick('', '(')}{pick(*SCORES)}")
    names = run(lambda: pick("-", "+", "[m1", "(m1", "[m20", "(m5", "["))
    limit, end = ["LIMIT", pick(*COUNTS), count], pick("LEFT", "RIGHT")
    # These sums are exact in any order.
    weighed = maybe(["WEIGHTS", *(pick(1, 2, 0.5) for _ in keys)]) + [
        "AGGREGATE",
        pick("MIN", "MAX", *["SUM"][: 3 - len(keys)]),
    ]
    field = [name("u1 u7 u63 i5 i16 i64"), pick(0, 3, 77, "#2", -1)]
    commands: list[Words] = [
        [name("LPUSH RPUSH LPUSHX RPUSHX"), key(), *members],
        [name("LPOP RPOP ZPOPMIN ZPOPMAX"), key(), *maybe([count])],
        [name("LRANGE LRANGE LRANGE LTRIM ZREMRANGEBYRANK"), key(), *ranks],
        [name("LLEN ZCARD SCARD HLEN"), key()],
        ["LINDEX", key(), index],
        ["LSET", key(), pick(*INDEXES[:-2]), member],  # Redis cuts a larger index to 32 bits.
        ["LREM", key(), count, member],
        ["LINSERT", key(), pick("BEFORE", "AFTER"), member, members[0]],
        ["LPOS", key(), member, *maybe(["RANK", pick(1, 2, -1, -2)], ["COUNT", count], ["MAXLEN", pick(*COUNTS)])],
        one_of(["LMOVE", key(), key(), end, pick("LEFT", "RIGHT")], ["RPOPLPUSH", key(), key()]),
        [*one_of(["LMPOP", *counted, end], ["ZMPOP", *counted, pick("MIN", "MAX")]), *maybe(["COUNT", count])],
        [
            "ZADD",
            key(),
            *maybe([pick("NX", "XX")], [pick("GT", "LT")], ["CH"], ["INCR"]),
            *some(lambda: [pick(*SCORES), pick(*MEMBERS)]),
        ],
        ["ZINCRBY", key(), pick(*SCORES), member],
        [name("ZREM ZMSCORE SADD SREM SMISMEMBER HDEL HMGET"), key(), *members],
        [name("ZSCORE SISMEMBER HGET"), key(), member],
        [name("ZRANK ZREVRANK"), key(), member, *maybe(["WITHSCORE"])],
        ["ZRANGE", key(), *one_of(ranks, [*scores, "BYSCORE", *maybe(limit)]), *maybe(["REV"], ["WITHSCORES"])],
        ["ZRANGESTORE", key(), key(), *one_of(ranks, [*scores, "BYSCORE"]), *maybe(["REV"])],
        ["ZREVRANGE", key(), *ranks, *maybe(["WITHSCORES"])],
        [name("ZRANGEBYSCORE ZREVRANGEBYSCORE"), key(), *scores, *maybe(limit, ["WITHSCORES"])],
        [name("ZCOUNT ZCOUNT ZREMRANGEBYSCORE"), key(), *scores],
        [name("ZRANGEBYLEX ZREVRANGEBYLEX"), "equal scores", *names, *limit],
        [name("ZLEXCOUNT " * 9 + "ZREMRANGEBYLEX"), "equal scores", *names],
        ["ZSCAN", key(), 0, "COUNT", 10**6, "MATCH", pick("m1", "m20")],
        [name("SINTER SUNION SDIFF"), *keys],
        [name("SINTERSTORE SUNIONSTORE SDIFFSTORE"), key(), *keys],
        [name("SINTERCARD ZINTERCARD"), *counted, *maybe(["LIMIT", count])],
        [*one_of([name("ZINTER ZUNION"), *counted, *weighed], ["ZDIFF", *counted]), *maybe(["WITHSCORES"])],
        one_of([name("ZINTERSTORE ZUNIONSTORE"), key(), *counted, *weighed], ["ZDIFFSTORE", key(), *counted]),
        one_of(["SETBIT", key(), pick(0, 9, 700, -1), pick(0, 1)], ["GETBIT", key(), pick(0, 9, 700, -1)]),
        ["BITCOUNT", key(), *maybe([*ranks, *maybe([name("BIT BYTE")])])],
        ["BITPOS", key(), pick(0, 1), *[*ranks, name("BIT BYTE")][: chance.randrange(4)]],
        ["BITOP", pick("AND", "OR", "XOR", "NOT"), key(), *keys],
        [
            name("BITFIELD BITFIELD BITFIELD_RO"),
            key(),
            *some(
                lambda: maybe(
                    ["OVERFLOW", pick("SAT", "FAIL")],
                    ["GET", *field],
                    [pick("SET", "INCRBY"), *field, pick(*INDEXES[:-2])],
                )
            ),
        ],
    ]
    return chance.choice(commands)
