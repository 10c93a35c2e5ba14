"""Unmodified clients of Redis Cluster, against a gateway with `--cluster-mode`. See `run`."""

import asyncio
import contextlib
import os
import signal
import subprocess

import redis
import redis.asyncio
from lab import wait_until
from support import HERE, ClusterTest, run


class ClusterClients(ClusterTest):
    """Without copies, so that a read can touch one server only if its keys have moved."""

    password = None
    may_copy = False

    @classmethod
    def options(cls):
        return ["--gateway-arg=--cluster-mode", *([] if cls.may_copy else ["--server-arg=--bundle-memory=0"])]

    def assert_gathered(self, items, read):
        """Reads until all the keys are on one cell, and each read is one query of one server."""
        plain = self.connect()
        plain.mset(items)

        def cells():
            return len(set(plain.execute_command("HUDDLE.LOCATE", *items)))

        def is_gathered():
            before = plain.info("huddle")["huddle_fanout"]
            for _ in range(10):
                self.assertEqual(read(list(items)), list(items.values()))
            return plain.info("huddle")["huddle_fanout"] - before == 10 and (self.may_copy or cells() == 1)

        self.assertGreater(cells(), 1)
        wait_until(is_gathered, "the keys to be gathered")

    def test_redis_py(self):
        for protocol in 2, 3:
            client = self.enterContext(redis.RedisCluster("127.0.0.1", self.port, protocol=protocol))
            # redis-py writes a pipeline of keys this long in several parts.
            self.assert_gathered(
                {f"py{protocol}:{number:0100}": b"%d" % number for number in range(100)}, client.mget_nonatomic
            )
            self.assertEqual(
                client.pipeline().set("a", 1).incr("a").hset(f"b{protocol}", "f", 1).execute(), [True, 2, 1]
            )
            with client.lock("lock", timeout=600) as lock:
                self.assertTrue(lock.extend(1))
            self.assertGreater(client.memory_usage("a"), 0)
            self.assertEqual(len(list(client.scan_iter(f"py{protocol}:*"))), 100)
            self.assertEqual(client.cluster_keyslot("{user}:1"), client.keyslot("user"))
            self.assertEqual(client.cluster_info()["cluster_state"], "ok")
            self.assertEqual(list(client.cluster_nodes()), [f"127.0.0.1:{self.port}"])
            self.assertEqual(len(client.cluster_shards()), 1)
            client.mset({"{cart}:a": 1, "{cart}:b": 2})
            self.assertEqual(client.pipeline(transaction=True).incr("{cart}:a").decr("{cart}:b").execute(), [2, 1])
            self.assertEqual(client.delete("{cart}:a", "{cart}:b"), 2)

    def test_redis_py_with_asyncio_and_reads_from_replicas(self):
        runner = self.enterContext(asyncio.Runner())
        client = redis.asyncio.RedisCluster("127.0.0.1", self.port, read_from_replicas=True)
        self.assert_gathered(
            {f"async:{number}": b"%d" % number for number in range(100)},
            lambda keys: runner.run(client.mget_nonatomic(keys)),
        )
        runner.run(client.aclose())

    def test_ioredis_and_node_redis(self):
        run("node", HERE / "cluster_clients.js", self.port)

    def test_redis_cli(self):
        cli = ["env", "-u", "REDISCLI_AUTH", "redis-cli"]
        self.assertEqual(run(*cli, "-c", "-p", self.port, "set", "colour", "green"), "OK\n")
        self.assertIn("All 16384 slots covered", run(*cli, "--cluster", "check", f"127.0.0.1:{self.port}"))


class ClusterClientsWithCopies(ClusterClients):
    """With the default settings."""

    may_copy = True
    # These two judge no gathering, or only that by moves.
    test_redis_cli = test_ioredis_and_node_redis = None


class LostGateways(ClusterTest):
    """Each client is given two gateways. One dies and returns, and then the other dies."""

    servers = 3
    password = None

    @classmethod
    def options(cls):
        return ["--gateway-arg=--cluster-mode", "--gateways", 2]

    def test_every_client_goes_on(self):
        ports = [int(gateway["address"].split(":")[1]) for gateway in self.cluster.gateways]

        def names_both(port):
            with contextlib.suppress(redis.ConnectionError), redis.Redis("127.0.0.1", port, retry=None) as plain:
                return len(plain.execute_command("CLUSTER", "SLOTS")[0]) == 4 and plain.set("probe", 1)

        wait_until(lambda: all(map(names_both, ports)), "the gateways to know each other")
        runner = self.enterContext(asyncio.Runner())
        plain, reader = (
            self.enterContext(
                redis.RedisCluster(
                    startup_nodes=[redis.cluster.ClusterNode("127.0.0.1", port) for port in ports], **options
                )
            )
            for options in ({}, {"read_from_replicas": True})
        )
        waiting = redis.asyncio.RedisCluster(
            startup_nodes=[redis.asyncio.cluster.ClusterNode("127.0.0.1", port) for port in ports]
        )
        self.addCleanup(lambda: runner.run(waiting.aclose()))
        node = self.enterContext(
            subprocess.Popen(
                ["node", HERE / "lost_gateways.js", *map(str, ports)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
        )
        self.addCleanup(node.kill)

        def use_all(value):
            self.assertTrue(plain.set("plain", value) and runner.run(waiting.set("async", value)))
            for _ in range(4):
                self.assertEqual([reader.get("plain"), reader.get("async")], [value.encode()] * 2)
            print(value, file=node.stdin, flush=True)
            self.assertEqual(node.stdout.readline().split(), [value] * 3)

        use_all("both")
        for port, gateway in zip(ports, self.cluster.gateways):
            os.kill(gateway["pid"], signal.SIGKILL)
            wait_until(lambda port=port: not names_both(port), "the gateway to die")
            use_all(f"without-{port}")
            self.cluster.restarted[gateway["address"]] = subprocess.Popen(gateway["command"])
            wait_until(lambda: all(map(names_both, ports)), "the gateway to return")
