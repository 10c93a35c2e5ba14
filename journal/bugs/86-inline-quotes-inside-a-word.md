# 86. An inline command keeps quotes that begin inside a word

**Fixed.**

**How it showed.** Found by comparing with Redis 7.0. `SET k a"b"` stored the quotes, where Redis stores `ab`.

**Cause.** Only a word's first byte could open a quotation.

**Fix.** Any may.

**Test.** `quotes_may_begin_inside_a_word`, in `crates/gateway/src/resp/inline.rs`.

**Cost.** An inline `it's` is now a protocol error, as in Redis.

**Review.** A review found that a form feed split a word, and that a vertical tab didn't count as space between words. Both are
now as in Redis (`a_form_feed_or_a_vertical_tab_is_space_only_between_words`).
