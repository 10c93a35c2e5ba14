# 172. Once the coordinator's seats have moved, a cluster that restarts on new addresses never serves

**Fixed.** Found by a tester of the core.

**How it showed.** Two of the first hosts had been replaced. All servers were stopped, and started at new addresses, with `--coordinators` and `--seeds` brought up to date. A minute later none was ready. No data was lost.

**Cause.** Only a working coordinator spread new addresses, and its hosts could find each other only through the map or `--coordinators`.

**Fix.** A server whose map has another address for it greets those that `--coordinators` names. Whoever it greets tells it where the hosts have called from (`news_of_hosts` in `crates/node/src/membership.rs`).
It tries those addresses in turn with the map's. So one server that `--coordinators` names must run 0.5, and be up. Otherwise name the present hosts there.

**Test.** `every_address_may_change_after_the_first_hosts_have_lost_their_seats`, in `crates/node/tests/cluster/operator_errors.rs`.

**Cost.** Version 7 has one more message.
