// Usage: node cluster_clients.js PORT. The cluster clients of ioredis and node-redis, with their default settings.

import assert from "node:assert/strict";
import Redis6 from "ioredis";
import Redis5 from "ioredis-5";
import { createCluster } from "redis";
import { assertGathered } from "./gathered.js";

const port = Number(process.argv[2]);

async function check(name, client, call) {
  const keys = Array.from({ length: 100 }, (_, number) => `${name}:${number}`);
  const cells = async () => new Set(await call("HUDDLE.LOCATE", ...keys)).size;
  await Promise.all(keys.map((key) => client.set(key, key)));
  assert.ok((await cells()) > 1);
  assert.deepEqual(await Promise.all(keys.map((key) => client.get(key))), keys);
  await assertGathered(keys, (key) => client.get(key), call);
  assert.equal(await cells(), 1);
  await client.multi().set("{cart}:a", "1").set("{cart}:b", "2").exec();
  assert.deepEqual([await client.del("{cart}:a"), await client.del("{cart}:b")], [1, 1]);
}

for (const [name, Redis] of Object.entries({ Redis5, Redis6 })) {
  const cluster = new Redis.Cluster([{ host: "127.0.0.1", port }]);
  await check(name, cluster, (...words) => cluster.call(...words));
  const replies = await cluster.pipeline().set(`${name}:a`, "1").incr(`${name}:b`).exec();
  assert.deepEqual(replies, [[null, "OK"], [null, 1]]);
  await cluster.quit();
}

const cluster = await createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] }).connect();
await check("node", cluster, (...words) => cluster.sendCommand(undefined, true, words));
await cluster.close();
