# 278. `backup --resume` saves an instant of any age

**Fixed.** A model testing the data tools found it.

**How it showed.** A backup was killed after its last page. Long after the limit, `--resume` saved it, without 1,000
later keys.

**Cause.** Only a refused page showed that an instant had lapsed, and no page was left to ask for.

**Fix.** A resumed backup first asks each cell for an empty page.

**Test.** `a_draft_with_every_page_is_not_saved_once_its_instant_has_lapsed`, in
`huddle/tests/cluster/backups/resuming.rs`.

**Cost.** One question to each cell.
