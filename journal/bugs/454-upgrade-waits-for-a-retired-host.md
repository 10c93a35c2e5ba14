# 454. An upgrade waits for another cluster's server, and a recovery then gives the waiting servers up

**Fixed.** A model testing the operator's tools found it.

**How it showed.** The first three machines had been retired, and ran another cluster on 0.6. Servers that still named them in `--coordinators` waited for good to upgrade their folders. `huddle recover` called their cell lost, and 1,005 of 3,000 keys were then absent.

**Cause.** A server waited for any earlier release at those addresses. The tool took its refusal for silence.

**Fix.** A server doesn't wait for a host that its map lacks. The fix of [bug 447](447-recovery-gives-up-other-certificates.md) makes the tool stop at such a refusal.

**Test.** `no_upgrade_waits_for_a_host_that_the_map_lacks` and `nor_one_that_waits_to_upgrade_its_folder`, in `huddle/tests/cluster/fixtures/earlier_programs.rs`.

**Cost.** None.
