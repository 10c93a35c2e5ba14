"""An import is whole, or it fails: against real Redis 7, Redis 8 and Valkey. See `run`."""

import signal
import subprocess
import threading
import time
import unittest
from pathlib import Path

import redis
from lab import free_ports, wait_until
from support import PROGRAM, ClusterTest, run

SERVERS = Path(__file__).resolve().parents[2] / "target/stock/servers"
BARE_READER = ["ACL", "SETUSER", "reader", "on", ">word", "~*", "+@read", "+select", "+multi", "+exec"]
READER = [*BARE_READER, "+info", "+pubsub|numsub"]
ITEMS = {f"key:{number}": b"%d" % number for number in range(1000)}


class BesideRedis(ClusterTest):
    servers = 3
    program = "redis-server"

    def setUp(self):
        self.connect().flushall()

    def start(self, *options, port_option="--port"):
        (port,) = free_ports(1)
        folder = self.scratch / str(port)
        folder.mkdir()
        words = [self.program, *options, "--port", 0, port_option, port, "--bind", "127.0.0.1"]
        words += ["--dir", folder, "--save", ""]
        process = subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, text=True)
        self.enterContext(process)
        self.addCleanup(process.kill)
        self.assertTrue(any("Ready to accept" in line for line in process.stdout))
        threading.Thread(target=process.stdout.read, daemon=True).start()  # A full pipe would stop it.
        client = self.enterContext(redis.Redis("127.0.0.1", port, socket_timeout=120))
        client.port, client.process = port, process
        return client


