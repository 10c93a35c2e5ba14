# 471. An export or an import succeeds though its Redis has reloaded an older file

**Fixed.** A model testing the operator's tools found it.

**How it showed.** The target ran `DEBUG RELOAD NOSAVE` in the middle of an export, which exited with 0 with keys missing. So did an import whose source reloaded.

**Cause.** `INFO` counts no flush for a reload. [Bug 419's fix](419-follow-forgets-a-flush.md) covered only `--follow`.

**Fix.** An export, a plain import and `verify` fail if Redis's count of `DEBUG` calls rises meanwhile. `INFO` doesn't tell a reload from the other calls: the number of keys last loaded can be the same as before.

At first we left imports alone, since to them a flush is just many deletes. But a reload brings old values back as a restart does, which fails them.

**Tests.** `test_a_reload_fails_an_export_or_an_import`, in `.ci/stock/test_doubtful_copies.py`. The finder's case is `tools/export_misses_a_reload` in `checks/finds`. CI leaves it out, since it must catch the export midway by polling.

**Cost.** A harmless `DEBUG` fails these tools too, which can be run again. Redis 7 refuses that command by default.
