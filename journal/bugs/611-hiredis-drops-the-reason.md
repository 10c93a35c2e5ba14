# 611. With hiredis, redis-py doesn't say why its pipeline was cut short

**Fixed for RESP3,** which is that client's default. A model that ran CI on a machine with hiredis found it.

**How it showed.** `167-redis_py_repeats_a_pipeline--no-disk` failed wherever hiredis was installed. The write was applied once, but the call raised only `Protocol error, got " " as reply type byte`.

**Cause.** The gateway ends such a call with [a line that is no valid reply](167-pipeline-cannot-be-sent.md#a-spool-and-a-refusal-that-is-not-retried). The parser in Python quotes that line, and hiredis only its first byte.

**Fix.** The gateway first sends the text in a notice of maintenance that lacks a field. redis-py logs that whole, as an error, which goes to standard error by default. The exception's text is unchanged.

| option | why it lost |
|---|---|
| An error reply | A pipeline keeps it and reads on. The few that are raised at once are also retried. |
| An error for each dropped command | The gateway can't tell where the call ends. It would go on refusing that connection, or close it and cause the resend. |
| A malformed `MOVED`, whose text Python's own error quotes | That is no `RedisError`, so callers wouldn't catch it. |

**Test.** That case with `--no-disk --hiredis`, which failed without the fix. Its other forms now keep hiredis out, whatever is installed.

**Cost.** A client without hiredis gets the text twice. With hiredis and RESP2, or with notices of maintenance off, the reason is still lost.
