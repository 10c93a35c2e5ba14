# 443. The library's bound of 512 MiB counts only queries

**Fixed.** A model checking a record of requests against the promises found it.

**How it showed.** The library took a hundred unfinished writes of 8 MiB, although its manual bounds all unfinished calls.

**Cause.** Writes were bounded only by their keys.

**Fix.** `write_bytes_max` bounds their bytes, at 512 MiB. Sharing the queries' bound lost: a gateway sets that far lower than what its own budget lets writes take.

**Test.** `unfinished_writes_hold_no_more_bytes_than_their_bound`.

**Cost.** A write beyond that is refused as overloaded. Reads and writes together may hold twice the bound.
