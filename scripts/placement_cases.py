"""The runs that placement.py makes. A case is a trace and the options of `huddle simulate`."""

from pathlib import Path
from typing import NamedTuple

DOCS = Path(__file__).resolve().parent.parent / "journal" / "runs"
MOVING = ["at-once", "ski-rental", "periodic", "groups"]
POLICIES = ["adaptive", "hash", "triples", *MOVING]
# Their recorded runs stay in the tables. Only a build of 49d9341 or earlier can make them again.
RETIRED = ["triples", "at-once", "groups"]
BUDGETS = [300, 750, 3000, 30_000]
BUSIEST_MAX = 220
HARD_SCALE = 0.3
# The slack that `--slack 0.1` really gives on each real trace, whose fullest cell needs more.
REAL_SLACK = {"ego-facebook": 0.238, "online-retail": 0.283}
REAL_VARIANTS = {
    "Mt-KaHyPar": ("offline", {}),
    "Huddle, no read limit, no copies": ("adaptive", {}),
    "Huddle, no copies": ("adaptive", {"read-limit": "auto"}),
    "Huddle, 2,000 copies": ("adaptive", {"read-limit": "auto", "copies": 2000}),
}
SERVICES = "storefront feed tiles dashboards features".split()
PRICES = [1, 3, 10, 30, 64]
REAL = {"ego-facebook": 3.8, "online-retail": 11.0}


class Row(NamedTuple):
    """A workload, and the goals that were set for it before the policy was written."""

    workload: str
    copies: int = 0
    budget: int = 3000
    fanout_max: float = None
    moves_max: float = None
    item_moves_max: int = None


ROWS = [
    Row("steady", fanout_max=1.1, moves_max=0.005),
    Row("drift", fanout_max=1.3, moves_max=0.09),
    Row("popular", fanout_max=3.0, item_moves_max=10),
    Row("popular", 2000, fanout_max=1.15),
    Row("tallow", fanout_max=3.5),
    Row("tallow", 2000, fanout_max=1.65, moves_max=0.09),
    Row("tallow", 0, 750),
    Row("tallow", 2000, 750, fanout_max=20),
    Row("random", moves_max=0.002),
]
HARD = """storm fleeting bait hot flash diurnal giant sparse chain overlap flip-flop tiny huge contended
noisy skewed long-tail""".split()
# Each is a label, a workload, and options that replace the usual ones.
HARD = [(f"`{name}`", name, {}) for name in HARD] + [
    ("`contended`, 2,000 copies", "contended", {"copies": 2000}),
    ("`storm`, no read limit", "storm", {"read-limit": "off"}),
    ("`giant`, no read limit", "giant", {"read-limit": "off"}),
    ("`tallow`, 95% full", "tallow", {"slack": 0.053}),
    ("`steady`, no slack", "steady", {"slack": 0}),
    ("`drift`, 9 servers", "drift", {"servers": 9, "read-limit": "off", "evidence-bytes": 200_000}),
    ("`drift`, 999 servers", "drift", {"servers": 999}),
]
HARD_AT_FULL_SIZE = [row for row in HARD if row[0] in ("`storm`", "`hot`", "`giant`", "`tallow`, 95% full")]


def tuned(policy):
    """Two rivals have a price, and get a lower fan-out with the one that they were tuned at."""
    return {**({"move-price": 4} if policy in ("ski-rental", "periodic") else {}), "policy": policy}


def words(options):
    return [f"--{name} {value}" for name, value in options.items()]


def case(trace, policy, scale=1, **changes):
    usual = {"servers": round(133 * scale) * 3, "rate": round(300 * scale), "move-budget": round(3000 * scale)}
    options = {**usual, "read-limit": 200, "evidence-bytes": 16384, "copies": 0, **changes, **tuned(policy)}
    return " ".join([trace, *words(options)])


def reference(row, policy="adaptive", trace=None):
    trace = trace or f"builtin:{row.workload},seed=1"
    return case(trace, policy, **{"copies": row.copies, "move-budget": row.budget})


def seeds(row):
    return [reference(row, trace=f"builtin:{row.workload},seed={seed}") for seed in (1, 2)]


def hard(row, policy, scale=HARD_SCALE):
    return case(f"builtin:{row[1]},scale={scale}", policy, scale, **row[2])


def real(name, policy, **changes):
    options = {"servers": 120, "slack": 0.1, "passes": 100, "move-budget": 3000, "read-limit": "off", "copies": 0}
    if policy == "offline":
        options = {"servers": 120, "slack": REAL_SLACK[name]}
    return " ".join([f"real:{name}", *words({**options, **changes, **tuned(policy)})])


def real_variant(name, variant):
    """The whole trace, and the same with every fifth query left out."""
    policy, changes = REAL_VARIANTS[variant]
    return [real(name, policy, **changes), real(name, policy, **changes, **{"unseen-every": 5})]


def bazaar(seed, budget, extra=""):
    return f"builtin:bazaar,seed={seed} --servers 399 --move-budget {budget}{extra} --policy adaptive"


BAZAAR = [(seed, budget, "") for budget in (3000, 750) for seed in (1, 2, 3)]
BAZAAR += [(1, 3000, extra) for extra in (" --copies 0", " --copies 0 --read-limit off", " --routers 32")]
BAZAAR += [(1, 750, " --copies 0"), (1, 30_000, "")]


def priced(workload, price):
    return f"builtin:{workload},scale=0.2 --servers 78 --rate 60 --move-budget 6000 --move-price {price} --policy adaptive"


PRICED = ["tallow", "bazaar", "fleeting", *SERVICES]


def sweep(budget, copies, policy):
    return reference(Row("tallow", copies, budget), policy)


def all_cases():
    cases = [bazaar(*row) for row in BAZAAR]
    cases += [priced(workload, price) for workload in PRICED for price in PRICES]
    cases += [case for name in REAL for variant in REAL_VARIANTS for case in real_variant(name, variant)]
    cases += [case for row in ROWS for case in seeds(row)]
    cases += [real(name, policy) for name in REAL for policy in [*POLICIES, "offline"]]
    cases += [reference(row, policy) for row in ROWS for policy in POLICIES]
    cases += [sweep(budget, 0, policy) for budget in BUDGETS for policy in ["adaptive", *MOVING]]
    cases += [sweep(budget, 2000, "adaptive") for budget in BUDGETS]
    cases += [hard(row, "adaptive", 1) for row in HARD_AT_FULL_SIZE]
    cases += [hard(row, policy) for row in HARD for policy in ["adaptive", *MOVING]]
    return list(dict.fromkeys(cases))
