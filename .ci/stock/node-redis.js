// Usage: node node-redis.js PORT. node-redis and Keyv, with their default settings.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import KeyvRedis from "@keyv/redis";
import Keyv from "keyv";
import { createClient } from "redis";
import { assertGathered } from "./gathered.js";

const url = `redis://127.0.0.1:${process.argv[2]}`;
const keys = Array.from({ length: 100 }, (_, number) => `node:${number}`);

const redis = await createClient({ url }).connect();
await Promise.all(keys.map((key) => redis.set(key, key, { expiration: { type: "EX", value: 1000 } })));
assert.deepEqual(await Promise.all(keys.map((key) => redis.get(key))), keys);
await assertGathered(keys, (key) => redis.get(key), (...words) => redis.sendCommand(words));

const replies = await redis.multi().hSet("cart", { tea: 1 }).hIncrBy("cart", "tea", 2).expire("cart", 60).exec();
assert.deepEqual(replies, [1, 3, 1]);
assert.deepEqual({ ...(await redis.hGetAll("cart")) }, { tea: "3" });
const scanned = [];
for await (const page of redis.scanIterator({ MATCH: "node:*" })) scanned.push(...page);
assert.deepEqual(scanned.sort(), keys.toSorted());

// Keyv hides errors, so every result is checked by reading.
const keyv = new Keyv(new KeyvRedis(url), { namespace: "keyv" });
keyv.on("error", assert.fail);
assert.equal(await keyv.set("lasting", { tea: 1 }, 1_000_000), true);
await keyv.set("brief", "x", 50);
await keyv.setMany([{ key: "one", value: 1 }, { key: "two", value: 2, ttl: 1_000_000 }]);
await sleep(100);
assert.equal((await redis.keys("keyv*")).length, 3);
assert.deepEqual(await keyv.getMany(["lasting", "brief", "one", "two"]), [{ tea: 1 }, undefined, 1, 2]);
assert.deepEqual(await keyv.hasMany(["one", "brief"]), [true, false]);
assert.equal(await keyv.delete("one"), true);
const entries = [];
for await (const [key] of keyv.iterator()) entries.push(key);
assert.deepEqual(entries.sort(), ["lasting", "two"]);
await keyv.clear();
assert.deepEqual(await redis.keys("keyv*"), []);
assert.equal(await redis.exists(keys), keys.length);

await keyv.disconnect();
await redis.close();
