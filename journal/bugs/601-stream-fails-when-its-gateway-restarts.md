# 601. A streamed backup fails if its gateway is away for over 12 s

**Fixed.** A model testing the operator's tools found it.

**How it showed.** The gateway was away for 16 s, and `backup --to -` failed with `LAPSED`, though the manual promises 60 s.

**Cause.** Streams, `--run` and exports asked the cells for no grace, so these dropped the instant after 12 s of silence.

**Fix.** Whoever holds an instant asks for at least its own `--retry-for`. An election or a drain meanwhile still shortens that to 12 s, as for a file.

**Test.** `a_stream_outlasts_a_gateway_that_is_away_for_longer_than_a_cell_usually_waits`, in `huddle/tests/cluster/backups/streams.rs`.

**Cost.** After such a tool is killed, cells keep old values for a minute, unless another backup begins.
