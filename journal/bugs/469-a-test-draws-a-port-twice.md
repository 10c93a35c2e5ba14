# 469. The tests of imports fail when they draw one port twice

**Fixed.** It is a bug of the tests, and not of Huddle. A run of CI on another machine failed `stock-clients/DoubtfulCopies`, and kept no log. A model looking for the cause ran the class on crowded cores.

**How it showed.** `FileExistsError`, for the folder of a Redis, in one run of 174. No other failure came, also not in the 30 of those runs that had syncs of up to 40 ms and a stall of 1.5 s every 13 s. We can't prove that this is what failed in CI.

**Cause.** Each Redis gets a random free port of 22,768, and a folder named after it, which stays until the class ends. The class starts 28, so two share a port in 1.7% of runs. A port was also free for any other test between the search and Redis's start, and while a test restarted its Redis.

**Fix.** `free_ports` in `scripts/lab.py` keeps each port reserved until its process ends, as `huddle up` does.

Reading the tests showed four more races, and running the other classes three:

- Three tests signal a tool from a proxy's thread, which could run before the test had stored the process. It now waits for that.
- The Prometheus exporter got a port of the range for outgoing connections, some time before it bound it.
- A Redis was taken to listen once its socket's file existed.
- `test_the_source_does_not_find_a_waiting_import_idle` read the keys that the import was flooding, only to learn that it had begun. At a load of 400 that read missed its deadline. It now asks Redis.
- `DataInAndOut` compared both sides by one pipeline of 40,000 reads and 28 MB, which missed its deadline too. It now reads 500 keys at a time.
- Its script that fills Redis took over 5 s, after which redis-py sent it again. The tests now wait for Redis.
- The test of Sentinels would have failed if one was held up for a second. That was [a bug of the tools](470-import-trusts-a-silent-sentinel.md).

**Test.** The class itself. No assertion has changed.

**Cost.** None.
