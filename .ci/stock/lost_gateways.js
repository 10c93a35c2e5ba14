// Usage: node lost_gateways.js PORT... For each line of input, every cluster client writes it, and prints what it reads back.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import Redis6 from "ioredis";
import Redis5 from "ioredis-5";
import { createCluster } from "redis";

const nodes = process.argv.slice(2).map((port) => ({ host: "127.0.0.1", port: Number(port) }));
const nodeRedis = createCluster({ rootNodes: nodes.map((socket) => ({ socket })) });
const clients = [new Redis5.Cluster(nodes), new Redis6.Cluster(nodes), nodeRedis];
clients.forEach((client) => client.on("error", () => {}));
await nodeRedis.connect();

// A command that meets a dead connection may fail, as in a failover of Redis Cluster.
async function writeAndRead(client, key, value) {
  for (let tries = 1; ; tries++) {
    try {
      await client.set(key, value);
      return await client.get(key);
    } catch (error) {
      if (tries === 10) throw error;
      await sleep(1000);
    }
  }
}

for await (const value of createInterface({ input: process.stdin })) {
  const stuck = sleep(90_000, "stuck", { ref: false });
  const answers = clients.map((client, number) => Promise.race([writeAndRead(client, `node:${number}`, value), stuck]));
  console.log(...(await Promise.all(answers)));
}
