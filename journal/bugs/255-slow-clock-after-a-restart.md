# 255. After a cell restarts, one slow clock makes it lose confirmed writes

**Fixed.** A model that recorded clients under faults found it.

**How it showed.** One clock was a day behind. All three servers restarted, the third a little later. 403 of 4,550 keys that were then confirmed with an hour to live were gone within seconds.

**Cause.** Two servers without a memory of the time took the earlier of their clocks, however far apart those were. They then counted as settled, and asked the third only 2 s later.

**Fix.** Two clocks that disagree give a span, and no point. While that lasts, the servers ask every 50 ms, and a write that sets a time to live waits. See [a cell's time](../a-cells-time.md).

**Test.** `two_restarted_servers_that_disagree_set_no_time_to_live_until_the_third_has_answered`, in `crates/node/tests/cluster/wrong_clocks.rs`.

**Cost.** Such a write waits for the third server's first answer.
