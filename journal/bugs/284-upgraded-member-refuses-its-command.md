# 284. After an upgrade, an emptied member refuses its usual command

**Fixed.** A model trying earlier testers' leads found it.

**How it showed.** On 0.5 the budget was ordered to `auto`, and a spare took a seat. After the upgrade it lost its
folder, and refused its own `--move-budget 60000`.

**Cause.** Maps before format 8 don't show an order, so members assume one. But a cell's latest successor didn't
count as a member.

**Fix.** Such a map that has a successor counts as having an ordered budget. A cluster that 0.6 has already upgraded
needs the order given once more.

**Test.** `fixtures::states::the_server_that_took_that_seat_may_be_emptied_and_keep_its_lower_budget`, on folders that 0.5 left.

**Cost.** In such a cluster a known spare with a lower budget is overruled too, with a warning.
