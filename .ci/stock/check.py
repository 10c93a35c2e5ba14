"""Stock clients and tools, unmodified, against a real cluster with a password. See `run`."""

import contextlib
import json
import os
import shutil
import ssl
import subprocess
import tempfile
import threading
import unittest
import urllib.request
from pathlib import Path

import redis
from lab import Huddle

HERE = Path(__file__).parent
PROGRAM = os.path.abspath(os.environ["HUDDLE"])
PASSWORD = "open-sesame"


def run(*command, text=None):
    environment = {**os.environ, "REDISCLI_AUTH": PASSWORD}
    done = subprocess.run(list(map(str, command)), input=text, env=environment, text=True, timeout=600,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert done.returncode == 0, done.stdout
    return done.stdout


class ClusterTest(unittest.TestCase):
    """Each subclass gets a cluster of its own."""

    servers = 9

    @classmethod
    def options(cls):
        return []

    @classmethod
    def setUpClass(cls):
        cls.scratch = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.password_file = cls.scratch / "password"
        cls.password_file.write_text(PASSWORD + "\n")
        options = ["--password-file", cls.password_file, *cls.options()]
        cls.cluster = cls.enterClassContext(Huddle(PROGRAM, cls.servers, *options))
        cls.port = int(cls.cluster.gateways[0]["address"].split(":")[1])
        cls.http = cls.cluster.gateways[0]["http"]

    def connect(self, **options):
        return self.enterContext(redis.Redis("127.0.0.1", self.port, password=PASSWORD, **options))

    def get(self, url, context=None):
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {PASSWORD}"})
        direct = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        with urllib.request.build_opener(*direct).open(request) as response:
            return response.read().decode()


class Clients(ClusterTest):
    def test_redis_cli(self):
        for protocol in [], ["-3"]:
            cli = ["redis-cli", "-p", self.port, *protocol]
            script = 'set colour "sea green"\nmget colour nothing\nhuddle.fetch colour nothing\ndel colour\n'
            expected = 'OK\n1) "sea green"\n2) (nil)\n(error) MISSING nothing\n(integer) 1\n'
            self.assertEqual(run(*cli, "--no-raw", text=script), expected)
            self.assertEqual(len(json.loads(run(*cli, "huddle.status"))["servers"]), 9)

    def test_redis_cli_loads_through_a_pipe(self):
        commands = "".join(f"SET piped:{number} {number}\r\n" for number in range(20_000))
        output = run("redis-cli", "-p", self.port, "--pipe", text=commands)
        self.assertIn("errors: 0, replies: 20000", output)
        self.assertEqual(self.connect().get("piped:19999"), b"19999")

    def test_redis_benchmark(self):
        options = "-t ping,set,get,mset -n 2000 -c 4 -P 16 -r 100 -q".split()
        output = run("redis-benchmark", "-p", self.port, "-a", PASSWORD, *options)
        self.assertEqual(output.count("requests per second"), 5, output)
        self.assertNotRegex(output, "(?i)warning|error")

    def test_redis_py(self):
        for protocol in 2, 3:
            client = self.connect(protocol=protocol, client_name="shop")
            items = {f"py{protocol}:{number}": os.urandom(2048) for number in range(110)}
            self.assertTrue(client.mset(items))
            self.assertEqual(client.mget(*items, "nothing"), [*items.values(), None])
            fanout, values = client.execute_command("HUDDLE.FETCH", *items)
            self.assertEqual(values, list(items.values()))
            self.assertEqual(client.execute_command("HUDDLE.LAST"), fanout)
            with self.assertRaisesRegex(redis.ResponseError, "^MISSING nothing$"):
                client.execute_command("HUDDLE.FETCH", *items, "nothing")

            pipeline = client.pipeline(transaction=False)
            pipeline.set("k", 1).set("k", 2, nx=True).set("k", 3, ifeq="1").get("k").delete("k").exists("k")
            self.assertEqual(pipeline.execute(), [True, None, True, b"3", 1, 0])
            with self.assertRaisesRegex(redis.ResponseError, "transaction=False"):
                client.pipeline().set("k", 4).execute()
            self.assertIsNone(client.get("k"))

            self.assertEqual(client.info()["redis_mode"], "standalone")
            self.assertIn(client.client_getname(), ["shop", b"shop"])
            self.assertEqual(client.config_get("databases"), {"databases": "1"})
            self.assertEqual(client.command()["mget"]["arity"], -2)

    def test_redis_py_sends_a_long_pipeline_before_it_reads(self):
        pipeline = self.connect().pipeline(transaction=False).set("long", b"v" * 2048)
        for _ in range(10_000):
            pipeline.get("long").echo(b"v" * 2048)
        self.assertEqual(pipeline.execute(), [True] + [b"v" * 2048] * 20_000)

    def test_ioredis(self):
        run("node", HERE / "ioredis.js", self.port, self.password_file)

    def test_promtool(self):
        self.connect().get("anything")
        self.assertIn("huddle_query_fanout_count", self.get(f"http://{self.http}/metrics"))
        for process in *self.cluster.gateways, *self.cluster.servers.values():
            metrics = self.get(f"http://{process['http']}/metrics")
            self.assertEqual(run("promtool", "check", "metrics", text=metrics), "")
            self.assertTrue(all(line.startswith(("#", "huddle_")) for line in metrics.splitlines()))


class Tls(ClusterTest):
    servers = 3

    @classmethod
    def options(cls):
        cls.certs = cls.scratch / "certs"
        run(PROGRAM, "certs", "--dir", cls.certs)
        return ["--certs", cls.certs, "--client-tls"]

    def test_clients_and_http(self):
        authority = self.certs / "ca.pem"
        client, value = self.connect(ssl=True, ssl_ca_certs=authority), os.urandom(1 << 20)
        client.set("large", value)
        self.assertEqual(client.mget(["large"] * 12), [value] * 12)
        self.assertEqual(run("redis-cli", "-p", self.port, "--tls", "--cacert", authority, "ping"), "PONG\n")
        trust = ssl.create_default_context(cafile=authority)
        self.assertIn("huddle_query_fanout", self.get(f"https://{self.http}/metrics", trust))
        with self.assertRaises(redis.RedisError):
            self.connect(retry=None).ping()


class Dashboard(ClusterTest):
    @contextlib.contextmanager
    def shoppers(self):
        """Reads ten sets over and over, each with one item that they all share."""
        client, done = self.connect(), threading.Event()
        sets = [["<b>banner</b>", *(f"aisle{aisle}:{item}" for item in range(40))] for aisle in range(10)]
        client.mset({key: key * 100 for keys in sets for key in keys})

        def shop():
            while not done.wait(0.02):
                with contextlib.suppress(redis.ResponseError):
                    [client.mget(keys) for keys in sets]

        thread = threading.Thread(target=shop)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def test_in_chromium(self):
        with self.shoppers():
            run("node", HERE / "dashboard.js", shutil.which("chromium"), f"http://{self.http}/",
                self.password_file, self.cluster.servers[8]["pid"], "target/stock")


if __name__ == "__main__":
    unittest.main()
