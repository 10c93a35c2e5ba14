# Why did merged pipelines put nearly every key on one cell?

**The problem.** A busy Node server with auto-pipelining sends about 14 users' pages as one query. With 200 pages, 93% of the
keys ended on one cell of ten. Every page is read with every other, so the cell that happens to hold most becomes
every query's anchor. The fan-out does fall to 1, but nine cells then hold and serve nothing.

`merged` models that, and `unrelated` pipelines of popular keys that have nothing in common.

## Options

| option | what happened |
|---|---|
| split a pipeline into its pages | not built: nothing marks where one page's `GET`s end |
| refuse queries that overlap little with the last | not built: 14 pages of 200 overlap as much as two reads of `giant` or `sparse`, which are real sets and gain most |
| leave it to the read limit | it acts only once the cell is busy, and must then split what it has just gathered |
| **bound a cell's share of the keys** | kept |

A cell that owns 1.75 times what hashing would give it counts as full. All that follows was there already: routers choose other
anchors, cold guests go home, and the price of space decides who stays. The coordinator tells each cell its share, in the directive.

A bound on shares alone would split a user's first test, which is one set and nothing else. So a cell may always go beyond its
share by 200 items, by one query's items, or by twice one visit's. **So the bound passes two shares** if the cluster holds under
200 keys for each cell, or if one query reads more than a cell's whole share.

## What it gave

    huddle simulate builtin:merged,scale=0.0015,hours=24 --servers 30 --rate 1000 --slack 20 --read-limit off --move-price 3 --copies 0 --json

| 0.3; now | the fullest cell, in shares | fan-out (hashing: 10) | moves | busiest server over the mean |
|---|---|---|---|---|
| `merged`, 3,000 keys | 9.95; 1.77 | 1.0; 7.1 | 3,373; 2,456 | 10; 3.1 |
| `merged`, 100,000 keys (`scale=0.05`, 2 hours) | 3.05; 1.65 | 9.7; 9.8 | 30,164; 26,323 | 5.3; 4.7 |
| `unrelated`, 20,000 keys (`scale=0.01,hours=4`) | 10.0; 1.71 | 1.0; 9.3 | 18,421; 1,941 | 10; 6.6 |

**The pages are not each gathered, nor quite left alone.** On a small data set they fill a few cells, which does save visits.
On a large one, the moves save nothing, and only the savings account bounds them, at 2% of hashing's visits.
These runs have no read limit, which is what spreads the popular keys again once their cell is busy.

We first let a cell admit any move while it had any room, and cold items without a check. Many sources at once then took it to 2.18 shares.
