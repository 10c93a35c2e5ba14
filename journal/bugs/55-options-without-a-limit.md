# 55. Options that mean "no limit" panic

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** The largest `connect_timeout` or `deadline` overflowed a sum. The largest `--hint-bytes`, or a gateway's `--threads`, aborted in an allocation.

**Cause.** They were used as given.

**Fix.** A time is cut to a year, the hints' memory to 16 GiB, and a gateway's threads to 1,024.

**Test.** `library::options_may_stand_for_no_limit`.

**Cost.** None.

**Review.** A review started clusters with the largest number for each limit of a gateway and of the settings, and for `--replace-after`. Each served,
or was refused with a message.
