# 471. An export succeeds though its Redis has reloaded an older file

**Fixed.** A model testing the operator's tools found it.

**How it showed.** The target ran `DEBUG RELOAD NOSAVE` in the middle of an export, which exited with 0 with keys missing.

**Cause.** `INFO` counts no flush for a reload. [Bug 419's fix](419-follow-forgets-a-flush.md) covered only `--follow`.

**Fix.** An export fails if the target's count of `DEBUG` calls rises meanwhile. `INFO` doesn't tell a reload from the other calls: the number of keys last loaded can be the same as before.

The finder saw a plain import exit with 0 after its source had reloaded. We left that. As after a flush, the keys are gone from Redis by a client's command, and the import has copied every key that existed throughout. It deletes nothing.

**Tests.** `test_a_reload_fails_an_export`, in `.ci/stock/test_doubtful_copies.py`. The finder's case is `tools/export_misses_a_reload` in `checks/finds`. CI leaves it out, since it must catch the export midway by polling.

**Cost.** A harmless `DEBUG` fails an export too, which can be run again. Redis 7 refuses that command by default.
