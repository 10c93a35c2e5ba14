"""What a shop needs beside strings: users, publishing, events, large collections, and new certificates."""

import os
import shutil
import signal
import urllib.request

import redis
from differential import REDIS, redis_server
from lab import wait_until
from support import PROGRAM, ClusterTest, TlsClusterTest, run


def succeeds(call):
    try:
        return call()
    except redis.RedisError:
        return False


class TwoGateways(ClusterTest):
    servers = 3

    @classmethod
    def options(cls):
        return ["--gateways", 2, "--gateway-arg=--deadline-ms=60000"]

    def other(self, **options):
        port = int(self.cluster.gateways[1]["address"].split(":")[1])
        options = {"password": self.password, "retry": None, "socket_timeout": 120, **options}
        return self.enterContext(redis.Redis("127.0.0.1", port, **options))

    def setUp(self):
        self.client = self.connect(retry=None, socket_timeout=120)


class Users(TwoGateways):
    def test_every_gateway_keeps_a_user_and_its_scripts_to_its_keys(self):
        self.client.execute_command("ACL SETUSER app on >word ~cart:* &news +@all -@dangerous -incr")
        app = self.other(username="app", password="word")
        wait_until(lambda: succeeds(lambda: app.set("cart:1", 1)), "the other gateway to know the user")
        self.assertRaises(redis.exceptions.NoPermissionError, app.flushall)
        self.assertRaises(redis.exceptions.NoPermissionError, app.restore, "cart:2", 0, app.dump("cart:1"))
        for call in "'GET', 'order:1'", "'INCR', 'cart:1'", "'SUNION', 'cart:2', 'order:1'":
            self.assertRaisesRegex(redis.ResponseError, "no permissions", app.eval, f"return redis.call({call})", 0)
            self.assertIsNone(app.eval(f"return redis.acl_check_cmd({call})", 0))
        subscriber = self.enterContext(app.pubsub())
        subscriber.subscribe("news")
        subscriber.get_message(timeout=120)
        self.assertEqual(self.client.acl_deluser("app"), 1)
        self.assertRaises(redis.RedisError, subscriber.get_message, timeout=120)
        self.assertRaises(redis.RedisError, app.get, "cart:1")

    def test_a_deleted_user_stops_seeing_commands(self):
        self.client.execute_command("ACL SETUSER watcher on >word ~* +@all")
        watcher = self.other(username="watcher", password="word")
        wait_until(lambda: succeeds(watcher.ping), "the other gateway to know the user")
        monitor = self.enterContext(watcher.monitor())
        self.assertEqual(self.client.acl_deluser("watcher"), 1)
        with self.assertRaises(redis.ConnectionError):
            while monitor.connection.can_read(timeout=120):
                monitor.next_command()

    def test_a_user_can_be_deleted_through_a_gateway_that_has_not_heard_of_it(self):
        other = self.other()
        for _ in range(10):
            self.client.execute_command("ACL SETUSER brief on >word")
            self.assertEqual(other.acl_deluser("brief", "nobody"), 1)

    def test_prometheus_needs_no_password_that_can_write(self):
        self.client.execute_command("ACL SETUSER prometheus on >watch +info")
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for token in "prometheus:watch", "prometheus:other", "default:":
            request = urllib.request.Request(
                f"http://{self.http}/metrics", headers={"Authorization": f"Bearer {token}"}
            )
            if token.endswith("watch"):
                self.assertIn(b"huddle_", self.enterContext(direct.open(request)).read())
            else:
                self.assertRaisesRegex(OSError, "401", direct.open, request)


class Channels(TwoGateways):
    def listen(self, pattern, **options):
        subscriber = self.enterContext(self.other(**options).pubsub())
        subscriber.psubscribe(pattern)
        self.assertEqual(subscriber.get_message(timeout=120)["type"], "psubscribe")
        return lambda: subscriber.get_message(timeout=120)["data"]

    def test_messages_cross_gateways_in_order(self):
        listeners = [self.listen("news.*", protocol=protocol) for protocol in (2, 3)]
        self.assertEqual({self.client.publish(f"news.{number % 3}", number) for number in range(50)}, {2})
        for hear in listeners:
            self.assertEqual([int(hear()) for _ in range(50)], list(range(50)))

    def test_an_expiry_is_announced(self):
        self.client.config_set("notify-keyspace-events", "Ex")
        hear = self.listen("__keyevent@0__:expired")
        self.client.set("{cart}:2", "tea", px=1)
        self.assertEqual(hear(), b"{cart}:2")


class LostHub(TwoGateways):
    def test_a_subscriber_that_may_miss_messages_is_closed(self):
        hear = Channels.listen(self, "*")
        for server in self.cluster.servers.values():
            os.kill(server["pid"], signal.SIGKILL)
        self.assertRaises(redis.ConnectionError, hear)


class Collections(TwoGateways):
    servers = 6

    def test_a_large_set_moves_and_is_changed_in_its_new_cell(self):
        members = [b"product-sku-%012d" % number for number in range(60_000)]
        for start in range(0, len(members), 5000):
            self.client.sadd("stock", *members[start : start + 5000])
        target = 1 - self.client.execute_command("HUDDLE.LOCATE", "stock")[0]

        def has_moved():
            self.client.execute_command("HUDDLE.MOVE", target, "stock")
            return self.client.execute_command("HUDDLE.LOCATE", "stock") == [target]

        wait_until(lambda: succeeds(has_moved), "the set to move")
        self.assertEqual(self.client.srem("stock", members.pop()), 1)
        self.assertEqual(sorted(self.client.sscan_iter("stock", count=5000)), members)

    def test_dumps_go_both_ways(self):
        theirs = self.enterContext(redis.Redis(unix_socket_path=self.enterContext(redis_server(REDIS))))
        for count in 3, 700:
            numbers = [-(7 ** (number % 22)) + number for number in range(count)]
            words = [*numbers, "tea" * 20, "jam" * count * 9]
            theirs.flushall()
            theirs.pipeline().rpush("list", *words).sadd("set", *words).sadd("numbers", *numbers).execute()
            theirs.zadd("sorted", {word: place / 4 for place, word in enumerate(words)})
            theirs.pipeline().hset("hash", mapping=dict.fromkeys(words, 5)).pfadd("sketch", *words).execute()
            reads = (
                "LRANGE list 0 -1",
                "SMEMBERS set",
                "SMEMBERS numbers",
                "ZRANGE sorted 0 -1 WITHSCORES",
                "HGETALL hash",
                "PFCOUNT sketch",
            )
            for read in map(str.split, reads):
                expected = theirs.execute_command(*read)
                for source, target in (theirs, self.client), (self.client, theirs):
                    target.restore(read[1], 0, source.dump(read[1]), replace=True)
                    self.assertEqual(target.execute_command(*read), expected, read)


class NewCertificates(TlsClusterTest):
    servers = 3

    def test_a_hangup_reloads_them(self):
        new = self.scratch / "new"
        run(PROGRAM, "certs", "--dir", new)
        client = self.connect(ssl=True, ssl_ca_certs=new / "ca.pem", retry=None)
        self.assertRaises(redis.ConnectionError, client.ping)
        for name in "gateway.pem", "gateway.key":
            shutil.copyfile(new / name, self.certs / name)
        os.kill(self.cluster.gateways[0]["pid"], signal.SIGHUP)
        wait_until(lambda: succeeds(client.ping), "the new certificate")
