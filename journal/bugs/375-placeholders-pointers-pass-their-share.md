# 375. Placeholders take more than 2% with their pointers, or after a drain

**Fixed.** The check of the promises found it. [Bug 297's fix](297-placeholders-pass-their-share.md) caused it.

**How it showed.** A cluster without items was asked for missing keys, with no fault. A cell held 2.7% to 2.9% of its capacity.

**Cause.** A placeholder that moved away freed its home's allowance, but left a pointer of nearly its size. And those of a draining cell were always taken.

**Fix.** A cell's placeholders get half of the 2%, which leaves the other half for pointers. A pointer can't say what it points at, since the key may be written meanwhile, so this relies on the missing keys' homes being spread by their hashes. What a draining cell sends beyond the share arrives as tombstones, which their homes drop.

**Tests.** `missing_keys::placeholders_keep_to_their_share_with_their_pointers_and_after_drains`, and `caches/placeholders_pass_their_share`, which now sees 1.3%.

**Cost.** A cell keeps half as many placeholders.
