# Reading a query log without guessing

**The problem.** When no guess fitted, the reader fell back to "a trace" or "baskets", which accept any text. Eight ordinary files of 600 queries were read as anything
from one query to 12,001, and each got a verdict.

**The design.** A header with known or given names settles the separator, the titles above it and the columns, all at once. That replaced "the first of comma and semicolon that is on a third of the lines",
which took decimal commas for separators. Every row must then fit the header. Without a header a file is read only if it shows no sign of another reading:
two separators, spaces within unquoted fields, dates, a heading, or a few columns with values of their own.

**Tried and dropped.** A file of baskets with names such as `whole milk,bread` has the same bytes as a trace whose keys hold commas. Counting words against fields separates the usual cases, but misreads a trace
of two or three keys a line. Asking which reading makes keys recur fails when whole queries recur. So such a file now needs `--format`, where 0.5 read the baskets rightly and the trace wrongly.

**Checked** by saving six samples in 236 other ways. Every change of separator, line end, quoting, encoding, title or date gave the clean result or a refusal that names the cause.
What still passes unnoticed can't be told from data: in a file of baskets without a header, a stray line or column whose words could be keys.
