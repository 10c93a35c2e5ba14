// Reads keys with one command each, all at once, until they lie in one cell and are read as one query.

import assert from "node:assert/strict";

const PATIENCE_MILLIS = 120_000;

export async function assertGathered(keys, get, call) {
  for (const giveUpAt = Date.now() + PATIENCE_MILLIS; Date.now() < giveUpAt;) {
    await Promise.all(keys.map((key) => get(key)));
    const fanout = await call("HUDDLE.LAST");
    if (fanout === 1 && new Set(await call("HUDDLE.LOCATE", ...keys)).size === 1) return;
  }
  assert.fail("the keys were never gathered");
}
