# 71. With a large `--evidence-bytes`, no leader lasts

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** With 1 GiB of evidence and a third of a core, one pause stopped writes for 30 s: `much_evidence_and_no_leader_lasts`.

**Cause.** Each new leader filled its whole ledger on Raft's thread, which took longer than its lease.

**Fix.** A ledger takes 64 MiB at most (`crates/placement/src/ledger/mod.rs`). That also mends clusters that were founded with more.

**Test.** `ledger::tests::a_new_leader_fills_little_memory_whatever_the_setting`.

**Cost.** A cell keeps at most 64 times the default evidence, not 1,024 times. `huddle simulate` refuses more.

**Review.** The change was read, and nothing was found. Its test checks the limit, and not the time.
