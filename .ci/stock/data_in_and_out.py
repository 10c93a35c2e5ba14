"""`huddle import` from a real Redis, and all three commands under passwords and TLS. See `run`."""

import json
import os
import pty
import subprocess
import threading

import redis
from lab import RedisCluster, free_ports, wait_until
from support import PROGRAM, TlsClusterTest, run

MIB = 1 << 20
READER = "ACL SETUSER reader on >p@ss ~* +@read +select +multi +exec +info +pubsub|numsub".split()
READS = {"string": ["GET"], "hash": ["HGETALL"], "set": ["SMEMBERS"], "list": ["LRANGE", 0, -1],
         "zset": ["ZRANGE", 0, -1, "WITHSCORES"]}


def everything(connect):
    """Every key of a type that Huddle has, with its expiry."""
    found = {}
    for database in range(16):
        client = connect(db=database)
        for kind, (read, *words) in READS.items():
            keys, pipeline = list(client.scan_iter(count=1000, _type=kind)), client.pipeline(transaction=False)
            # A pipeline's reads are one query, and on busy cores all of these would miss its deadline.
            for page in (keys[start : start + 500] for start in range(0, len(keys), 500)):
                for key in page:
                    pipeline.execute_command(read, key, *words).pexpiretime(key)
                replies = iter(pipeline.execute())
                found.update({(database, key): (next(replies), next(replies)) for key in page})
    return found


