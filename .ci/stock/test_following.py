"""Moving in from a Redis that is in use, and back out: `import --follow`, `verify` and `export`. See `run`."""

import contextlib
import json
import random
import signal
import subprocess
import threading
import time
import unittest

import redis
from lab import free_ports, wait_until
from support import PROGRAM, run
from test_import_sources import ITEMS, READER, SERVERS, BesideRedis

LISTENER = ["+client|id", "+client|tracking", "+subscribe", "+ping", "+info", "&__redis__:invalidate"]
READS = {
    b"string": lambda client, key: client.get(key),
    b"hash": lambda client, key: client.hgetall(key),
    b"set": lambda client, key: client.smembers(key),
    b"list": lambda client, key: client.lrange(key, 0, -1),
    b"zset": lambda client, key: client.zrange(key, 0, -1, withscores=True),
}


def contents(*clients):
    """What ordinary commands find, so that the judge shares no code with `verify`."""
    found = {}
    for client in clients:
        keys, pipeline = list(client.scan_iter(count=1000)), client.pipeline(transaction=False)
        for key in keys:
            pipeline.type(key)
        for key, kind in zip(keys, pipeline.execute(), strict=True):
            READS[kind](pipeline, key).pexpiretime(key)
        replies = iter(pipeline.execute())
        found |= {key: (next(replies), next(replies)) for key in keys}
    return found


def a_write(rng):
    """A few keys are far busier than the rest. Commands on a key of another type just fail."""
    key, number = f"key:{int(3000 * rng.random() ** 3)}", rng.randrange(20)
    return rng.choice([
        ["SET", key, number], ["INCR", key], ["APPEND", key, 1], ["DEL", key], ["UNLINK", key],
        ["HINCRBY", key, number, 1], ["HDEL", key, number], ["SADD", key, number], ["SPOP", key],
        ["LPUSH", key, number], ["RPOP", key], ["ZINCRBY", key, 0.1, number], ["ZREM", key, number],
        ["EXPIRE", key, 9000 + number], ["PERSIST", key], ["PEXPIRE", key, 1 + number],
        ["RENAME", key, f"{{{key}}}"], ["EVAL", "redis.call('SET', KEYS[1], math.random(9))", 1, key],
    ])  # fmt: skip


def cluster_command(node, *words):
    return run("redis-cli", "-p", node.port, "CLUSTER", *words).splitlines()


def await_agreement(*primaries):
    def view(node):
        return str([it[:2] + it[2][:2] for it in node.execute_command("CLUSTER", "SLOTS")])

    wait_until(lambda: len(set(map(view, primaries))) == 1, "the nodes to agree")


class WithTools(BesideRedis):
    def command(self, name, source, *options, login=""):
        words = [PROGRAM, name, "--to" if name == "export" else "--from", f"redis://{login}127.0.0.1:{source.port}"]
        words += ["--gateway", f"127.0.0.1:{self.port}", "--password-file", self.password_file, "--json"]
        return list(map(str, [*words, *options]))

    def tool(self, *words, failure=None):
        done = subprocess.run(self.command(*words), capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 1 if failure else 0, done.stderr + done.stdout)
        self.assertIn(failure or "", done.stderr)
        return json.loads(done.stdout or "{}")

    def follow(self, source, *options, login=""):
        log = self.scratch / "follow.log"
        with log.open("w") as errors:
            words = self.command("import", source, "--follow", *options, login=login)
            process = self.enterContext(subprocess.Popen(words, stdout=subprocess.PIPE, stderr=errors))
        self.addCleanup(process.kill)
        process.said = log.read_text
        self.await_following(process)
        return process

    def await_following(self, process, passes=1):
        def follows():
            self.assertIsNone(process.poll(), process.said())
            lines = [json.loads(it) for it in process.said().split("\n")[-2:-1] if it.startswith("{")]
            return any(it.get("state") == "following" and it["passes"] >= passes for it in lines)

        wait_until(follows, "the import to follow")

    def switch(self, process):
        process.send_signal(signal.SIGINT)
        self.assertEqual(process.wait(120), 0, process.said())
        return json.load(process.stdout)

    def assert_fails(self, process, reason):
        self.assertEqual(process.wait(120), 1)
        self.assertIn(reason, process.said())

    @contextlib.contextmanager
    def writing(self, *nodes):
        """Each write goes to every node, and a node of a cluster takes those of its own slots."""
        done, rng = threading.Event(), random.Random(1)

        def write():
            while not done.wait(0.02):
                writes = [a_write(rng) for _ in range(50)]
                for node in (it for it in nodes if it.process.returncode is None):
                    with contextlib.suppress(redis.RedisError), node.pipeline(transaction=False) as pipeline:
                        for words in writes:
                            pipeline.execute_command(*words)
                        pipeline.execute(raise_on_error=False)

        thread = threading.Thread(target=write)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def start_cluster(self, replicas):
        options = ["--cluster-enabled", "yes", "--repl-diskless-sync-delay", 0, "--cluster-port"]
        nodes = [self.start(*options, bus) for bus in free_ports(3 + 3 * replicas)]
        addresses = [f"127.0.0.1:{node.port}" for node in nodes]
        words = ["redis-cli", "--cluster", "create", *addresses, "--cluster-yes", "--cluster-replicas", str(replicas)]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL, timeout=120)
        wait_until(lambda: all("cluster_state:ok" in cluster_command(it, "INFO") for it in nodes), "its slots")
        wait_until(lambda: all(it.info().get("master_link_status") == "up" for it in nodes[3:]), "its replicas")
        return nodes

    def reshard(self, giver, taker):
        ids = [cluster_command(node, "MYID")[-1] for node in (giver, taker)]
        for slot in range(300):
            taker.execute_command("CLUSTER", "SETSLOT", slot, "IMPORTING", ids[0])
            giver.execute_command("CLUSTER", "SETSLOT", slot, "MIGRATING", ids[1])
            while keys := giver.execute_command("CLUSTER", "GETKEYSINSLOT", slot, 1):
                giver.migrate("127.0.0.1", taker.port, keys, 0, 60_000)
            for node in taker, giver:
                node.execute_command("CLUSTER", "SETSLOT", slot, "NODE", ids[1])

    def assert_alike(self, *primaries):
        self.assertEqual(self.tool("verify", primaries[0])["different"], 0)
        expected = contents(*primaries)
        self.assertGreater(len(expected), 50)
        self.assertTrue(contents(self.connect()) == expected)


