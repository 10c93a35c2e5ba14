#!/usr/bin/env python3
"""node-redis 4 turns a marked cursor into NaN, so a loop `while (cursor)` takes a failed scan for a complete one.

The client has its default settings. Its user has `+@read +@write`, so its CLIENT SETINFO is refused, and it stays
unnamed. A cell is paused during the scan. In the control the user also has `+@connection`.
With `--unnamed` the user may do all, and the client has `disableClientInfo`. NODE_PATH must lead to `redis-4`.
"""

import signal
import sys
import time

import rig
from case_rig import CONTROL, ended, main, ok, set_all, spawn

NODE = r"""
const [port, unnamed] = process.argv.slice(1);
const client = require('redis-4').createClient(
    {url: `redis://shop:secret@127.0.0.1:${port}`, disableClientInfo: unnamed == 'True'});
client.on('error', () => {});
(async () => {
    await client.connect();
    let cursor = 0, count = 0;
    try {
        do {
            const page = await client.scan(cursor, {COUNT: 100});
            cursor = page.cursor, count += page.keys.length;
        } while (cursor);
        console.log(`ended with ${count} keys, at cursor ${cursor}`);
    } catch (error) { console.log(`raised ${error.message.slice(0, 40)}`); }
    process.exit();
})();
"""
UNNAMED = "--unnamed" in sys.argv


def case(cluster):
    client = cluster.found(6)
    more = ["+@all"] * UNNAMED + ["+@connection"] * CONTROL
    ok(client, "ACL", "SETUSER", "shop", "on", ">secret", "~*", "+@read", "+@write", *more)
    set_all(client, [f"k{i}" for i in range(1000)], 1)
    for server in rig.roles(client, 1)[:2]:
        cluster.processes[server].send_signal(signal.SIGSTOP)
    time.sleep(1)
    code, seen = ended(spawn("node", "-e", NODE, client.port, UNNAMED and not CONTROL))
    assert code == 0, seen
    return seen.startswith("ended") and "1000 keys" not in seen, f"the scan of 1,000 keys {seen}"


main(case)
