# 43. A stranger with no certificate stops a cell by replaying one TLS hello

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** 1,000 replayed hellos a second at each peer port caused elections, and gaps of up to 5.8 s in writes:
`a_stranger_stops_a_cell_with_tls_hellos`.

**Cause.** Handshakes ran on Raft's thread, on the reading threads, and on the gateway's clients' threads. The caller could
choose P-384, which takes a millisecond.

**Fix.** Each port with TLS has one thread that accepts its calls and runs their handshakes (`crates/net/src/listener.rs`). No other
thread hears of a caller until its handshake is done. Servers and gateways no longer exchange keys by P-384.

**Test.** `strangers::replayed_hellos_take_no_time_from_the_threads_that_serve`, for all four kinds of port.

**Cost.** Two more threads in a process with TLS. A port's handshakes use one core at most, so a flood can still slow *new*
connections, more so with an RSA certificate. A client that has neither X25519 nor P-256 can't connect. P-384 certificates still work.

**Review.** A review reran the case, and read the four ports for work that a stranger can still put on a serving thread. It found none beyond what a
caller of a plain gateway can.
