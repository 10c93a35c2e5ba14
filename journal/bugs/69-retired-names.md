# 69. Names of retired servers and a silent name server stop a cell's writes

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `names_of_retired_servers_stop_writes`: writes stopped for 10 to 26 s, with no server at fault.

**Cause.** The coordinator dials each silent server every second, and names were resolved on the threads that also fetch from the table. A look-up that had timed out kept its thread.

**Fix.** Servers, gateways and the library look names up on threads of their own, one at a time for each name (`crates/net/src/names.rs`). A call joins the look-up that is running.

**Test.** `a_call_by_name_takes_none_of_the_threads_that_wait_for_the_disk`, in `crates/net/tests/connections.rs`, and the one in `names.rs`.

**Cost.** A thread is started for each look-up. At most 256 run at once: while more names than that get no answer, other names wait in line with them. Addresses never wait.

**Review.** A review read the fix, and reran the case. It found nothing.
