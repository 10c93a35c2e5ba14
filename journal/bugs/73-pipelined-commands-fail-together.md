# 73. Pipelined commands fail on a healthy cluster, by sharing a deadline, a limit or a refusal

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `pipeline_shares_one_deadline`, `merged_writes_share_a_limit` and `set_command_fails_its_pipeline_during_an_upgrade`.

**Cause.** A chunk's writes are one batch, with one deadline, however large their items. Commands on one key are joined into one write, with one allowance for floats
and padding. And during an upgrade from 0.3 the router refuses a whole batch for one command on a set.

**Fix.** If a batch of several commands runs out of time while its cells save some, the gateway sends again those that were certainly not applied. So that the last ones
don't end as `UNKNOWN`, a batch that takes many entries stops sending three entries' time before its deadline. The gateway joins commands only while their worst case fits
the allowance. During an upgrade, commands that need 0.4 get chunks of their own.

**Test.** `writes_that_a_working_cell_had_not_come_to_get_a_deadline_of_their_own` and `commands_that_are_joined_stay_within_one_writes_allowance`, and the last test of `crates/gateway/src/chunk/tests.rs`; and the router's
`what_a_slow_cell_has_not_come_to_by_the_deadline_is_not_applied_rather_than_unknown`.

**Cost.** Pipelined float increments of one key take a sync for every 48. A pipeline's operations are copied once more. One command on very many large items stops up to
three eighths of its deadline early, so it may save fewer of them.

**Review.** A review found that pipelined scripts still shared a deadline: of 40 that took 0.15 s each on one key, 18 got `UNAVAILABLE`. Those that a deadline left out now get
a new one (`pipelined_scripts_do_not_fail_for_the_time_that_those_before_them_took`). The metrics count such a try as a failure. Pipelines of 90,000 small commands, and of 150 MB, succeeded on a busy cluster.
A second review read the new rounds for a script that could run twice, or overtake another, and found none.
