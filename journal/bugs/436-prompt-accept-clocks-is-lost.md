# 436. `accept-clocks` does nothing if it is given just as the clocks are set back

**Open.** A model testing the fixes of bugs 211 and 261, which added that order, found it.

**How it shows.** The order succeeds, and the refusals go on, in 4 of 5 runs. Given 50 ms later, it worked in 4 of 4. Giving it again ends them.

**Cause.** Probably a cell applies the order before its agreed time has seen the step. One repair didn't cure it. Next, have a leader apply the order only once it has known of it for a second.

**Test.** `record/prompt_accept_clocks_is_lost` in `checks/finds`. It is a race, so CI lets it pass or fail.
