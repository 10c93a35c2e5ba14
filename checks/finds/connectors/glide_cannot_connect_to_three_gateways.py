#!/usr/bin/env python3
"""With no fault, Valkey GLIDE's cluster client often can't connect if it is given three gateways, as the guide advises
(G29).

Each gateway calls itself the only primary, so GLIDE finds no majority among their views, and backs off until its
timeout. With --control it is given two of them. It needs node, with `@valkey/valkey-glide` in NODE_PATH.
"""

import json

from case_rig import CONTROL, ended, main, ok, spawn

PROGRAM = """
const glide = require('@valkey/valkey-glide');
glide.Logger.init('off');
const addresses = process.argv.slice(1).map(port => ({host: '127.0.0.1', port: +port}));
(async () => {
  const seen = [];
  for (let i = 0; i < 12; i++) {
    const began = Date.now(), took = () => Date.now() - began;
    await glide.GlideClusterClient.createClient({addresses}).then(
      async client => { seen.push([await client.get('tea'), took()]); client.close() },
      error => seen.push([`failed: ${error.message}`, took()]));
  }
  console.log(JSON.stringify(seen));
  process.exit();
})();
"""


def case(cluster):
    ok(cluster.found(3), "SET", "tea", "3")
    gateways = [cluster.gateway(range(3), "--cluster-mode") for _ in range(3)]
    assert all(it("GET", "tea") == b"3" for it in gateways)
    seen = json.loads(ended(spawn("node", "-e", PROGRAM, *[it.port for it in gateways[CONTROL:]]))[1])
    errors, times = [it for it, _ in seen if it != "3"], [it for _, it in seen]
    assert all(str(it).startswith("failed: ") for it in errors), f"a wrong value: {errors}"
    return (
        errors,
        f"{len(errors)} of {len(seen)} connections failed {set(errors) or ''}; "
        f"they took {min(times)} to {max(times)} ms",
    )


main(case)
