# 421. A collection of up to 16.75 MiB is accepted, where over 16 MiB should be refused

**Fixed.** A model checking a record of requests against the promises found it. [Bug 234's fix](234-long-list-cannot-be-read.md) caused it.

**How it shows.** A hash with two values of 8.4 MB is stored, and an import copies it. The scenarios `limits` and `imports` of `checks/promises` expect refusals, and fail.

**Cause.** The limit is on a collection's stored size. That includes the nodes of its trees, which add up to 4% for small elements, so it was raised to let 16 MiB of those fit.

**Fix.** A collection that takes over 16 MiB as it is stored is also judged by its elements alone (`Draft::is_overfull`). Those are its leaves, less the least that an entry adds, so the branches show them and the format is as it was.
That sum doesn't depend on the tree's shape, so whatever was accepted can be restored. Keeping the sum in the head lost, since it changes the format.

**Tests.** `no_more_than_the_longest_string_fits_in_a_collection`, and `no_more_than_that_fits_and_a_full_one_can_be_restored_and_made_smaller`.

**Cost.** A change to a collection in its last 4% also reads all its branches, which take up to 768 KiB.
