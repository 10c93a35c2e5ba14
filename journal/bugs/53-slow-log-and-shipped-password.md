# 53. Any client can silence the slow log; the shipped files send the clients' password over plain HTTP

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `a_client_reads_and_silences_the_slow_log`. The second was found by reading `deploy/`.

**Cause.** `SLOWLOG` and `CONFIG SET` needed only the clients' password. Both shipped files named one password file.

**Fix.** `SLOWLOG`, and a `CONFIG SET` that changes the slow log, need the operator's password. The shipped server has `metrics-password`.

**Test.** `watching_clients::only_an_operator_reads_or_changes_the_slow_log` and `watching_clients::the_shipped_server_has_a_password_of_its_own`.

**Cost.** An exporter that reads the slow log needs the operator's password, if there is one. A `server.toml` that was copied from 0.4 must be edited by hand.

**Review.** A review found that `checks/check_guide.sh` could no longer start the shipped server, for want of the new password file. That is mended.
