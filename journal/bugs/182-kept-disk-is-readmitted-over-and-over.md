# 182. A server that keeps its disk is excluded and readmitted over and over

**Fixed.** Found by the simulation: seed 9042256 with `--wide`, at `a0a76f6`.

**How it showed.** A server had a seat again, and [kept its disk](../rejoining.md#releases). The other two served, and never finished with its exclusion. Nothing was lost.

**Cause.** It sends only hellos, so it was missed. But it replied to the report that began its exclusion, so it was heard, and readmitted.

**Fix.** It reports nothing, unless another seat's readmission needs its consent (`stays_excluded` in `crates/replica/src/replica/farewells.rs`).
At first it fell silent as soon as its own record of that readmission was finished. If that one report was lost, the partner stayed at `Readmitting` for good, as a tester of the fix suspected. It now reports until the partner has finished too.
The seed still ends in the wait of that disk, which is listed with [bug 127](127-disk-that-is-behind-stops.md).

**Test.** `old_programs::the_other_two_exclude_such_a_server_once` and `such_a_server_repeats_its_consent_to_a_readmission`, in `crates/replica/tests/group`.

**Cost.** The other two keep sending it their report, as they do a dead server.
