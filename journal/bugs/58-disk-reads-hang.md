# 58. A leader whose disk's reads hang stops writes for good, and is called healthy

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `leader_whose_disk_reads_hang` and `follower_whose_disk_reads_hang_is_ready`.

**Cause.** An entry waits for a fetch of its records before it is applied. Only late syncs and a full table counted as a stalled disk.

**Fix.** The cell tells its replica how long one entry has held applying up (`Fetching::delay`). After 0.2 s a follower asks for no lease, so its `/ready` fails
when the last one ends, and it doesn't campaign. After 1 s a leader hands over, if both followers still have leases. So reads that are slow on all three disks cause no election.

**Test.** In `crates/node/tests/cluster/stalls.rs`: `a_leader_whose_disk_reads_hang_hands_over`, `a_follower_whose_disk_reads_hang_is_not_ready`, and
`a_leader_stays_when_the_reads_of_all_three_disks_are_slow`.

**Cost.** A follower whose one fetch takes over 0.7 s or so loses its lease meanwhile. A leader whose one fetch takes over a second, beside two quicker followers, costs an election.

**Review.** A review reran both cases. By reading, a leader whose reads hang stays while a follower is down, since it then can't tell that from slow reads everywhere.
That takes two faults.
