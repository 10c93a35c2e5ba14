# 645. A gateway that reaches no server passes `/ready`

**Open.** A model testing how Huddle meets other programs found it. 0.7 has it too.

**How it shows.** One of two gateways reaches no server for 30 s, and fails every read. Its `/ready` passes throughout. That is the chart's only probe, so a Service would go on sending it new connections.
With one named user, `/ready` fails as it should. Kubernetes wasn't run.

**Cause, as read in the code.** `Gateway::is_ready` in `gateway/src/gateway.rs` asks only whether the cluster was ever reached, and whether the users are current. Without named users they always are.

**The fix left to try.** No fix has been tried, for lack of time. Fail `/ready` once no cell has answered for 5 s.

**Test.** `finds/daily/cut_off_gateway_stays_ready.py` is expected to fail in CI.
