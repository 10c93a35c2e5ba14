"""A tool exits with 0 only if the data is there, and the manual's way back to Redis revives nothing. See `run`."""

import re
import subprocess
import time
import unittest
from types import SimpleNamespace

import redis
from lab import Huddle
from support import HERE, PROGRAM
from test_doubtful_copies import WithWays, set_all
from test_following import await_agreement, cluster_command
from test_import_sources import ITEMS, READER, SERVERS


class FalseSuccesses(WithWays):
    password = None

    def command(self, *words, **options):
        return [it for it in super().command(*words, **options) if "password" not in it]

    def start_huddle(self):
        port = int(self.enterContext(Huddle(PROGRAM, 3)).gateways[0]["address"].split(":")[1])
        other = self.enterContext(redis.Redis("127.0.0.1", port))
        other.port = port
        return other

    def go_back(self, target):
        """Runs the manual's own lines."""
        section = (HERE / "../../docs/coming-from-redis.md").read_text().partition("## Going back to Redis")[2]
        script = "\n".join(re.findall(r"^ {4}huddle .*", section, re.MULTILINE)).replace("huddle ", f"{PROGRAM} ")
        script = re.sub(r"redis\d:6379", f"127.0.0.1:{target.port}", script.replace(":6400", f":{self.port}"))
        return subprocess.run(["sh", "-ec", script], capture_output=True, text=True, check=False)

    def test_going_back_by_the_manual_revives_no_deleted_key(self):
        old, new, huddle = self.start(), self.start(), self.connect()
        old.mset(ITEMS), self.tool("import", old)
        huddle.delete("key:1"), huddle.set("key:2", "changed")
        done = self.go_back(new)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual((new.dbsize(), new.get("key:2")), (len(ITEMS) - 1, b"changed"))

        refusal = '1 keys ("key:1" in database 0) are only in Redis'
        self.assertIn(refusal, self.go_back(old).stderr)
        self.tool("export", old, "--replace", failure=refusal)
        self.assertEqual(old.mget(ITEMS), list(ITEMS.values()))
        for options in ["--only-missing"], ["--replace", "--allow-extra"]:
            self.assertEqual(self.tool("export", old, *options)["extra"], 1)

    def test_the_cluster_itself_is_no_redis(self):
        self.connect().mset(ITEMS)
        for name in "export", "import", "verify":
            self.tool(name, SimpleNamespace(port=self.port), failure="a gateway of the same cluster")

    def test_databases_that_a_url_leaves_out_are_counted_and_fail_an_export(self):
        other = self.start()
        first = SimpleNamespace(port=f"{other.port}/0")
        self.connect().set("tea", 3), self.connect(db=1).mset(ITEMS)
        self.tool("export", first, failure="1000 keys of other databases were left out")
        self.assertEqual(self.tool("export", first, "--allow-skipped")["in_other_databases"], 1000)
        self.assertEqual(self.tool("verify", first)["in_other_databases"], 1000)
        self.tool("export", other), self.connect().flushall()
        self.assertEqual(self.tool("import", first)["in_other_databases"], 1000)
        self.assertEqual(self.switch(self.follow(first))["in_other_databases"], 1000)

    def test_keys_that_are_deleted_one_by_one_fail_an_export(self):
        target = self.start()
        self.connect().mset(ITEMS)
        way = self.before(target, b"EXISTS", lambda: target.delete("key:7"))
        self.tool("export", way, failure='1 keys ("key:7" in database 0) have gone')

    def test_a_flush_of_keys_with_short_lives_fails_an_export_to_another_huddle(self):
        other = self.start_huddle()
        self.assertEqual(self.tool("import", other)["written"], 0)
        set_all(self.connect(), ITEMS, ex=60)
        began = time.monotonic()
        done = subprocess.run(
            self.command("export", self.before(other, b"EXISTS", other.flushall)), capture_output=True, check=False
        )
        self.assertTrue(b"have gone" in done.stderr or time.monotonic() - began > 45, done)

    def test_a_slot_that_moves_between_two_imports_of_one_node_fails_the_later(self):
        def import_one(node, login):
            words = self.command("import", node, "--one-node", login=login)
            return subprocess.run(words, capture_output=True, text=True, check=False)

        *nodes, replica, _, _ = self.start_cluster(replicas=1)
        self.tool("import", replica, "--one-node", failure="name its primary")
        first, second, third = nodes
        huddle, key, slot = self.connect(), "{b}1", 3300
        first.set(key, 1)
        # The second user may not list the slots.
        for giver, taker, login in (first, second, ""), (second, first, "reader:word@"):
            huddle.flushall()
            ids = [cluster_command(it, "MYID")[-1] for it in (giver, taker)]
            for node in nodes:
                node.execute_command(*READER)
            self.assertIn('"nodes_left":2', import_one(taker, login).stdout)
            taker.execute_command("CLUSTER", "SETSLOT", slot, "IMPORTING", ids[0])
            giver.execute_command("CLUSTER", "SETSLOT", slot, "MIGRATING", ids[1])
            giver.migrate("127.0.0.1", taker.port, [key], 0, 60_000)
            self.assertIn("half moved", import_one(giver, login).stderr)
            for node in taker, giver, third:
                node.execute_command("CLUSTER", "SETSLOT", slot, "NODE", ids[1])
            await_agreement(*nodes)
            for node in giver, third:
                self.assertIn("slots have changed nodes", import_one(node, login).stderr)
            self.assertIn('"nodes_left":0', import_one(taker, login).stdout)
            self.assertEqual(huddle.keys(), [key.encode()])

    def test_a_flush_fails_an_import(self):
        source = self.start()
        source.mset(ITEMS)
        self.tool("import", self.before(source, b"TYPE", source.flushall), failure="was flushed")


@unittest.skipUnless(SERVERS.exists(), "it needs micromamba, to install Valkey")
class EmptiedValkey(WithWays):
    program = SERVERS / "valkey/bin/valkey-server"

    def flush_slots(self, node):
        with node.pipeline(transaction=False) as pipeline:
            for slot in range(5000):
                pipeline.execute_command("CLUSTER", "FLUSHSLOT", slot)
            pipeline.execute()

    def test_a_flush_of_slots_is_a_flush(self):
        (first, *_), huddle = self.start_cluster(replicas=0), self.connect()
        huddle.mset(ITEMS)
        self.tool("export", self.before(first, b"MULTI", lambda: self.flush_slots(first)), failure="was flushed")
        self.tool("export", first), huddle.flushall()
        follower = self.follow(first)
        self.flush_slots(first)
        follower.terminate()
        self.assert_fails(follower, "has lost data")
        self.assertEqual(huddle.dbsize(), len(ITEMS))

    def test_an_import_of_one_node_fails_if_a_slot_leaves_and_returns(self):
        def there_and_back():
            for node in taker, giver:
                cluster_command(giver, "SETSLOT", 0, "NODE", cluster_command(node, "MYID")[-1])

        giver, taker, _ = self.start_cluster(replicas=0)
        giver.set("{b}1", 1)
        self.tool("import", self.before(giver, b"TYPE", there_and_back), "--one-node", failure="being resharded")
