# 555. A leader that was deposed during a pause sends copies whose minute has begun

**Fixed.** It was left over from [bug 460](460-waiting-copy-passes-the-budget.md), where a model had found it by reading.

**How it showed.** In a scripted test, a leader proposed the payment for some copies, and was paused for 5 s. It woke, applied that entry, and sent the copies. Its successor had already reported their permits as spent, so those could be used again less than a minute after the copies.

**Cause.** A leader sent bought copies for as long as it believed that it led.

**Fix.** It sends them only while it holds its lease, during which there is no successor. Like the budget's minute itself, that goes by clocks. A holder's request for the same item waits with them.

**Cost.** A leader without its lease sends no new copies until it has it again.

**Test.** `a_leader_that_was_deposed_during_a_pause_sends_no_copy_whose_minute_has_begun`, in the node's `bundles.rs`. It catches the planted `PushWithoutLease`.
