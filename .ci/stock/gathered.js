// Reads keys with one command each, all at once, until each such batch is one query of one server at most.
// It goes by the gateway's totals, so a batch that became several queries can't pass.

import assert from "node:assert/strict";

const PATIENCE_MILLIS = 120_000;
const BATCHES = 10;

export async function assertGathered(keys, get, call) {
  async function totals() {
    const info = String(await call("INFO", "huddle"));
    return ["queries", "fanout"].map((name) => Number(info.match(`huddle_${name}:(\\d+)`)[1]));
  }
  for (const giveUpAt = Date.now() + PATIENCE_MILLIS; Date.now() < giveUpAt;) {
    const before = await totals();
    for (let batch = 0; batch < BATCHES; batch++) await Promise.all(keys.map((key) => get(key)));
    if ((await totals()).every((total, which) => total - before[which] <= BATCHES)) return;
  }
  assert.fail("the keys were never gathered");
}
