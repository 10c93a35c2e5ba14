# Fuzzing

Every parser that faces a socket or a file has a `fuzz_*` test beside it. `cargo test` gives each
20,000 inputs. For more:

    HUDDLE_FUZZ_INPUTS=10000000 cargo test --workspace fuzz_ -- --nocapture

They share a small seeded mutator (`checks/fuzz`). We keep it beside `cargo fuzz` (below) because it runs in
every `cargo test` on a stable compiler, reaches private code, and can mutate a live cluster's own
traffic. It has no coverage feedback, so it starts from valid inputs and reports how many mutants a
parser accepted. Arithmetic overflow counts as a failure.

| what | inputs | accepted | checked, beside not panicking |
|---|---|---|---|
| Redis commands | 10 million | 72% | the same however the stream is cut; agrees with `redis-protocol`; no large allocation |
| whole Redis connections | 10 million | 72% | one well-formed reply for each command; all memory given back |
| HTTP requests | 10 million | 36% | never hangs; no large allocation |
| hellos and frames | 10 million | 39% | the same |
| requests and controls, into running servers | 10 million | 19% | no large allocation; other keys keep their values |
| replies and notices, into a running router | 10 million | 19% | no large allocation |
| peer messages, into running servers | 30 million | 19% | damage is always refused; forgeries are delivered |
| traces | 10 million | 73% | every key read is a word of the input |
| traces in xz | 10 million | 2% | |
| `layout.json` of `huddle up` | 10 million | 10% | what is accepted describes every process |
| its `cluster.json` | 10 million | 19% | |
| configuration files | 10 million | 7% | |
| identity and map files | 10 million | 15% | damage is always refused |
| store manifests | 10 million | 43% | |
| table files | 10 million | 77% | |
| log files | 10 million | 56% | refused as damaged, or missing only a tail |

Each log file starts the log engine and its threads. At first that took 3 to 4 ms, and we stopped at
two million. With `--profile checked`, and one process pinned to each of two cores, all ten million
took 18 minutes. `HUDDLE_FUZZ_SKIP` gives each process its own part.

Tests with real processes send junk, huge lengths, slow clients and floods to every port:
`cargo test -p huddle --test cluster -- floods junk`.

## What it found

The parsers themselves held. All three findings were behind them, and `bugs.md` has each:

- A damaged peer frame could put nonsense in a replica's log for good.
- A damaged header of a log file made the log engine ask for a terabyte.
- Two forged move messages could stop a cell.

## With coverage feedback

A mutator without feedback can't find an input that needs several right bytes in a row. So 0.3 adds libFuzzer,
through `cargo-fuzz`, for the parsers that matter most. The targets are in `checks/fuzz-targets`.

    cargo xtask fuzz --seconds 240

Each ran for four minutes in two processes, on a busy machine. The first three began with an empty corpus.

| target | inputs | checked, beside not panicking | findings |
|---|---|---|---|
| `resp` | 3.0 million | the same however the stream is cut; agrees with `redis-protocol`; no large allocation | none |
| `frames` | 13 million | every message that decodes survives a round trip; frames are cut exactly; no large allocation | none |
| `table` | 1.3 million | the check of a damaged table file ends, with no large allocation | none |
| `store` | 89,000 | a store with that file refuses to open, or returns every value and takes a write | one, in the target |

We first had only `store`. At 200 inputs a second it found new branches slowly, so `table` now runs just the
check of the file, some twenty times as fast, and `store` starts from its corpus.

**The finding.** One byte lowers the last commit's number in LMDB's header, which has no checksum. The commit before
then counts as the newest. It is whole, so it passes every check of the file, and the target read old values. But the
target was wrong: it never wrote the log. Each log write records how many commits the table has made, and a table with
fewer is refused. Until that write, the log has discarded nothing that the lost commit applied, so a replica replays it.
The target now writes the log, and the input is a test.

**A few minutes prove little.** We deleted the check that no page is used twice, and four minutes of `store` did not
notice. The frames' coverage was also still growing when its run ended. There is no sanitizer, since that needs a
nightly compiler, and LMDB's C code gives no feedback. The handshake's greetings are left to the seeded tests.

## The parsers that 0.6 adds

These ran at `ca315754`. None of them panicked or reserved much memory.

| what | inputs | accepted |
|---|---|---|
| every data command's arguments, with extreme numbers, on a key of each type | 5 million | 37% |
| payloads of `RESTORE`, in each of Redis's packed forms | 5 million | 43% |
| HyperLogLog sketches | 5 million | 4% |
| stored lists and sorted sets | 5 million | nearly all |
| a backup's entries, and its pages | 5 million each | 16%, 38% |
| a source's `CLUSTER NODES` | 5 million | 41% |
| users' rules | 1 million | 32% |
| what `cjson`, `cmsgpack` and `struct` decode | 500,000 | 42% |
| whole Redis connections, with the new commands | 5 million | 68% |
| live traffic in each of three directions, with commits across cells, bundles, backups and channels | 5 million each | 19 to 22% |

New examples led the mutator to two right closings that the connections' judge didn't know: a client that kills itself, and eight wrong passwords. It now allows just those.
The follower of an import parses nothing itself: the `redis` crate reads its messages.

## The parsers that 0.8 adds

Most are new variants of messages, which the live fuzzers mutate only if the cluster sends them. So we listed the kinds that it sent.
Even with more orders, it sent no grant, revocation, look or gift. The keys' names also counted as kinds, and took most of the rare kinds' turns.
The cluster now has three cells, keys whose copies last, servers that stop cleanly, flushes and waves, and in half of the batches hot keys and collectors. Pages of ledgers and gifts each come in about one batch in ten.

| what | inputs | accepted |
|---|---|---|
| live traffic in each of three directions | 400,000 each | 19 to 20% |
| a backup's stream, also with mended checksums | 1 million | 11% |
| settings that are stored as text, each of which must read its own text | 1 million | 19% |
| `frames` under libFuzzer, for five minutes | 8 million | |
| `table` and `store` the same, from an empty corpus | 82,000 and 18,000 | |

None found a fault in the product, and two found one in their judges.

- `frames` didn't know that a frame may come in pieces. It now compares every frame with a model's. The inputs that had stopped it, and its whole corpus, pass that.
- One forged message had a leader reserve 25 MB. We take it for a page of a ledger, which may make its taker use all of `--evidence-bytes` at once. With that setting at the fuzzer's limit, it didn't recur.

New log entries have no target, like the old ones. The machine was crowded, so these runs are far shorter than 0.6's.

## What it leaves out

- A replica trusts the entries and snapshots that its own two peers send with the right token and
  checksum. On finding nonsense there it stops, rather than differ from them. So those forgeries are
  not delivered. Huddle doesn't tolerate a lying member; TLS is what keeps strangers out.
- Records in a table and commands in a log are likewise decoded only behind their checksums.
- `# items=N` makes a trace's catalogue as large as it says, up to 500 million keys. The fuzzer
  skips such headers.
- TLS and certificates are parsed by rustls, and we didn't fuzz them. Nor did we fuzz the replies
  that `huddle bench` reads.
- Checksums guard xz's headers, so few mutants get past them. A trace takes as much memory as it
  holds once decompressed.
