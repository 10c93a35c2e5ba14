# 594. An export drops other databases without a word if its URL ends in `/0`

**Fixed.** A model that followed the manual as a user found it.

**How it showed.** With an application's usual URL, none of 50 carts in database 1 arrived, and the export exited with 0.

**Cause.** A number in the URL selects one database. The export read the others' items, and dropped them uncounted.

**Fix.** The export counts them, writes the rest, and fails unless it is given `--allow-skipped`. `import` and `verify` report such keys as `in_other_databases`.
Those two don't fail. The manual has always offered `/N` as the way to import one application's database from a shared Redis, where the other keys are rightly left.

**Test.** `test_databases_that_a_url_leaves_out_are_counted_and_fail_an_export`, in `.ci/stock/test_false_successes.py`.

**Cost.** A script that exports one of several databases needs the option.
