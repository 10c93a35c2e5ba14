#!/usr/bin/env python3
"""With TLS and a Sentinel, `import`, `--follow`, `verify` and `export` always fail, though nothing has failed over.

Redis's certificate has its host name, and the Sentinel announces its IP address, as by default. With --tunnel there
is no TLS: the tools reach Redis through a forwarded port, and have no route to the address that the Sentinel uses.
The control has no Sentinel.
"""

import subprocess
import sys
from pathlib import Path

from case_rig import CONTROL, FOLDER, REDIS, run, spawn_logged
from data_tools import Client, caught_up, finish, huddle, redis, start, tool, until

FORWARD = """
import asyncio, sys
async def pump(reader, writer):
    try:
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()
    finally:
        writer.close()
async def serve(reader, writer):
    theirs = await asyncio.open_unix_connection(sys.argv[1])
    await asyncio.gather(pump(reader, theirs[1]), pump(theirs[0], writer))
async def run():
    await (await asyncio.start_server(serve, "127.0.0.1", 7000)).serve_forever()
asyncio.run(run())
"""


def sentinel(text, *before):
    Path(f"{FOLDER}/sentinel.conf").write_text(f"port 27000\nbind 127.0.0.1\ndir {FOLDER}\n{text}\n")
    if not CONTROL:
        spawn_logged(*before, REDIS, f"{FOLDER}/sentinel.conf", "--sentinel")


def with_tls():
    new = "openssl req -x509 -newkey rsa:2048 -nodes -days 2"
    for line in (
        f"{new} -keyout ca.key -out ca.crt -subj /CN=ca",
        f"{new} -keyout r.key -out r.crt -subj /CN=localhost -CA ca.crt -CAkey ca.key"
        " -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE",
    ):
        subprocess.run(line.split(), cwd=FOLDER, check=True, capture_output=True)
    files = {"cert": "r.crt", "key": "r.key", "ca-cert": "ca.crt"}
    lines = [f"tls-{kind}-file {FOLDER}/{name}" for kind, name in files.items()]
    source = redis(7000, "--tls-port", 7001, "--tls-auth-clients", "no", *" ".join(f"--{it}" for it in lines).split())
    sentinel("\n".join([*lines, "tls-replication yes", "sentinel monitor shop 127.0.0.1 7001 1"]))
    return source, "rediss://localhost:7001", {"SSL_CERT_FILE": f"{FOLDER}/ca.crt"}


def with_tunnel():
    script = 'ip link set lo up && ip address add 192.0.2.5/32 dev lo && exec "$@"'
    words = REDIS, "--save", "", "--dir", FOLDER, "--protected-mode", "no", "--unixsocket", f"{FOLDER}/s"
    server = spawn_logged("unshare", "-n", "sh", "-c", script, "-", *words)
    spawn_logged(sys.executable, "-c", FORWARD, f"{FOLDER}/s")
    until("Redis serves", lambda: Path(f"{FOLDER}/s").exists() and Client(7000)("PING"))
    sentinel("sentinel monitor shop 192.0.2.5 6379 1", "nsenter", "-n", "-t", server.pid)
    return Client(7000), "redis://127.0.0.1:7000", {}


def check():
    huddle()
    source, url, environment = with_tunnel() if "--tunnel" in sys.argv else with_tls()
    until("the Sentinel watches", lambda: CONTROL or source("PUBSUB", "NUMSUB", "__sentinel__:hello")[1])
    source.many(("SET", f"order:{n}", "paid") for n in range(1000))
    ends = {"import": tool("import", f"--from={url}", environment=environment)}
    follower = start("import", f"--from={url}", "--follow", "--json", environment=environment)
    caught_up(follower)
    ends["--follow"] = finish(follower)
    ends["verify"] = tool("verify", f"--from={url}", environment=environment)
    ends["export"] = tool("export", f"--to={url}", environment=environment)
    print(*ends.items(), sep="\n")
    if failed := [name for name, (code, _) in ends.items() if code]:
        return f"nothing failed over, but these failed: {failed}"


run(check)
