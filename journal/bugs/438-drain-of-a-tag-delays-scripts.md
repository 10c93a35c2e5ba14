# 438. While a large `{tag}` is drained, scripts that share its keys wait for seconds

**Fixed.** A model checking a record of requests against the promises found it. 0.6 has it too.

**How it showed.** No fault, on a busy machine. A cell with 100,000 keys of one tag was drained, while three gateways ran one script on three of its keys and one of another cell. Some waited 2.7 s, and got `UNAVAILABLE`.

**Cause.** The directory's parts followed each other without a gap, and each holds up both cells for tens of milliseconds. A request for a part also comes by three ways, and each arrival got its own log entry.
Plain reads and writes stayed under 0.35 s. Scripts that share keys take many round trips, one gateway after another, and took up to 1.8 s.

**Fix.** The target rests after each part for about as long as that took, up to 250 ms. Every key has a home meanwhile. The source proposes each part once. With folders in memory, four alternating runs had a longest script of 0.36 to 0.54 s, against 0.9 to 2.4 s.
On a disk that other work was flooding, one run of three still failed. In such runs single writes took 1 to 2 s too, also in the other cell.

**What failed.** The finder suspected that each part dates all absent keys anew, but queries of absent keys weren't slow. Our first rest ended by asking for the move's decision. That tripled the repeats again, and one run of three took 2.75 s.
The second rest was measured from the start of a turn, and so was over once the part had been applied. Its test passed without it.

**Tests.** `tags::cells_rest_between_its_parts_for_about_as_long_as_they_work`, and `record/drain_of_a_tag_fails_scripts` in `checks/finds`.

**Cost.** A crowded slot's directory may take twice as long to travel.
