# 421. A collection of up to 16.75 MiB is accepted, where over 16 MiB should be refused

**Open.** A model checking a record of requests against the promises found it. [Bug 234's fix](234-long-list-cannot-be-read.md) caused it.

**How it shows.** A hash with two values of 8.4 MB is stored, and an import copies it. The scenarios `limits` and `imports` of `checks/promises` expect refusals, and fail.

**Cause.** The limit is on a collection's stored size. That includes the nodes of its trees, which add up to 4% for small elements, so it was raised to let 16 MiB of those fit.

**What to try.** Keep the sum of the elements' lengths in a collection's head, and limit that. It changes the format, and hasn't been tried.

**Test.** `no_more_than_the_longest_string_fits_in_a_collection`, in `crates/commands/tests/commands.rs`, is expected to fail.
