# 314. One paused leader makes a nearly idle gateway refuse other cells' reads

**Open.** A model testing the library and stock clients found it.

**How it shows.** Six shared connections sent 100 commands a second each. While one cell's leader was paused, about 550 `GET`s of another cell were refused as overloaded.

**Cause,** as the finder read it in the code. Four lagging connections are taken for overload. These lag only because each has a write that waits for an election.

**What to try.** Don't count the wait for a silent cell as lag. No fix has been tried.

**Test.** `library/paused_leader_sheds_sound_reads` in `checks/finds`. It depends on the machine's speed, so CI lets it pass or fail.
