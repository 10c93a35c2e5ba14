# 489. A paused gateway hides a recovery from `verify`

**Open.** A model testing [bug 484's fix](484-no-gateway-hides-a-recovery.md) found it. The program before that fix has it too.

**How it showed.** `verify` had compared every key when its gateway was paused. A cell was then lost and given up. The gateway woke, and `verify` exited with 0, though 113 of 300 keys were missing by then. That happened in four runs of five.
The keys were there when they were read. `restore` and `import` end with the same check.

**Cause.** The tools ask each gateway for the cluster's generation, and it answers from its own map. One that has served no request since the recovery may still have the old one.

**Fix.** None was tried. The gateway could confirm its map with servers before it answers. Or the tool could first send a request that needs every cell, but then it would wait for any cell that is down, and its user would need another right.

**Test.** The case `tools/paused_gateway_hides_a_recovery` in `checks/finds` is expected to fail. It depends on a race, so CI also lets it pass.
