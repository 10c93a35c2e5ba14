"""Stock clients and tools, unmodified, against a real cluster with a password. See `run`."""

import contextlib
import json
import os
import shutil
import ssl
import subprocess
import sys
import threading
import unittest

import redis
import redis_suite
from cluster_clients import ClusterClients, ClusterClientsWithCopies, LostGateways  # noqa: F401 (unittest finds them)
from data_in_and_out import DataInAndOut  # noqa: F401 (unittest finds it here)
from lab import free_ports, wait_until
from support import HERE, PASSWORD, PROGRAM, ClusterTest, TlsClusterTest, run
from test_doubtful_copies import DoubtfulCopies  # noqa: F401 (unittest finds it here)
from test_false_successes import EmptiedValkey, FalseSuccesses  # noqa: F401 (unittest finds them here)
from test_first_day import FirstDay  # noqa: F401 (unittest finds it here)
from test_following import FollowRedis7, FollowRedis8, FollowValkey  # noqa: F401 (unittest finds them here)
from test_import_sources import ImportFromRedis7, ImportFromRedis8, ImportFromValkey  # noqa: F401 (unittest finds them here)
from test_retries import Retries  # noqa: F401 (unittest finds it here)
from test_shop import Channels, Collections, LostHub, NewCertificates, Users  # noqa: F401 (unittest finds them here)


class PhpRedis(ClusterTest):
    servers = 3

    def test_it_stays_in_step_while_the_servers_are_paused(self):
        servers = [server["pid"] for server in self.cluster.servers.values()]
        self.assertIn("in step", run("php", HERE / "phpredis.php", self.port, *servers))


