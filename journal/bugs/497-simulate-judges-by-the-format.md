# 497. `simulate` gives the same queries opposite verdicts in two formats

**Fixed.** A model that used Huddle as a platform team would found it.

**How it showed.** 20,000 reads of overlapping pages on 48 servers got "yes" and a fan-out of 1.3 as a `MONITOR` capture. As a trace they got "no" and 13.5, and the report blamed the traffic. A live cluster reached 1.2.

**Cause.** [0.4 gave captures a real cluster's defaults](../verdicts.md), and left other logs with those of our experiments.

| | a capture | other logs | now |
|---|---|---|---|
| capacity | a real server's 4 GiB | a quarter above the keys in the log | the larger of the two |
| the price of a move | 5, and a range | 10 | 5, and a range |
| gateways | one for each client host | 8 | 1, as in `huddle up` |
| a gateway's own copies | 10,000 | one for 200,000 keys | 10,000 |
| gateways find loud items | no | yes | yes |

**Fix.** The defaults no longer look at the input. A capture adds only its clock and which keys hold collections, and other logs can give those by `--rate` and the new `--collections`. The report and its JSON list every assumption. Modelled gateways also copied loud collections, which real ones can't, and have stopped.

**Options.** Eight gateways for all gave 1.8 and not 1.4 for overlapping pages on 18 servers, where the gain comes from gateways' own copies. One is what a user's first cluster has, and the report says so if a capture has more hosts. We also thought of keeping the small capacity for traces that begin with `# items=N`, which do show how much is stored. That line alone would then have turned the verdict, for a cluster that nobody asked for.

**Test.** `the_format_of_a_log_changes_nothing`, in `huddle/tests/cluster/what_if.rs`, compares whole reports. The case above now gives 1.3 both ways. Of 69 rewritings of three small logs, with other line ends, encodings and separators, none was misread.

**Cost.** Commands in older entries of the journal need `--slack 0.25 --move-price 10 --routers 8` to give their figures, and `--copies 10` at a scale of 1. Without `--move-price`, a short trace is replayed twice more for the range.

**Review.** Another model gave 5,000 new queries as a trace, two kinds of CSV and a capture, also compressed, split and on standard input. The figures were the same. A capture of pipelined `GET`s differed by 2%.
But the new defaults spread an error in `--policy hash` to every format ([bug 503](503-simulated-hashing-has-a-cache.md)).
