# 49. A slot with over 7 MiB of keys keeps a drain from ending

**Open.**

**How it showed.** The cell stayed `draining`, with no warning.

**Cause.** A slot's directory is handed over in one frame (`cell/src/state/home.rs`).

**Fix.** None yet. An idea: hand a slot over in parts.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `a_crowded_slot_stops_a_drain`, `colliding_keys_stop_a_drain`.

**Cost.** None so far.
