# 326. Scripts and `COPY` are refused for memory at once, where reads wait

**Fixed.** A model testing the clients found it.

**How it showed.** 200 clients each ran a short script on a string of 1 MiB. Over a third got `UNAVAILABLE`, from 4 ms on.

**Cause.** Their room was only ever tried for, since the records had been read by then.

**Fix.** An attempt without room drops its records and its result, waits in line, and reads again (`crates/script/src/driving.rs`).

**Test.** `scripts_wait_their_turn_for_memory`, in `huddle/tests/cluster/scripts.rs`.

**Cost.** One that waits reads its items twice, or three times if its result is large too.