class FollowRedis7(WithTools):
    def test_a_cluster_under_writes_is_followed_through_a_resharding_and_a_failover(self):
        nodes = self.start_cluster(replicas=1)
        first, second, third = nodes[:3]
        for node in nodes[:3]:
            with node.pipeline(transaction=False) as pipeline:
                for number in range(10_000):
                    pipeline.set(f"key:{number}", number)
                pipeline.execute(raise_on_error=False)

        with self.writing(*nodes):
            follower = self.follow(second)
            self.reshard(first, second)
        self.assertEqual(self.switch(follower)["nodes"], 3)
        await_agreement(first, second, third)
        self.assert_alike(first, second, third)

        # The primary that the import was pointed at dies.
        (heir,) = (it for it in nodes[3:] if it.info()["master_port"] == third.port)
        with self.writing(*nodes):
            follower = self.follow(third, "--replace", "--prune")
            third.process.kill(), third.process.wait()
            heir.execute_command("CLUSTER", "FAILOVER", "TAKEOVER")
            self.await_following(follower, passes=2)
        self.switch(follower)
        await_agreement(first, second, heir)
        self.assert_alike(first, second, heir)

    def test_a_slot_that_is_half_moved_is_named_and_is_followed_to_a_new_primary(self):
        nodes, (bus,) = self.start_cluster(replicas=0), free_ports(1)
        giver, taker = nodes[0], self.start("--cluster-enabled", "yes", "--cluster-port", bus)
        for node in nodes:
            cluster_command(node, "MEET", "127.0.0.1", taker.port, bus)
        ids, slot = (
            [cluster_command(it, "MYID")[-1] for it in (giver, taker)],
            cluster_command(giver, "KEYSLOT", "b")[-1],
        )
        wait_until(lambda: "cluster_state:ok" in cluster_command(taker, "INFO"), "the new node to join")
        wait_until(lambda: ids[1] in str(cluster_command(giver, "NODES")), "the new node to be known")
        giver.mset({f"{{b}}{number}": number for number in range(100)})
        follower = self.follow(giver)
        taker.execute_command("CLUSTER", "SETSLOT", slot, "IMPORTING", ids[0])
        giver.execute_command("CLUSTER", "SETSLOT", slot, "MIGRATING", ids[1])
        giver.migrate("127.0.0.1", taker.port, giver.keys(), 0, 60_000)
        taker.pipeline(transaction=False).execute_command("ASKING").set("{b}1", "unheard").execute()
        wait_until(lambda: "half moved" in follower.said(), "the import to say what it waits for")
        for node in taker, giver:
            node.execute_command("CLUSTER", "SETSLOT", slot, "NODE", ids[1])
        self.assertEqual(self.switch(follower)["nodes"], 4)
        await_agreement(*nodes, taker)
        self.assert_alike(*nodes, taker)

    def test_every_database_is_followed_over_a_broken_connection_by_a_user_who_may_not_write(self):
        source = self.start()
        source.mset(ITEMS), source.execute_command(*READER, *LISTENER)
        self.connect(db=7).set("own", 1)
        follower = self.follow(source, login="reader:word@")
        source.move("key:1", 5), source.set("key:1", "another")
        with self.writing(source):
            source.pipeline().client_kill_filter(_type="pubsub").delete("key:998").set("key:999", "unheard").execute()
            self.await_following(follower, passes=2)
        self.assertEqual(self.switch(follower)["extra"], 1)
        self.assertEqual((self.connect(db=5).get("key:1"), self.connect(db=7).getdel("own")), (b"1", b"1"))
        self.assert_alike(source)

    def test_it_destroys_nothing_unasked(self):
        source, huddle = self.start(), self.connect()
        source.mset(ITEMS)
        for clash, left in (lambda: huddle.set("key:1", "newer"), b"newer"), (lambda: huddle.delete("key:1"), None):
            huddle.delete("key:1")
            follower = self.follow(source)
            clash(), source.incr("key:1")
            self.assert_fails(follower, '"key:1" in database 0) were written in Huddle')
            self.assertEqual(huddle.get("key:1"), left)
        for loss in lambda: source.swapdb(0, 1), source.flushall:
            source.flushall(), huddle.flushall(), source.mset(ITEMS)
            follower = self.follow(source)
            loss()
            self.assert_fails(follower, "has lost data")
            self.assertEqual(huddle.dbsize(), len(ITEMS))
        follower = self.follow(source, "--replace", "--prune", "--prune-up-to", len(ITEMS))
        self.assertEqual(self.switch(follower)["deleted"], len(ITEMS))
        follower = self.follow(source, "--retry-for", 2)
        source.process.kill()
        self.assert_fails(follower, "gave up")

    def test_keys_that_expire_while_they_are_compared_are_not_taken_for_another_writers(self):
        source = self.start()
        follower = self.follow(source)
        for _ in range(30):
            source.eval("for n = 1, 2000 do redis.call('SET', n, 1, 'PX', 1 + n % 500) end", 0)
            time.sleep(0.1)
        source.mset(dict.fromkeys(range(1, 2001), "lasting"))
        (
            source.zadd("scores", {"a": "-0", "b": 5e-324, **dict.fromkeys(range(200), 0.1)}),
            source.zadd("scores", {"c": "-0"}),
        )
        self.switch(follower)
        self.assert_alike(source)

    def test_a_key_that_huddle_can_no_longer_hold_keeps_no_old_value(self):
        source = self.start()
        source.set("events", 1)
        follower = self.follow(source)
        source.pipeline().delete("events").xadd("events", {"a": 1}).execute()
        follower.terminate()
        self.assert_fails(follower, "1 keys were skipped")
        self.assertEqual(self.connect().dbsize(), 0)

    def test_verify_names_each_kind_of_difference(self):
        source, huddle = self.start(), self.connect()
        source.mset(ITEMS), source.hset("cart", mapping={"tea": 1, "cups": 2})
        self.tool("import", source)
        self.assertEqual(self.tool("verify", source)["equal"], 1001)
        source.xadd("events", {"a": 1})
        self.tool("verify", source, failure="1 keys were skipped")
        huddle.delete("key:1"), huddle.set("key:2", "x"), huddle.expire("key:3", 9000), huddle.hdel("cart", "tea")
        self.connect(db=9).mset({"key:4": 4, "other": 1})
        report = self.tool("verify", source, "--allow-skipped", failure="6 keys differ")
        self.assertEqual([report[it] for it in ("equal", "missing", "extra", "unequal")], [997, 1, 2, 3])
        self.assertEqual(report["differences"]["missing"]["examples"], ['"key:1" in database 0'])

    def test_an_export_fills_a_redis_or_a_cluster_and_overwrites_only_if_asked(self):
        huddle, single, nodes = self.connect(), self.start(), self.start_cluster(replicas=0)
        huddle.mset(ITEMS | {b"\xff\0": b""}), huddle.expire("key:5", 9000)
        huddle.hset("cart", mapping=dict.fromkeys(range(25_000), "")), huddle.sadd("{cart}tags", *range(300))
        huddle.rpush("queue", *range(25_000)), huddle.zadd("prices", {"tea": 0.1 + 0.2, "air": "-inf", "ink": 1e300})
        for targets in [single], nodes:
            self.assertEqual(self.tool("export", targets[0])["written"], huddle.dbsize())
            self.assert_alike(*targets)
        single.hset("cart", "newer", 1), self.connect(db=3).set("key:1", "third")
        self.tool("export", single, failure='1 keys ("cart" in database 0) exist with other values')
        self.assertTrue(single.hexists("cart", "newer"))
        self.tool("export", single, "--replace")
        self.assert_alike(single)
        self.tool("export", nodes[0], failure="can't select database 3")


@unittest.skipUnless(SERVERS.exists(), "it needs micromamba, to install Redis 8")
class FollowRedis8(FollowRedis7):
    program = SERVERS / "redis/bin/redis-server"


@unittest.skipUnless(SERVERS.exists(), "it needs micromamba, to install Valkey")
class FollowValkey(FollowRedis7):
    program = SERVERS / "valkey/bin/valkey-server"

    def reshard(self, giver, taker):
        """Valkey 9 moves whole slots, and not key by key."""
        node = cluster_command(taker, "MYID")[-1]
        giver.execute_command("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, 2000, "NODE", node)
        wait_until(lambda: "success" in cluster_command(giver, "GETSLOTMIGRATIONS"), "the slots to move")
