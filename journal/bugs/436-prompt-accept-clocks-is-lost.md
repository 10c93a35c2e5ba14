# 436. `accept-clocks` does nothing if it is given just as the clocks are set back

**Fixed.** A model testing the fixes of bugs 211 and 261, which added that order, found it.

**How it showed.** The order succeeded, and the refusals went on, in 4 of 5 runs. Given 50 ms later, it worked in 4 of 4.

**Cause.** A leader applied the order as soon as its map had it, when its agreed time was still the one from before the step. The step then counted as a new one. An earlier repair had covered only a step that was already in doubt.

**Fix.** A server counts the order only once it has compared clocks at least 0.3 s later. A fixed delay alone would have failed whenever that comparison was late.

**Tests.** `the_order_counts_though_it_comes_before_the_clocks_have_been_compared`, in `crates/node/tests/cluster/commits/script_times.rs`. The case is `record/prompt_accept_clocks_is_lost`.

**Cost.** The refusals end about 0.3 s after the order.
