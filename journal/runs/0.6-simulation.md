# The fault simulation, for 0.6

These 112,120 seeds were all new, and ran on 2027-01-08 and the next night. **Only 77,870 ran on the release's code,** `343a9505`, where the aim was 100,000. One of those gave a wrong answer.
They are spread evenly over the 80 configurations of `cargo xtask sim`, unless a row says otherwise.

| commit | first seed | seeds | what failed |
|---|---|---|---|
| `12574592` | 61000000 | 11,250, without recoveries | One hang: [bug 209](../bugs/209-seed-forgets-lives.md), fixed. |
| `3369d9ad` | 62000000 | 3,000 of `--wide` and `--death` | [Bug 210](../bugs/210-router-spins-for-a-held-write.md), which ended the run, and [bug 211](../bugs/211-entry-dated-before-an-expiry.md). Both are fixed. |
| `46fed098` | 64000000 | 20,000 | Two of [bug 212](../bugs/212-reading-thread-keeps-an-old-time.md), fixed. Two refused a light load ([bug 125](../bugs/125-goodput-falls-in-a-surge.md)). |
| `343a9505` | 65000000 | 8,750 of `--wide` | 65001767, below. |
| `343a9505` | 66000000, and each further million | 69,120 | **[Bug 214](../bugs/214-query-torn-beside-two-wrong-clocks.md), which is open.** 9 refused a light load, or were slow after a surge (bug 125). And 68019123, below. |

| seed | options | what happens |
|---|---|---|
| 65001767 | `--wide --recoveries --freezes` | A recovery is left unfinished, and a second gives its servers up. Both generations' first maps have one version, which the judge forbids. Huddle compares versions only within a generation, so we think that the judge is wrong. We left it as it is. |
| 68019123 | `--wide --recoveries --freezes --bundles` | After both survivors restart, a seat never moves to its chosen successor. **Not traced.** |
