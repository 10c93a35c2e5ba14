# 489. A paused gateway hides a recovery from `verify`

**Fixed.** A model testing [bug 484's fix](484-no-gateway-hides-a-recovery.md) found it. The program before that fix has it too.

**How it showed.** `verify` had compared every key when its gateway was paused. A cell was then lost and given up. The gateway woke, and `verify` exited with 0, though 113 of 300 keys were missing by then. That happened in four runs of five.
The keys were there when they were read. `restore` and `import` end with the same check.

**Cause.** The tools ask each gateway for the cluster's generation, and it answers from its own map. One that has served no request since the recovery may still have the old one.

**Fix.** The tools now ask `HUDDLE.CLUSTER GENERATION`. The gateway looks up eight random keys, each in a query of its own, waits for the first answer, and reads its map afterwards (`Client::current_generation`).
No read is answered under a map from before a recovery, so that map was current at some instant after the question came. One gateway's answer is now enough, where all were asked.
`restore`, `import`, `verify`, `backup` and an `export` to another Huddle all end with it.

Exit code 0 speaks of that instant. No check can do more, since a tool may itself be paused after its last one.

**What lost.**

- A ping through the router's guard would send no keys. But it ties the tools to one way of keeping old generations out, and an ordinary read is safe under any.
- A generation in every reply wouldn't help, since the loss follows the last reply.
- A read by the tool itself would need a right to some key, and one of all cells would wait for any that is down.

**Cost.** Each check is eight small queries, which the gateway's counters include. It needs a cell that serves, so a tool now waits at its end while none does, within `--retry-for`.

**Test.** The case `tools/paused_gateway_hides_a_recovery` in `checks/finds` depended on a race, so CI excused its wrong answer. It now also drops the gateway's packets to and from the servers until 2 s after it wakes. The old code then failed it in five runs of five, and it must pass.

**Checked by another model,** which read the fix and ran the cases of bugs 484, 488, 489 and 490. It found nothing.
