# 7. A wiped successor passes for its first incarnation

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** In virtual time, a successor that had joined beside an excluded server lost its disk, and joined without the one server that had a write.

**Cause.** It had greeted neither the excluded server nor the former holder, so both told its second incarnation that it was the first. The readmission had reset the record that should have barred this.

**Fix.** A peer's word counts only if the former holder counted that peer when it left. A successor's claim also [marks its seat as taken up](../rejoining.md#floors).

**Test.** `successors::a_successor_that_joined_beside_an_excluded_server_is_not_taken_for_new_once_it_is_wiped` in `crates/node/tests/cluster`.

**Cost.** Beside an excluded server, a successor needs the former holder's answer too.

**Review.** A review wiped and restored successors at random moments, beside exclusions and restarts, in over 15,000 runs. It found nothing.
