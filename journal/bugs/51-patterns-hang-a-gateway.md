# 51. A pattern hangs a gateway's thread

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `patterns_hang_a_gateway_thread`: with a field of 1 MB, eight `HSCAN`s with `MATCH *aaa...b` held the thread for 20 s.

**Cause.** After each mismatch the search went back to the last star, so it took the pattern's length times the text's. The pattern's limit was derived for keys of 480 bytes.

**Fix.** `SCAN`, `KEYS`, `HSCAN` and `SSCAN` prepare a `Glob`, which follows all ways to match at once. It reads each byte once, in at most nine steps.
So the work grows only with the bytes that a chunk has read. No pattern is refused that was accepted before.

**Test.** The case above. In `glob.rs`, `a_pattern_that_nearly_matches_everywhere_reads_each_byte_once` gives the text as an iterator, which can't be read twice,
and two tests compare `Glob` with the old search, one of them on every pattern of up to five bytes from nine.

**Cost.** Each command or page with a pattern builds a table of 4 to 37 KB.

**Review.** The change was read, and the case passes. Only `CONFIG` still uses the old search, where the pattern or the text is short and fixed.
