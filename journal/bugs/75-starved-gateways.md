# 75. 240 gateways that once ran short of CPU never answer again

**Fixed in part.** Found by the reviews and tests of 0.4.

**How it showed.** With 300 servers on eight cores, cut to three for 25 s before the sets had gathered, no query was answered for a minute afterwards.

**Cause.** Whatever was late was repeated, by everybody, and that alone filled the cores. We sampled the servers' messages. After the cores were back, gateways used five and servers the rest:

- Routers opened 15,000 connections a second. Each searched for all 100 leaders, gave up on slow answers, and called all three servers of a cell at once.
- Refused reads were sent again every 20 ms, and no router shed: two queries are always admitted.
- A router that lost its relay subscribed to every leader again. Complaints of silent leaders can also cause elections.
- 0.5 had added three more. A server without a fresh pass called every other twice a second: 30,000 calls. Fences were tried five times a second for each cell. And each renewal of a lease on copies costs ten messages.

With no load at all, the roll call made 300 servers use 3.4 cores, where 0.4 used 1.0.

**Fix.** A router is in a *crowd* once it has heard of more than 32 routers, in a cluster of 24 cells or more. Nothing changes for any other.

- In a crowd it opens one connection to a cell, and the others slowly. Retries back off to 320 ms, fences to 5 s, and calls to the seeds to 20 s. A lease is kept only if it pays.
  It looks for another relay for 5 s before it turns to the leaders. While most leaders are lost, all its searches share ten steps a second.
- If most cells take over 250 ms, twice in a row, the cluster is *starved* (`crates/router/src/overload/starvation.rs`). Queries are then spaced by up to 160 ms for each cell that they need, and the rest are refused.
  Searches take four steps a second, silent connections are kept, and the router uses no copies and blames no leader.
- From nine cells on, a leader asks few more cells than it needs for a pass, then those that haven't answered, ever more seldom (`crates/node/src/wide_calls.rs`). Followers ask their peers first.
  Without a pass, a server asks widely only once some cell serves. The calls that a leader gets share a check. What counts as a pass is unchanged.

With that the case passed, and answered 460 to 500 queries a second from about 25 s after the cores were back. Idle, the servers used 2.0 cores.

**What is left.** Together with the later fixes of bugs 29 and 98, the case failed once, with 36 queries a second, and passed once, with 6 to 7 cores in use and a median of 0.4 s in its last second. The failure isn't traced. Up to three cells now countersign each read, which adds to every visit.
The audit's `thousand` wasn't ready after 100 s on eight cores, which it filled: most cells had leaders, and almost no server a pass.

**Test.** `crates/router/tests/scenarios/crowds.rs`, and `a_server_of_a_large_cluster_makes_few_calls_however_few_are_answered`. The case, `starved_gateways_never_recover`, is still expected to fail, at least now and then.

**Review.** A review found that a fence waited out its pause of up to 5 s although the router knew a new leader, and its keys waited with it. It is now sent at once (`crowds.rs`).
It read the roll call's shared checks, and found no call that is answered from a check older than itself. It ran no large cluster.

**Cost.** No format changes. In a crowd, an operation that meets an election may wait 0.3 s longer, and quiet routers keep no copies. A router that starts with its cluster needs about 15 s more to find all leaders.
A cluster counts as starved for 10 to 26 s after the last sign of it, and so does one with most of its cells down or over 250 ms away. Meanwhile queries may be refused, and a leader that only routers can't reach stays.
After a long cut, a pass may take 1 s longer to return, or 4 s with 100 cells.

**What failed.** Shedding only wide queries: the cluster came back, gathered its sets, and sank again under narrow ones and their leases.
Judging a query when the router next had time: a starved gateway then took late answers for prompt ones.

## In 0.6

It is still open. 354 servers and 141 gateways that had learned nothing were left four cores, and offered 900 queries a second for 36 s. They answered next to nothing from the 2nd second to the 7th.
Over the whole run they opened 1,100 to 1,400 connections a second, and held 12 to 45 elections. A profile of a similar run is flat, with no function above 1.2%.
The rate then swings between about 50 and 300 a second, and at times lower, because each prompt sample halves the routers' pause.

We tried halving it only down to 1.5 times the pause that had last proved too short, and shortening it slowly from there. In the second half, that answered 91, 119 and 189 a second, against 107, 109 and 154 without.
The rate swung less, but it was no higher, so the change wasn't kept. In two of its runs, a load of 150 a second afterwards gave no report at all, and in the other four our time ran out.
On a busy machine without the change, such a load got 24 and 51 a second. Not tried: opening the first connections slowly.

**Crowds now begin at 12 cells,** and a sample is no larger than the cluster. With 16 cells and 400 gateways on 32 contended cores, a cold start toward 8,000 queries a second ended with none answered, in three runs of three.
We then offered 2,000 a second to 240 gateways on six busy cores, for 37 s, once each way. Without the change, 3 queries were answered in all. With it, 164 to 848 were in each second from the seventh on,
and the sets still hadn't gathered at the end.

**Crowds are now [paced by the latency of their answers](../overload.md#hundreds-of-gateways),** which replaces the rule of 250 ms above. With that, 200 cold gateways on five cores got nearly all of their 2,000 queries a second within 4 to 10 s.
What is left is on the servers' side, and comes with bundles: [354 servers collapse once](../overload.md#354-cold-servers-on-four-cores), and [1,000 don't survive the death of a tenth](../overload.md#a-thousand-servers-and-400-gateways).
400 gateways on 16 cores also answered under a fifth of 4,000 a second. `starved_gateways_never_recover` wasn't run again.

## In 0.7

A thousand servers now survive the death of a tenth, in three runs of three. The cause was [a storm of fences and connections](../fence-storms.md), which has the figures.
Their cold start still fails reads for about 20 s. `starved_gateways_never_recover` and the run with 400 gateways weren't repeated.

One part of that shows in virtual time: the pacing that a jam begins outlasts it, so idle servers' reads are still refused. `it_refuses_nothing_a_second_after_a_jam_has_ended`, in `crowds.rs`, is expected to fail.

## In 0.8

[Cutoffs](../cutoffs.md) have replaced the pacing, and `it_refuses_nothing_a_second_after_a_jam_has_ended` passes. A crowd still opens connections and searches for leaders slowly.
`starved_gateways_never_recover` and the cold start of a thousand servers haven't been run since.
