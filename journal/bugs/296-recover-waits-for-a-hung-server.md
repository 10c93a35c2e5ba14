# 296. `huddle recover` waits minutes for a hung server, and exits with 0

**Fixed.** A model testing salvages found it.

**How it showed.** `salvages/recover_waits_minutes_for_a_hung_server`. One disk hung during the commit. The tool took 130 s and reported success, while that server's cell was down.

**Cause.** Only locks had the short timeout, and a server that hadn't entered was only mentioned.

**Fix.** A commit has a lock's timeout. If a late server has a seat, the tool says which group waits for it and what to do, and exits with 1.

**Test.** That case, in `checks/finds`.

**Cost.** A server that needs over 15 s to copy a damaged table makes the tool fail, though it enters by itself afterwards.
