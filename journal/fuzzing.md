# Fuzzing

Every parser that faces a socket or a file has a `fuzz_*` test beside it. `cargo test` gives each
20,000 inputs. For more:

    HUDDLE_FUZZ_INPUTS=10000000 cargo test --workspace fuzz_ -- --nocapture

They share a small seeded mutator (`checks/fuzz`). We chose it over `cargo fuzz` because it runs in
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
