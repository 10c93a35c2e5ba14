# 52. Strangers at a TLS gateway escape their limits on memory and time

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** 4,000 unfinished hellos took 279 MiB where 8 were allowed, and a stranger stayed for 18 s:
`strangers_exhaust_a_tls_gateway`, `tls_doubles_the_time_to_log_in`.

**Cause.** Nothing counted TLS's buffers, and the time to log in began again after the handshake.

**Fix.** Until it logs in, a caller is charged for what TLS may keep for it, and the oldest is closed to make room
(`crates/net/src/strangers.rs`). That has half of the strangers' allowance. Servers and the HTTP port use the same bound. There is one
deadline, from when the call is accepted. An unfinished handshake no longer counts toward `--max-clients`.

**Test.** `strangers::unfinished_hellos_take_a_bounded_part_of_a_gateways_memory` and
`strangers::the_handshake_counts_toward_the_time_to_log_in`.

**Cost.** By default about 2,500 TLS clients may be logging in at one instant. Beyond that, the slowest must connect again.

**Review.** A review reran both cases, and read the fix against `RESET` and a caller that is turned away as it logs in. It found nothing.
