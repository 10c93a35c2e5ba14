// Usage: node ioredis.js PORT PASSWORD_FILE. ioredis 6 speaks RESP3, and ioredis 5 speaks RESP2.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import Redis6 from "ioredis";
import Redis5 from "ioredis-5";
import { assertGathered } from "./gathered.js";

const port = Number(process.argv[2]);
const password = readFileSync(process.argv[3], "utf8").trim();

for (const [name, Redis] of Object.entries({ Redis5, Redis6 })) {
  const redis = new Redis({ port, password, connectionName: name, retryStrategy: null });
  const keys = Array.from({ length: 110 }, (_, number) => `${name}:${number}`);
  const values = keys.map((key) => key.padEnd(2048, "."));

  assert.equal(await redis.mset(keys.flatMap((key, number) => [key, values[number]])), "OK");
  assert.deepEqual(await redis.mget(...keys, "nothing"), [...values, null]);
  const [fanout, fetched] = await redis.call("HUDDLE.FETCH", ...keys);
  assert.deepEqual(fetched, values);
  assert.ok(fanout >= 1);
  assert.equal(await redis.call("HUDDLE.LAST"), fanout);
  await assert.rejects(redis.call("HUDDLE.FETCH", keys[0], "nothing"), { message: "MISSING nothing" });

  const replies = await redis.pipeline()
    .set(name, "1").set(name, "2", "NX").get(name).del(name).get(name).exec();
  assert.deepEqual(replies, ["OK", null, "1", 1, null].map((reply) => [null, reply]));
  assert.deepEqual(await Promise.all(keys.map((key) => redis.get(key))), values);

  const results = await redis.multi().set(name, "3").incr(name).del(name).exec();
  assert.deepEqual(results, ["OK", 4, 1].map((reply) => [null, reply]));
  await assertGathered(keys, (key) => redis.get(key), (...words) => redis.call(...words));
  await assert.rejects(redis.xlen(name), /unknown command/);
  assert.equal(await redis.quit(), "OK");
}
