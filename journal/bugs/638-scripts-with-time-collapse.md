# 638. Scripts that read `TIME` collapse under mild contention

**Fixed.** A model testing [the fix of bug 565](565-script-takes-effect-after-its-time.md) found it. That fix caused it, and no release has it.

**How it showed.** Five clients ran a script that reads `TIME` and writes two of ten keys. Within 5 s they fell from about 100 calls a second to between 2 and 5, and a tenth failed, for good.

**Cause.** A commit that waited for another script's keys missed its time, and that raised the gateway's lead. Every script then held its keys for longer, so the next wait was longer too.

**Fix.** A miss raises the lead only if the script had locked its keys before it took the time. After any other it locks them, and tries again with the same lead.
That alone cured nothing: scripts with locks still missed, mostly by 10 to 40 ms whatever their lead, and each such miss added half to it. So a miss now adds only one and a half times what was lacking, and a hit takes off a sixteenth, and not a 64th.

**Cost.** A lead that really is too short takes one more try to mend, so the test of slow commits allows four commits in place of three.
In two runs on a crowded machine, the five clients made 42 and 39 calls a second, and none failed. Before bug 565's fix they made 149 in the same minute.
No test in CI guards the two factors, since only a rate shows them.

**Test.** `a_miss_lengthens_its_lead_only_if_no_other_script_can_have_caused_that`, in `crates/script/src/attempt/tests.rs`.
