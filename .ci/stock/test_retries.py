"""With the manual's settings, no client sends a write again whose reply was lost. See `run`."""

import contextlib
import re
import socket
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

from support import HERE, ClusterTest, run

MANUAL = (HERE / "../../docs/coming-from-redis.md").read_text().partition("## Turning retries off")[2]
PYTHON = """
import asyncio, redis, redis.asyncio
from redis.backoff import NoBackoff
from redis.retry import Retry
URL = "redis://127.0.0.1:PORT"
async def in_loop(client):
    await client.incrby("KEY")
async def in_pipeline(client):
    await client.pipeline(transaction=False).incrby("KEY").execute()
def through_django(backend, options):
    from django.conf import settings
    settings.configure(CACHES={"default": {"BACKEND": backend, "LOCATION": URL, "OPTIONS": options}})
    from django.core.cache import cache
    cache.set("KEY", 1)
try:
    CALL
except (redis.ConnectionError, redis.exceptions.ClusterDownError):
    pass
"""
NODE = """
const url = "redis://127.0.0.1:PORT", nodes = [{ host: "127.0.0.1", port: PORT }];
const quiet = (it) => it.on("error", () => {});
(async () => {
  var write = () => client.incr("KEY"), client = CALL;
  await write().catch(() => {});
  // Whatever it sends again precedes the first new command that succeeds.
  for (let successes = 0; successes < 15; ) {
    await new Promise((done) => setTimeout(done, 100));
    successes += await client.get("other").then(() => 1, () => 0);
  }
  process.exit();
})();
"""
PHP = "$redis = CALL; try { $redis->incr('KEY'); } catch (RedisException | RedisClusterException $error) {}"
RUBY = "require 'redis'; begin; CALL.incr('KEY'); rescue Redis::BaseConnectionError; end"
ASYNC_RETRY = "from redis.asyncio.retry import Retry; "


def clients():
    """The start of a row of the manual's table, a command, a program and the call that it makes."""
    for packages in "python", "applications":
        python = ["env", f"PYTHONPATH=target/stock/{packages}", sys.executable, "-c"], PYTHON
        for kind in "Redis", "RedisCluster":
            client = f"{kind}(host='127.0.0.1', port=PORT, SETTING)"
            yield "redis-py", *python, f"redis.{client}.incrby('KEY')"
            yield "redis-py", *python, f"redis.{client}.pipeline(transaction=True).incrby('KEY').execute()"
            yield "redis-py", *python, f"{ASYNC_RETRY}asyncio.run(in_pipeline(redis.asyncio.{client}))"
            yield "redis-py", *python, f"{ASYNC_RETRY}asyncio.run(in_loop(redis.asyncio.{client}))"
        plain = "redis.Redis(port=PORT, SETTING).pipeline(transaction=False)"
        yield "redis-py", *python, f"{plain}.incrby('KEY').execute()"
    yield "Django", *python, "through_django('django.core.cache.backends.redis.RedisCache', {})"
    yield "Django", *python, "through_django('django_redis.cache.RedisCache', {})"
    yield "Django", *python, "import limits; limits.storage.storage_from_string(URL).incr('KEY', 60)"
    node = ["env", f"NODE_PATH={HERE}/node_modules", "node", "-e"], NODE
    for package in "ioredis", "ioredis-5":
        kinds = {"ioredis": f"require('{package}'))(url", "ioredis's `Cluster`": f"require('{package}').Cluster)(nodes"}
        for row, kind in kinds.items():
            for write in "incr('KEY')", "pipeline().incr('KEY').exec()", "multi().incr('KEY').exec()":
                yield row, *node, f"quiet(new ({kind}, {{ SETTING }})), write = () => client.{write}"
    for package in "redis", "redis-4":
        for client in "createClient({ url })", "createCluster({ rootNodes: [{ url }] })":
            yield "node-redis", *node, f"quiet(require('{package}').{client}); await client.connect()"
    for kind in "GlideClient", "GlideClusterClient":
        options = "{ addresses: nodes, requestTimeout: 60000, advancedConfiguration: { connectionTimeout: 60000 } }"
        yield "GLIDE", *node, f"await require('@valkey/valkey-glide').{kind}.createClient({options})"
    yield "phpredis", ["php", "-r"], PHP, "new Redis(); $redis->connect('127.0.0.1', PORT)"
    yield "phpredis", ["php", "-r"], PHP, "new RedisCluster(null, ['127.0.0.1:PORT'], 60, 60)"
    yield "Ruby", ["ruby", "-e"], RUBY, "Redis.new(host: '127.0.0.1', port: PORT, timeout: 60, SETTING)"


def setting(client):
    rows = [line.split("|")[1:3] for line in MANUAL.splitlines() if line.startswith("|")]
    text = next(text for names, text in rows if client in names)
    return "".join(re.findall("`(.*?)`", text)[:1])


class Retries(ClusterTest):
    servers = 3
    password = None

    @classmethod
    def options(cls):
        cls.relay = cls.enterClassContext(socket.create_server(("127.0.0.1", 0)))
        cls.relay_port = cls.relay.getsockname()[1]
        return ["--gateway-arg=--cluster-mode", f"--gateway-arg=--advertise=127.0.0.1:{cls.relay_port}"]

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.sendings = []
        threading.Thread(target=cls.serve, daemon=True).start()

    @classmethod
    def carry(cls, near):
        """Breaks the connection in place of the reply to the first request that names a key."""
        is_due = threading.Event()

        def forward():
            with contextlib.suppress(OSError):
                while data := near.recv(1 << 16):
                    for key in set(re.findall(rb"once-\d+", data)):
                        cls.sendings.append(key.decode())
                        if cls.sendings.count(key.decode()) == 1:
                            is_due.set()
                    far.sendall(data)
                far.shutdown(socket.SHUT_WR)

        with near, socket.create_connection(("127.0.0.1", cls.port)) as far, contextlib.suppress(OSError):
            threading.Thread(target=forward, daemon=True).start()
            while (data := far.recv(1 << 16)) and not is_due.is_set():
                near.sendall(data)
            near.shutdown(socket.SHUT_RDWR)

    @classmethod
    def serve(cls):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=cls.carry, args=cls.relay.accept()[:1], daemon=True).start()

    def count_sendings(self, number, client, command, program, call):
        program = program.replace("CALL", call).replace("SETTING", setting(client))
        program = program.replace("PORT", str(self.relay_port)).replace("KEY", f"once-{number}")
        run("timeout", 240, *command, program)
        return self.sendings.count(f"once-{number}")

    def test_each_client_sends_a_write_once(self):
        self.connect().set("other", 1)
        with ThreadPoolExecutor(4) as pool:
            counts = [(it[-1], pool.submit(self.count_sendings, number, *it)) for number, it in enumerate(clients())]
        for call, count in counts:
            with self.subTest(call):
                self.assertEqual(count.result(), 1)

    @unittest.expectedFailure  # Bug 597.
    def test_a_plain_pipeline_of_redis_pys_cluster_client_sends_a_write_once(self):
        call = "redis.RedisCluster(host='127.0.0.1', port=PORT, SETTING).pipeline().incrby('KEY').execute()"
        self.assertEqual(self.count_sendings(1000, "redis-py", [sys.executable, "-c"], PYTHON, call), 1)
