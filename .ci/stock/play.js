// Plays one process's share of a trace through a Node client, for `scripts/verdicts.py`.
// Usage: node play.js CLIENT HOST:PORT TRACE PART PARTS RATE. It starts at a line on standard input.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";
import { createCluster } from "redis";

const [name, address, trace, ...numbers] = process.argv.slice(2);
const [part, parts, rate] = numbers.map(Number);
const url = `redis://${address}`;
const client = await {
  ioredis: () => new Redis(url),
  "ioredis-cluster": () => new Redis.Cluster([url]),
  "node-redis-cluster": () => createCluster({ rootNodes: [{ url }] }).connect(),
}[name]();
const lines = readFileSync(trace, "utf8").trimEnd().split("\n").filter((_, number) => number % parts === part);
console.log("ready");
await once(process.stdin, "data");
let due = performance.now();
for (const words of lines.map((line) => line.split(" "))) {
  if (words[0] === "!set") {
    await client.set(words[1], "written");
    continue;
  }
  due -= (Math.log(Math.random()) * 1000 * parts) / rate;
  await sleep(Math.max(0, due - performance.now()));
  assert.ok(!(await Promise.all(words.map((key) => client.get(key)))).includes(null));
  console.log();
}
process.exit(0);
