# 214. A query finds only some of the keys that expire together

**Open, and not traced.** The simulation found it at `343a9505`, in seed 67017864 of `--workload expiries --wide`. That is one of about 10,000 seeds of that workload on that commit.

**How it showed.** Four keys in two cells had one expiry. A query that had waited nearly 3 s for a cell without a leader found three of them gone, and the fourth alive.
That cell's two running servers had clocks 400 ms apart, and the faster had just become its leader.

**What we know.** That leader's last reply was dated 350 ms before the expiry, though its own time had passed it. So the other cell wasn't made to wait for the expiry. We haven't found why the query kept the earlier time.

**Test.** `no_query_is_torn_when_a_spare_with_a_fast_clock_takes_over` replays the seed, and is expected to fail. A change to the servers can shift the seed, so it needs a test of the node.
