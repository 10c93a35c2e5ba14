# 327. Handing over a large `{tag}` refuses its new keys for many seconds

**Open.** A model testing the operator's tools found it.

**How it shows.** While a drain or a new cell took over a tag of 300,000 keys or more, its new and absent keys got `UNAVAILABLE` for 6 to 39 s.

**Cause,** as the finder read it in the code. The slot has no home while its directory travels, in parts of 2,048 keys.

**What to try.** Let each cell be a full home for the keys on its side of the border. No fix has been tried.

**Test.** `backups/large_tag_has_no_home` in `checks/finds`. It depends on the machine's speed, so CI lets it pass or fail.