class DataInAndOut(TlsClusterTest):
    servers = 6

    def setUp(self):
        self.huddle().flushall()

    def huddle(self, **options):
        return self.connect(ssl=True, ssl_ca_certs=self.certs / "ca.pem", **options)

    def start_redis(self, *options):
        """Returns its address, and a way to connect."""
        port, = free_ports(1)
        process = self.enterContext(subprocess.Popen(
            ["redis-server", "--port", str(port), "--bind", "127.0.0.1", "--save", "", *map(str, options)],
            stdout=subprocess.DEVNULL, cwd=self.scratch))
        self.addCleanup(process.kill)

        def connect(**options):
            return self.enterContext(redis.Redis("127.0.0.1", port, socket_timeout=120, **options))

        def answers():
            try:
                return connect().ping()
            except redis.ConnectionError:
                return False

        wait_until(answers, "Redis to listen")
        return f"127.0.0.1:{port}", connect

    def command(self, *words):
        access = ["--gateway", f"127.0.0.1:{self.port}", "--password-file", self.password_file]
        return list(map(str, [PROGRAM, *words, *access, "--ca", self.certs / "ca.pem", "--json"]))

    def report(self, *words):
        return json.loads(run(*self.command(*words)))

    def failure(self, *words):
        done = subprocess.run(self.command(*words), capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 1)
        return done.stderr

    def test_all_that_fits_is_imported_backed_up_and_restored_and_the_rest_is_counted(self):
        address, source = self.start_redis("--databases", 20)
        for database in range(16):
            client = source(db=database)
            client.mset({b"": b"", b"\xff\x01\0\r\n": os.urandom(100), b"k" * 480: database})
            client.hset("cart", mapping={b"tea": database, b"": b"", b"\xff": b"\0"})
            client.sadd("tags", database, b"", b"\xff"), client.expire("tags", 6000 + database)
            client.set("session", "ann", ex=5000)
            client.pexpire("cart", 7_000_000)
        client = source()
        client.mset({f"item:{number}": number for number in range(20_000)})
        client.mset({f"large:{number}": os.urandom(MIB) for number in range(12)})
        client.set("longest", os.urandom(16 * MIB))
        client.hset("largest hash", "f", b"v" * (16 * MIB - 100))
        client.hset("wide", mapping=dict.fromkeys(range(100_000), 1))
        client.sadd("many", *range(100_000))
        client.rpush("list", 2, b"", 1, 2), client.zadd("zset", {"a": 1.5, "b": "-inf", "": 7})
        expected = everything(source)
        client.eval("for n = 0, 2^20 do redis.call('RPUSH', KEYS[1], 1) end", 1, "too many")
        client.xadd("stream", {"a": 1})
        client.mset({b"k" * 481: 1, "too long": b"v" * (16 * MIB + 1)})
        client.hset("just too large", "f", b"v" * (16 * MIB + 3 * MIB // 4 - 4))
        client.hset("far too large", "f", b"v" * 257 * MIB)
        client.hset("too wide", mapping=dict.fromkeys(range(17_800), b"v" * 1000))
        source(db=17).set("beyond", 1)
        client.config_resetstat()

        self.assertIn("8 keys were skipped", self.failure("import", "--from", f"redis://{address}"))
        client.config_resetstat()
        report = self.report("import", "--from", f"redis://{address}", "--allow-skipped", "--replace")
        reasons = {"type_stream": 1}
        reasons |= {"key_too_long": 1, "value_too_long": 5, "database_above_15": 1}
        self.assertEqual((report["written"], report["skipped"], report["skipped_by_reason"]),
                         (len(expected), 8, reasons))
        self.assertLess(client.info()["total_net_output_bytes"], 120 * MIB, "the huge hash was never read")
        self.assertTrue(everything(self.huddle) == expected)

        self.assertEqual(self.report("backup", "--to", self.scratch / "shop")["items"], len(expected))
        self.huddle().flushall()
        self.report("restore", "--from", self.scratch / "shop")
        self.assertTrue(everything(self.huddle) == expected)

    def test_one_database_of_an_old_redis_as_a_user_who_may_only_read(self):
        tls_port, = free_ports(1)
        tls = ["--tls-port", tls_port, "--tls-cert-file", self.certs / "gateway.pem", "--tls-auth-clients", "no",
               "--tls-key-file", self.certs / "gateway.key"]
        address, source = self.start_redis("--rename-command", "PEXPIRETIME", "", *tls)
        source(db=1).set("other", 1)
        source(db=2).set("session", "ann", ex=5000)
        source(db=2).hset("cart", "tea", 1)
        source().execute_command(*READER)

        wrong = subprocess.run(self.command("import", "--from", f"redis://reader:guess@{address}"),
                               capture_output=True, text=True, check=False)
        self.assertTrue(wrong.returncode == 1 and "WRONGPASS" in wrong.stderr and "guess" not in wrong.stderr)
        self.assertEqual(self.report("import", "--from", f"redis://reader:p%40ss@{address}/2")["written"], 2)
        self.assertAlmostEqual(self.huddle(db=2).ttl("session"), 5000, delta=200)
        self.assertEqual((self.huddle(db=2).ttl("cart"), self.huddle(db=1).dbsize()), (-1, 0))

        (self.scratch / "reader").write_text("p@ss\n")
        report = self.report("import", "--from", f"rediss://reader@127.0.0.1:{tls_port}", "--only-missing",
                             "--from-password-file", self.scratch / "reader", "--from-ca", self.certs / "ca.pem")
        self.assertEqual((report["written"], report["kept"]), (1, 2))

    def test_a_redis_that_is_full(self):
        """It answers reads, but queues nothing inside MULTI. Before Redis 7 there is no PEXPIRETIME."""
        for options in [], ["--rename-command", "PEXPIRETIME", ""]:
            address, source = self.start_redis(*options)
            source().mset({f"item:{number}": os.urandom(2000) for number in range(1000)})
            source().pipeline().hset("cart", "tea", 1).expire("cart", 5000).execute()
            source().config_set("maxmemory", MIB)
            self.assertEqual(self.report("import", "--from", f"redis://{address}", "--replace")["written"], 1001)
            self.assertEqual(self.huddle().get("item:7"), source().get("item:7"))
            self.assertAlmostEqual(self.huddle().ttl("cart"), 5000, delta=200)
            self.assertEqual(self.huddle().ttl("item:7"), -1)

    def test_a_redis_with_few_databases_as_a_user_without_info(self):
        address, source = self.start_redis("--databases", 2)
        source().set("first", 1), source(db=1).set("second", 2)
        source().execute_command(*READER)
        self.assertEqual(self.report("import", "--from", f"redis://reader:p%40ss@{address}")["written"], 2)

    def test_a_whole_redis_cluster_from_one_replica(self):
        addresses = self.enterContext(RedisCluster(primaries=3, replicas_each=1)).addresses.split(",")
        nodes = [self.enterContext(redis.from_url(f"redis://{address}")) for address in addresses]
        source = self.enterContext(redis.RedisCluster.from_url(f"redis://{addresses[0]}"))
        items = {f"item:{number}": b"%d" % number for number in range(3000)}
        source.mset_nonatomic(items)
        source.hset("cart", "tea", 1), source.expire("cart", 5000)
        for node in nodes:
            node.execute_command(*READER)
        primary, *_, replica = [f"redis://reader:p%40ss@{address}" for address in addresses]
        self.assertIn("+cluster|nodes", self.failure("import", "--from", replica))
        self.assertEqual(self.report("import", "--from", primary, "--one-node")["written"], nodes[0].dbsize())

        for node in nodes:
            node.execute_command("ACL SETUSER reader +cluster|nodes")
        report = self.report("import", "--from", replica, "--replace")
        self.assertEqual((report["written"], report["nodes"]), (3001, 3))
        self.assertEqual(self.huddle().mget(items), list(items.values()))
        self.assertEqual(self.huddle().pexpiretime("cart"), source.pexpiretime("cart"))

        # A key that changed nodes between two scans would be missed.
        nodes[0].execute_command("CLUSTER", "SETSLOT", 0, "MIGRATING", nodes[1].execute_command("CLUSTER", "MYID"))
        self.assertIn("resharded", self.failure("import", "--from", replica))

    def test_a_redis_that_is_mistaken_for_the_gateway_is_named(self):
        address, _ = self.start_redis()
        for command in ["import", "--from", f"redis://{address}"], ["backup", "--to", self.scratch / "none"], ["status"]:
            done = subprocess.run([PROGRAM, *command, "--gateway", address], capture_output=True, text=True, check=False)
            self.assertRegex(done.stderr, f"^error: .*{address} is a Redis.*--gateway")

    def test_an_interrupted_import_is_run_again_while_keys_change_type(self):
        address, source = self.start_redis("--enable-debug-command", "yes")
        source().execute_command("DEBUG POPULATE 100000")
        command = self.command("import", "--from", f"redis://{address}")
        for interrupt in lambda process: process.kill(), lambda _: source().client_kill_filter(_type="normal"):
            source().config_resetstat()
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
                watcher = source()
                while "cmdstat_scan" not in watcher.info("commandstats"):
                    self.assertIsNone(process.poll())
                interrupt(process)
            self.assertNotEqual(process.returncode, 0)

        keys, done = [f"changing:{number}" for number in range(50)], threading.Event()
        source().mset(dict.fromkeys(keys, "string"))

        def change(client):
            while not done.wait(0.001):
                for key in keys:
                    client.pipeline().delete(key).hset(key, "is", "hash").expire(key, 5000).execute()
                client.mset(dict.fromkeys(keys, "string"))

        thread = threading.Thread(target=change, args=[source()])
        thread.start()
        try:
            run(*command)
        finally:
            done.set()
            thread.join()
        found = everything(self.huddle)
        self.assertEqual(len(found), 100_050)
        for value, expiry in (found[0, key.encode()] for key in keys):
            self.assertIn((value, expiry > 0), [(b"string", False), ({b"is": b"hash"}, True)])

    def test_a_terminal_gets_a_progress_bar(self):
        ours, theirs = pty.openpty()
        environment = {**os.environ, "TERM": "xterm"}
        with subprocess.Popen(self.command("backup", "--to", self.scratch / "empty"), stderr=theirs,
                              stdout=subprocess.PIPE, env=environment) as process:
            os.close(theirs)
            self.assertEqual(json.load(process.stdout)["items"], 0)
        self.assertIn(b"backing up", os.read(ours, 1 << 16))
        os.close(ours)
