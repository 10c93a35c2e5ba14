# 379. A call with 7,990 arguments leaves its script half done

**Fixed.** A model running Redis's own tests found it. The fix of bug 232 caused it, and no release had it.

**How it showed.** The call failed with "stack overflow (not enough stack slots available)", but its `LPUSH` was kept.

**Cause.** Limits came to be recognised by how their messages end, and this ending was missing.

**Fix.** It counts as the limit on arguments, so the script changes nothing.

**Test.** `a_call_with_very_many_arguments_runs_or_stops_its_script` tries every count from 7,900 on. The case is `connectors/wide_call_fails_after_its_write`.