class ImportFromRedis7(BesideRedis):
    def start_cluster(self, options_of=lambda _: []):
        buses = list(free_ports(2))
        nodes = [
            self.start("--cluster-enabled", "yes", "--cluster-port", bus, *options_of(number))
            for number, bus in enumerate(buses)
        ]
        nodes[0].execute_command("CLUSTER", "ADDSLOTSRANGE", 0, 8000)
        nodes[1].execute_command("CLUSTER", "ADDSLOTSRANGE", 8001, 16383)
        nodes[0].execute_command("CLUSTER", "MEET", "127.0.0.1", nodes[1].port, buses[1])
        for node in nodes:
            state = lambda node=node: run("redis-cli", "-p", node.port, "CLUSTER", "INFO")  # noqa: E731
            wait_until(lambda state=state: "cluster_state:ok" in state(), "its slots")
        for node in nodes:
            pipeline = node.pipeline(transaction=False)
            for key, value in ITEMS.items():
                pipeline.set(key, value)
            pipeline.execute(raise_on_error=False)
        return nodes

    def command(self, source, *options, login="", scheme="redis"):
        words = [PROGRAM, "import", "--from", f"{scheme}://{login}127.0.0.1:{source.port}"]
        words += ["--gateway", f"127.0.0.1:{self.port}", "--password-file", self.password_file]
        return list(map(str, [*words, *options]))

    def assert_is_whole(self, *words, **options):
        run(*self.command(*words, **options))
        self.assertEqual(self.connect().mget(ITEMS), list(ITEMS.values()))
        self.connect().flushall()

    def assert_fails(self, reason, *words, **options):
        done = subprocess.run(self.command(*words, **options), capture_output=True, check=False)
        self.assertEqual(done.returncode, 1)
        self.assertIn(reason, done.stderr.decode())

    def test_a_cluster_is_recognised_with_the_least_rights(self):
        nodes = self.start_cluster()
        for node in nodes:
            node.execute_command(*BARE_READER, "+cluster|nodes")
        self.assert_fails("its user needs +info", nodes[0], login="reader:word@")
        for node in nodes:
            node.execute_command("ACL", "SETUSER", "reader", "+info")
        self.assert_is_whole(nodes[0], login="reader:word@")

    def test_nodes_are_reached_as_clients_reach_them_whatever_names_they_announce(self):
        # No resolver is asked for a label this long.
        nodes = self.start_cluster(lambda at: ["--cluster-announce-hostname", f"{at}{'x' * 64}"])
        listing = lambda: run("redis-cli", "-p", nodes[0].port, "CLUSTER", "NODES")  # noqa: E731
        wait_until(lambda: "1xxx" in listing(), "the names to spread")
        self.assert_is_whole(nodes[0])

    def test_a_replica_counts_only_while_it_has_all_of_its_primarys_writes(self):
        primary = self.start("--repl-diskless-sync", "yes", "--repl-diskless-sync-delay", 600)
        primary.mset(ITEMS)
        replica = self.start("--replicaof", "127.0.0.1", primary.port)
        self.assert_fails("lacks some of its primary's writes", replica)

        primary.config_set("repl-diskless-sync-delay", 0)
        wait_until(lambda: replica.dbsize() == len(ITEMS), "the first sync")
        self.assert_is_whole(replica)
        primary.execute_command(*BARE_READER), replica.execute_command(*BARE_READER)
        self.assert_fails("+info", replica, login="reader:word@")
        primary.process.kill()
        self.assert_fails("import from its primary", replica)

    def test_no_key_is_skipped_in_silence_even_in_a_database_that_no_list_shows(self):
        source = self.start("--databases", 40)
        source.mset(ITEMS), source.execute_command(*READER)
        with redis.Redis("127.0.0.1", source.port, db=39) as last:
            last.set("beyond", 1)
        self.assert_fails("1 keys were skipped", source, login="reader:word@")
        self.assert_is_whole(source, "--allow-skipped", login="reader:word@")

    def test_a_newer_value_is_overwritten_only_if_asked(self):
        source = self.start()
        source.mset(ITEMS)
        self.connect().set("key:7", "newer")
        self.assert_fails('"key:7"', source)
        self.assertEqual(self.connect().get("key:7"), b"newer")
        self.assert_is_whole(source, "--replace")

    def test_a_self_signed_certificate_and_a_clients_own(self):
        for name in "own", "other":
            subject = ["-subj", "/CN=cache", "-newkey", "rsa:2048", "-nodes"]
            files = ["-keyout", self.scratch / f"{name}.key", "-out", self.scratch / name]
            run("openssl", "req", "-x509", *subject, *files)
        own, key, other = (self.scratch / name for name in ("own", "own.key", "other"))
        plain = self.start("--tls-cert-file", own, "--tls-key-file", key, "--tls-ca-cert-file", own)
        plain.mset(ITEMS)
        source = type("Source", (), {"port": next(free_ports(1))})
        plain.config_set("tls-port", source.port)
        shown = ["--from-cert", own, "--from-key", key]
        self.assert_is_whole(source, "--from-ca", own, *shown, scheme="rediss")
        self.assert_fails("CertificateRequired", source, "--from-ca", own, scheme="rediss")
        self.assert_fails("can't trust it", source, "--from-ca", other, *shown, scheme="rediss")

    def test_the_source_does_not_find_a_waiting_import_idle(self):
        source, huddle = self.start(), self.connect()
        source.mset(ITEMS | {f"large:{number}": "x" * 5000 for number in range(20_000)})
        source.config_set("timeout", 2)
        gateway = self.cluster.gateways[0]["pid"]
        with subprocess.Popen(self.command(source), stdout=subprocess.DEVNULL) as process:
            while "cmdstat_scan" not in source.info("commandstats"):
                self.assertIsNone(process.poll())
            run("kill", f"-{signal.SIGSTOP}", gateway)
            time.sleep(5)
            run("kill", f"-{signal.SIGCONT}", gateway)
        self.assertEqual((process.returncode, huddle.dbsize()), (0, 21_000))


@unittest.skipUnless(SERVERS.exists(), "it needs micromamba, to install Redis 8")
class ImportFromRedis8(ImportFromRedis7):
    program = SERVERS / "redis/bin/redis-server"

    def test_a_field_with_an_expiry_is_not_copied_without_it(self):
        source = self.start()
        source.hset("cart", "tea", 1), source.hexpire("cart", 5000, "tea")
        self.assert_fails("1 keys were skipped", source)
        self.assertEqual(self.connect().dbsize(), 0)


@unittest.skipUnless(SERVERS.exists(), "it needs micromamba, to install Valkey")
class ImportFromValkey(ImportFromRedis8):
    program = SERVERS / "valkey/bin/valkey-server"

    def test_every_database_of_a_cluster(self):
        nodes = self.start_cluster(lambda _: ["--cluster-databases", 4])
        for node, key in zip(nodes, "ba", strict=True):
            with redis.Redis("127.0.0.1", node.port, db=3) as last:
                last.set(key, 1)
        run(*self.command(nodes[1]))
        self.assertEqual((self.connect().dbsize(), self.connect(db=3).dbsize()), (1000, 2))