class Clients(ClusterTest):
    may_copy = True  # to a bundle, or to the gateway if the servers are busy enough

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
            transaction = client.pipeline().set("k", 4, ex=100).incr("k").ttl("k").getdel("k")
            self.assertEqual(transaction.execute()[1::2], [5, b"5"])
            watching = self.connect(protocol=protocol).pipeline()
            watching.watch("k", "other")
            client.set("other", 1)
            watching.multi()
            self.assertRaises(redis.WatchError, watching.set("k", 1).execute)

            self.assertEqual(client.info()["redis_mode"], "standalone")
            self.assertIn(client.client_getname(), ["shop", b"shop"])
            self.assertEqual(client.config_get("databases"), {"databases": "16"})
            self.assertEqual(client.command()["mget"]["arity"], -2)

    def test_redis_py_watches_other_clients(self):
        operator, shop = self.connect(), self.connect(client_name="till", retry=None)
        shop.ping()
        with operator.monitor() as monitor:
            shop.mget("tea", "milk")
            self.assertEqual(monitor.next_command()["command"], "MGET tea milk")
        (listed,) = (client for client in operator.client_list() if client["name"] == "till")
        self.assertEqual((listed["cmd"], operator.client_kill_filter(_id=listed["id"])), ("mget", 1))
        self.assertGreater(operator.info("commandstats")["cmdstat_mget"]["calls"], 0)

    def test_redis_py_sends_a_long_pipeline_before_it_reads(self):
        pipeline = self.connect().pipeline(transaction=False).set("long", b"v" * 2048)
        for _ in range(10_000):
            pipeline.get("long").echo(b"v" * 2048)
        self.assertEqual(pipeline.execute(), [True] + [b"v" * 2048] * 20_000)

    def test_redis_py_pipelines_are_gathered(self):
        """These are long enough for redis-py to write them in several parts."""
        client = self.connect(max_connections=1)
        for transaction in True, False:
            items = {f"basket:{transaction}:{number:0100}": b"%d" % number for number in range(150)}
            client.mset(items)

            def is_gathered(items=items, transaction=transaction):
                for _ in range(20):
                    pipeline = client.pipeline(transaction=transaction)
                    for key in items:
                        pipeline.get(key)
                    self.assertEqual(pipeline.execute(), list(items.values()))
                fanout = client.execute_command("HUDDLE.LAST")
                if fanout <= 1 and self.may_copy:
                    return True
                return fanout == 1 and len(set(client.execute_command("HUDDLE.LOCATE", *items))) == 1

            wait_until(is_gathered, "the pipeline to be gathered")

    def test_ioredis(self):
        run("node", HERE / "ioredis.js", self.port, self.password_file)

    def test_redis_cli_scans_and_watches(self):
        self.connect(db=5).mset({f"shelf:{number}": number for number in range(300)})
        cli = ["redis-cli", "-p", self.port, "-n", 5]
        self.assertEqual(len(set(run(*cli, "--scan", "--pattern", "shelf:1*").split())), 111)
        self.assertIn("Sampled 300 keys", run(*cli, "--bigkeys"))
        command = [*map(str, ["stdbuf", "-oL", *cli]), "--no-auth-warning", "-a", PASSWORD, "--stat"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                keys, _memory, clients, *_ = [process.stdout.readline() for _ in range(3)][-1].split()
            finally:
                process.terminate()
        self.assertTrue(int(keys) >= 300 and int(clients) >= 1)

    def test_redis_exporter(self):
        self.connect(db=6).set("session", 1, ex=1000)
        address = f"127.0.0.1:{next(free_ports(1))}"
        options = ["-redis.addr", f"127.0.0.1:{self.port}", "-redis.password", PASSWORD]
        command = ["prometheus-redis-exporter", *options, "-web.listen-address", address]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:

            def has_scraped():
                with contextlib.suppress(OSError):
                    lines = self.get(f"http://{address}/metrics").splitlines()
                    return {"redis_up 1", 'redis_db_keys{db="db6"} 1', 'redis_db_keys_expiring{db="db6"} 1'} <= set(
                        lines
                    )

            try:
                wait_until(has_scraped, "the exporter to show the key")
            finally:
                process.terminate()

    def test_promtool(self):
        self.connect().get("anything")
        self.assertIn("huddle_query_fanout_count", self.get(f"http://{self.http}/metrics"))
        for process in *self.cluster.gateways, *self.cluster.servers.values():
            metrics = self.get(f"http://{process['http']}/metrics")
            self.assertEqual(run("promtool", "check", "metrics", text=metrics), "")
            self.assertTrue(all(line.startswith(("#", "huddle_")) for line in metrics.splitlines()))


class ClientsWithoutCopies(ClusterTest):
    """By default, a set that is read without pause may be copied. Here it must move."""

    may_copy = False

    @classmethod
    def options(cls):
        return ["--server-arg=--bundle-memory=0"]

    test_ioredis = Clients.test_ioredis
    test_redis_py_pipelines_are_gathered = Clients.test_redis_py_pipelines_are_gathered


class Applications(ClusterTest):
    """With default settings, and so without a password."""

    password = None

    def run_python(self, script):
        # Feast wants another version of redis-py, so these have packages of their own.
        run(sys.executable, HERE / script, self.port, self.scratch, PYTHONPATH="target/stock/applications")

    def test_django(self):
        self.run_python("django_site.py")

    def test_locks_and_limits(self):
        self.run_python("locks_and_limits.py")

    def test_feast(self):
        self.run_python("feast_store.py")

    def test_node_redis_and_keyv(self):
        run("node", HERE / "node-redis.js", self.port)


class AgainstRedis(ClusterTest):
    password = None
    part = 0

    @classmethod
    def options(cls):
        """Without tags, the keys of one command span cells."""
        return ["--server-arg=--ignore-tags"] if redis_suite.PARTS[cls.part] in redis_suite.ADAPTED else []

    def test_its_own_suite(self):
        redis_suite.check(self.port, self.scratch, self.part)


for part in range(1, len(redis_suite.PARTS)):
    globals()[f"AgainstRedis{part + 1}"] = type(f"AgainstRedis{part + 1}", (AgainstRedis,), {"part": part})


class RandomCommands(unittest.TestCase):
    """The script starts a cluster of its own. A connection's commands wait for each other, so the
    million are shared among cases that run side by side."""

    seed = 1

    @unittest.skipUnless(shutil.which("micromamba"), "it needs micromamba, to install Redis 7.2")
    def test_random_commands(self):
        options = "--commands", "100000", "--seed", str(self.seed)
        print(run(sys.executable, HERE / "differential.py", PROGRAM, *options), end=" ", file=sys.stderr)


for seed in range(2, 11):
    globals()[f"RandomCommands{seed}"] = type(f"RandomCommands{seed}", (RandomCommands,), {"seed": seed})


class Tls(TlsClusterTest):
    servers = 3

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
    @classmethod
    def options(cls):
        """The charts of moves need some, and bundles would gather these sets without any."""
        return ["--server-arg=--bundle-memory=0"]

    @contextlib.contextmanager
    def shoppers(self):
        """Reads ten sets over and over, each with one item that they all share, and makes a mistake."""
        client, done = self.connect(), threading.Event()
        sets = [["<b>banner</b>", *(f"aisle{aisle}:{item}" for item in range(40))] for aisle in range(10)]
        client.mset({key: key * 100 for keys in sets for key in keys})

        def shop():
            while not done.wait(0.02):
                with contextlib.suppress(redis.ResponseError):
                    [client.mget(keys) for keys in sets]
                    client.incr("<b>banner</b>")

        thread = threading.Thread(target=shop)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def test_in_chromium(self):
        with self.shoppers():
            run(
                "node",
                HERE / "dashboard.js",
                shutil.which("chromium"),
                f"http://{self.http}/",
                self.password_file,
                self.cluster.servers[8]["pid"],
                "target/stock",
            )


def list_cases():
    """Each class has a cluster of its own, so it is one case for `cargo xtask ci`."""
    tests = (test for suite in unittest.defaultTestLoader.loadTestsFromModule(sys.modules[__name__]) for test in suite)
    for name in sorted({type(test).__name__ for test in tests}):
        command = [sys.executable, "-W", "ignore", __file__, "--verbose", name]
        environment = {key: os.environ[key] for key in ("HUDDLE", "PYTHONPATH")}
        # These inject no fault, and would spend half of their time on syncs.
        if name.startswith(("AgainstRedis", "RandomCommands")):
            environment["TMPDIR"] = "/dev/shm"
        lane = "calm" if name == f"AgainstRedis{redis_suite.PARTS.index(redis_suite.TIMED_PART) + 1}" else "timed"
        # One of them downloads Redis's own tests.
        case = {"name": name, "command": command, "environment": environment, "lane": lane, "shares_network": True}
        print("case", json.dumps(case))


if __name__ == "__main__" and "--list" in sys.argv:
    list_cases()
elif __name__ == "__main__":
    result = unittest.main(exit=False).result
    # 77 tells `cargo xtask ci` that a part could not run.
    sys.exit(1 if not result.wasSuccessful() or not result.testsRun else 77 if result.skipped else 0)
