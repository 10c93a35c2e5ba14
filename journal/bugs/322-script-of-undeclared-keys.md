# 322. A script that adds up 1,000 or more undeclared keys always gets `UNAVAILABLE`

**Fixed.** A model testing the clients found it.

**How it showed.** A loop that added the `GET` of each of 2,000 undeclared keys ran out of time on an idle cluster. With `or 0` after the call it took 0.04 s.

**Cause.** A run takes a key that it lacks for absent. A script that relies on the key then fails, so each run found only one more key.

**Fix.** From its third run on, a script is given a *stand-in* for a missing key: the record of a key with a like name that the same command has just read (`crates/script/src/stand_ins.rs`). The loop then goes on, and names all its keys. Nothing else of such a run is used. Guessed keys that are too large together no longer fail the script.

**What lost.** A runner that asks for each key as it goes costs a round trip for each, and lets a dead cell hold runners. A fixed stand-in such as `1` suits a sum, but not JSON. Using stand-ins in one run at a time failed where each item names another key, since the next run forgot what the last had fetched.

**Test.** `a_loop_that_relies_on_thousands_of_undeclared_keys_takes_few_runs`, and the case `connectors/script_of_undeclared_keys_never_ends`.

**A relapse.** The first fix of [bug 378](378-stand-in-names-itself.md) took the 17th command on a stand-in for a circle, so a loop over 24 fields of each hash again found one key in each run. A model testing that fix found it. The limit now follows how often the run used the keys that it had. The tests are `a_loop_with_many_commands_on_each_key_takes_few_runs` and the case `connectors/loop_over_records_never_ends`.

**Short prefixes.** The same model found that a loop still failed if `l:7` holds JSON that names `p:7`, which holds a number. The shared id counted for more than the prefix, so the wrong kind of record stood in. Names that differ only in their digits, or in words that have one, now come first. Where that still picks wrongly, the script [scouts](386-long-chain-of-keys.md). The test is `a_loop_over_two_kinds_of_key_with_short_prefixes_takes_few_runs`, and that case shows it with `--json`.

**A guess that ends its runner.** A model testing the core found that a loop over 900 JSON items of 2 KB always failed, as did one that works for a third of a second. Its guess passed a small runner's memory, or its time, and only its first missing key had been reported.
A guess now reports its keys whenever their number has doubled, and then gets its time anew. One that runs out of memory goes to a large runner, as any other run does. The tests are `a_guess_that_never_returns_has_reported_half_of_its_keys` and the case `connectors/killed_guess_finds_one_key`.

**Wild guesses.** A model testing that fix found that a guess which fills a table for ever then held a large runner, of which there are two. With 32 such clients, 104 of 144 calls got `UNAVAILABLE`, as did a bystander. Now only a guess that has touched 64 keys goes to a large runner. Giving none to any guess lost: on a busy machine, 3 of 12 calls of the loop over 900 items ran out of time. A guess that touches 64 keys and then grows for ever could still fill both, so only one guess at a time gets one. The others don't wait, but go on from the keys that they have found, which takes them more runs. The tests are `a_guess_of_few_keys_takes_no_large_runner`, `only_one_guess_at_a_time_gets_a_large_runner` and the case `connectors/wild_guesses_fill_the_large_runners`.

**Cost.** A script may read up to 8,192 keys that it doesn't need, in a few of its runs.
A long chain, in which each key names the next, is [bug 386](386-long-chain-of-keys.md).
