"""A tool that can't be sure of its copy destroys nothing, and doesn't exit with 0. See `run`."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
from types import SimpleNamespace
from unittest import mock

from lab import free_ports, wait_until
from support import PASSWORD, run
from test_following import WithTools, cluster_command
from test_import_sources import BARE_READER, ITEMS, READER

SHIFT = """
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>
int gettimeofday(struct timeval *time, void *zone) {
    int result = syscall(SYS_gettimeofday, time, zone);
    time->tv_sec += SECONDS;
    return result;
}
"""


def set_all(client, items, **options):
    with client.pipeline(transaction=False) as pipeline:
        for key, value in items.items():
            pipeline.set(key, value, **options)
        pipeline.execute()


class WithWays(WithTools):
    def before(self, source, word, act):
        """A way to `source` that calls `act` before the first request with `word`, while it `is_armed`."""
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        way = SimpleNamespace(port=listener.getsockname()[1], is_armed=True, lock=threading.Lock())

        def carry(near, far, is_request):
            with contextlib.suppress(OSError):
                while data := near.recv(1 << 20):
                    if is_request and word in data:
                        with way.lock:
                            if way.is_armed:
                                way.is_armed, way.request, way.sender = False, data, near
                                act()
                    far.sendall(data)
                far.shutdown(socket.SHUT_RDWR)

        def serve():
            with contextlib.suppress(OSError):
                while True:
                    near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", source.port))
                    for ends in (near, far, True), (far, near, False):
                        threading.Thread(target=carry, args=ends, daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()
        return way


class DoubtfulCopies(WithWays):
    def begin(self, way, words, **options):
        """Starts a tool. The act of `way` waits until `way.tool` is that process."""
        with way.lock:
            way.tool = self.enterContext(subprocess.Popen(words, text=True, **options))
        return way.tool

    @contextlib.contextmanager
    def paused(self, process):
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        yield
        process.send_signal(signal.SIGCONT)

    def restart(self, source):
        source.process.kill(), source.process.wait()
        source.process = self.enterContext(subprocess.Popen(source.process.args, stdout=subprocess.PIPE, text=True))
        self.addCleanup(source.process.kill)
        self.assertTrue(any("Ready to accept" in line for line in source.process.stdout))
        source.connection_pool.disconnect()

    def start_pair(self):
        primary = self.start("--repl-diskless-sync-delay", 0)
        replica = self.start("--replicaof", "127.0.0.1", primary.port)
        wait_until(lambda: replica.info().get("master_link_status") == "up", "the replica")
        return primary, replica

    def assert_has_items(self):
        self.assertEqual(self.connect().mget(ITEMS), list(ITEMS.values()))

    def test_a_redis_that_restarts_from_an_old_file_takes_no_key_along(self):
        source = self.start()
        source.mset(ITEMS), source.save(), source.set("order", "paid")
        follower = self.follow(source)
        self.restart(source)
        follower.terminate()
        self.assert_fails(follower, "has lost data")
        self.assertEqual(self.connect().get("order"), b"paid")

    def test_new_keys_hide_no_flush(self):
        source = self.start()
        for refill in {f"page:{key}": 1 for key in ITEMS}, dict.fromkeys(ITEMS, "empty"):
            source.flushall(), source.mset(ITEMS)
            follower = self.follow(source, "--replace", "--prune")
            source.pipeline().flushall().mset(refill).execute()
            follower.terminate()
            self.assert_fails(follower, "has lost data")
            self.assert_has_items()

    def test_a_key_that_is_read_just_after_a_flush_is_not_deleted(self):
        source = self.start()
        source.mset(ITEMS)
        way = self.before(source, b"TYPE", source.flushall)
        way.is_armed = False
        follower = self.follow(way)
        way.is_armed = True
        source.set("key:1", 1)
        self.assert_fails(follower, "has lost data")
        self.assert_has_items()

    def test_a_delete_of_a_key_with_an_expiry_is_not_undone(self):
        source, huddle = self.start(), self.connect()
        source.set("session", "ann", ex=86_400)
        follower = self.follow(source)
        huddle.delete("session"), source.append("session", "!"), follower.terminate()
        self.assert_fails(follower, "were written in Huddle")
        self.assertFalse(huddle.exists("session"))

    def test_one_redis_does_not_prune_the_keys_of_another(self):
        source = self.start()
        source.mset({f"other:{key}": 1 for key in ITEMS}), self.connect().mset(ITEMS)
        self.tool("import", source)
        way = self.before(source, b"TYPE", lambda: way.tool.terminate())  # noqa: PLW0108 (it isn't started yet)
        words = self.command("import", way, "--follow", "--replace", "--prune")
        follower = self.begin(way, words, stderr=subprocess.PIPE)
        self.assertIn("--prune-up-to 1000", follower.communicate()[1])
        self.assert_has_items()

    def test_a_primary_that_a_sentinel_has_replaced_does_not_count(self):
        (old, new), (port,) = self.start_pair(), free_ports(1)
        follower = self.follow(old)
        new.replicaof("NO", "ONE"), follower.terminate()
        self.assert_fails(follower, "has failed over")

        # This Sentinel knows of the failover, and can't demote the old primary.
        settings = self.scratch / "sentinel.conf"
        lines = [f"monitor shop 127.0.0.1 {new.port} 1", f"known-replica shop 127.0.0.1 {old.port}"]
        settings.write_text(f"port {port}\nbind 127.0.0.1\n" + "".join(f"sentinel {it}\n" for it in lines))
        old.execute_command("ACL SETUSER default -slaveof -replicaof")
        sentinel = subprocess.Popen([self.program, settings, "--sentinel"], stdout=subprocess.DEVNULL)
        self.addCleanup(self.enterContext(sentinel).kill)
        wait_until(lambda: old.pubsub_numsub("__sentinel__:hello")[0][1], "the Sentinel")
        self.tool("verify", old, failure="has failed over")
        self.tool("verify", new)

        # A user who can't see the failover is told what it lacks. The new primary doesn't know it at all.
        new.set("later", 1), old.execute_command(*BARE_READER)
        for lack in "+info", "+pubsub|numsub", "+subscribe +ping &__sentinel__:hello", "":
            for name in "import", "verify":
                words = self.command(name, old, login="reader:word@")
                done = subprocess.run(words, capture_output=True, text=True, check=False)
                self.assertEqual(done.returncode, 1, done.stdout)
                self.assertIn(lack or "has taken over", done.stderr)
            old.execute_command("ACL", "SETUSER", "reader", *lack.split())

        # A Sentinel that says nothing may know of a failover all the same.
        with self.paused(sentinel):
            self.tool("import", old, failure="none has spoken")

    def test_the_keys_of_an_abandoned_slot_are_neither_deleted_nor_missed(self):
        nodes, (bus,) = self.start_cluster(replicas=0), free_ports(1)
        giver, taker = nodes[0], self.start("--cluster-enabled", "yes", "--cluster-port", bus)
        ids, slot = [cluster_command(it, "MYID")[-1] for it in (giver, taker)], 3300
        for node in nodes:
            cluster_command(node, "MEET", "127.0.0.1", taker.port, bus)
        wait_until(lambda: "cluster_state:ok" in cluster_command(taker, "INFO"), "the new node to join")
        wait_until(lambda: all(ids[1] in str(cluster_command(it, "NODES")) for it in nodes), "it to be known")
        giver.mset({f"{{b}}{number}": number for number in range(100)})
        follower = self.follow(giver, "--retry-for", 6)
        with self.paused(follower):
            taker.execute_command("CLUSTER", "SETSLOT", slot, "IMPORTING", ids[0])
            giver.execute_command("CLUSTER", "SETSLOT", slot, "MIGRATING", ids[1])
            giver.migrate("127.0.0.1", taker.port, giver.keys(), 0, 60_000)
            # A replica that takes over knows no more than this.
            giver.execute_command("CLUSTER", "SETSLOT", slot, "STABLE")
        follower.terminate()
        self.assert_fails(follower, "half moved")
        self.assertEqual(self.connect().dbsize(), 100)
        self.tool("import", giver, failure="half moved")

    def test_a_swap_fails_an_import_whatever_its_rights(self):
        source = self.start()
        source.mset(ITEMS), source.execute_command(*READER)
        for login in "", "reader:word@":
            way = self.before(source, b"TYPE", lambda: source.swapdb(0, 1))
            done = subprocess.run(self.command("import", way, login=login), capture_output=True, check=False)
            self.assertIn(b"were swapped", done.stderr)
            source.swapdb(0, 1)

    def test_a_flush_or_a_failover_fails_an_export(self):
        old, new = self.start_pair()
        self.connect().mset(ITEMS)
        self.tool("export", self.before(old, b"MULTI", old.flushall), failure="was flushed")
        way = self.before(old, b"MULTI", lambda: (new.replicaof("NO", "ONE"), old.client_kill_filter(_type="slave")))
        self.tool("export", way, "--replace", failure="has failed over")

    def test_a_reload_fails_an_export_or_an_import(self):
        target = self.start("--enable-debug-command", "yes")
        self.connect().mset(ITEMS), target.save()
        way = self.before(target, b"MULTI", lambda: target.execute_command("DEBUG", "RELOAD", "NOSAVE"))
        self.tool("export", way, failure="may have reloaded")
        self.tool("export", target)
        way = self.before(target, b"TYPE", lambda: target.execute_command("DEBUG", "RELOAD", "NOSAVE"))
        self.tool("import", way, failure="may have reloaded")

    def test_an_import_of_one_node_fails_if_that_gives_keys_or_slots_away(self):
        def migrate():
            taker.execute_command("CLUSTER", "SETSLOT", slot, "IMPORTING", ids[0])
            giver.execute_command("CLUSTER", "SETSLOT", slot, "MIGRATING", ids[1])
            giver.migrate("127.0.0.1", taker.port, giver.keys(), 0, 60_000)

        (giver, taker, _), slot = self.start_cluster(replicas=0), 3300
        ids = [cluster_command(it, "MYID")[-1] for it in (giver, taker)]
        giver.set("{b}1", 1), giver.execute_command(*READER)
        self.tool("import", giver, "--one-node")
        # Newer servers move whole slots without MIGRATE. And this user may not list the slots.
        for act, login in (lambda: cluster_command(giver, "SETSLOT", 0, "NODE", ids[1]), ""), (migrate, "reader:word@"):
            words = self.command("import", self.before(giver, b"TYPE", act), "--one-node", login=login)
            done = subprocess.run(words, capture_output=True, check=False)
            self.assertEqual(done.returncode, 1)
            self.assertIn(b"being resharded", done.stderr)

    def test_a_pause_fails_no_export(self):
        def pause():
            for _ in range(20):
                with self.paused(way.tool):
                    target.ping()
                target.ping()

        target = self.start()
        self.connect().mset(ITEMS)
        way = self.before(target, b"MULTI", pause)
        export = self.begin(way, self.command("export", way), stdout=subprocess.DEVNULL)
        self.assertEqual((export.wait(), target.dbsize()), (0, len(ITEMS)))

    def test_a_redis_with_a_wrong_clock_is_refused_once_a_key_has_an_expiry(self):
        for seconds, words in (-600, ["import"]), (-600, ["import", "--follow"]), (600, ["export"]):
            library = self.scratch / f"{len(words)}{seconds}.so"
            run("cc", "-shared", "-fPIC", f"-DSECONDS={seconds}", "-o", library, "-xc", "-", text=SHIFT)
            with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
                other = self.start()
            source = other if seconds < 0 else self.connect()
            source.set("lasting", 1)
            self.tool(words[0], other)
            source.set("session", "ann", ex=300)
            self.tool(words[0], other, *words[1:], failure="Redis's clock is")

    def test_a_target_that_evicts_is_filled_only_while_it_has_room(self):
        huddle, other = self.connect(), self.start()
        self.addCleanup(huddle.config_set, "maxmemory-policy", "noeviction", "maxmemory", 0)
        for name, source, target in ("export", huddle, other), ("import", other, huddle):
            source.flushall(), target.flushall(), source.config_set("maxmemory", 0)
            target.config_set("maxmemory-policy", "volatile-lru", "maxmemory", 12 << 20)
            set_all(target, ITEMS, ex=9000), source.set("small", 1, ex=9000)
            words = name, other, *["--allow-extra"] * (name == "export")
            self.tool(*words)
            set_all(source, {f"cart:{number}": "x" * 20_000 for number in range(1000)}, ex=9000)
            self.tool(*words, failure="would evict")
            self.assertEqual(target.exists(*ITEMS), len(ITEMS))

    def test_a_change_that_redis_does_not_announce_is_copied(self):
        source = self.start()
        follower = self.follow(source)
        source.execute_command("BITFIELD", "quota", "OVERFLOW", "FAIL", "INCRBY", "u8", 0, -1)
        self.switch(follower)
        self.assertEqual(self.connect().get("quota"), b"\0")

    def test_a_user_with_a_key_pattern_gets_exact_expiries(self):
        source = self.start()
        set_all(source, ITEMS, pxat=1 << 42)
        source.execute_command(*READER, "resetkeys", "~key:*")
        run(*self.command("import", source, login="reader:word@"))
        self.assertEqual(self.tool("verify", source)["equal"], len(ITEMS))
        self.assertGreater(source.info("commandstats")["cmdstat_pexpiretime"]["calls"], 2 * len(ITEMS))

    def test_a_skipped_key_that_goes_during_a_break_fails_nothing(self):
        source = self.start()
        source.xadd("events", {"a": 1})
        follower = self.follow(source)
        source.pipeline().client_kill_filter(_type="pubsub").delete("events").execute()
        self.assertEqual(self.switch(follower)["skipped"], 0)

    def test_a_restart_from_an_old_file_brings_no_key_back(self):
        source, huddle = self.start(), self.connect()
        source.mset(ITEMS), source.save()
        follower = self.follow(source)
        source.delete("key:1")
        wait_until(lambda: not huddle.exists("key:1"), "the delete")
        self.restart(source)
        follower.terminate()
        self.assert_fails(follower, "lost their deletes")
        self.assertFalse(huddle.exists("key:1"))

    def test_a_flush_before_the_first_comparison_replaces_nothing(self):
        source = self.start()
        source.mset(ITEMS), self.connect().mset(ITEMS)
        spoil = source.pipeline().flushall().mset(dict.fromkeys(ITEMS, "empty"))
        way = self.before(source, b"TYPE", lambda: (spoil.execute(), way.tool.terminate()))
        words = self.command("import", way, "--follow", "--replace")
        follower = self.begin(way, words, stderr=subprocess.PIPE)
        self.assertIn("before all keys were compared", follower.communicate()[1])
        self.assert_has_items()

    def test_a_flush_of_another_database_stops_nothing(self):
        source = self.start()
        source.mset(ITEMS)
        follower = self.follow(source)
        renew = "for _, key in ipairs(KEYS) do redis.call('EXPIRE', key, 9000) end"
        source.eval(renew + " redis.call('SELECT', 5) redis.call('FLUSHDB')", len(ITEMS), *ITEMS)
        self.switch(follower)
        self.assert_alike(source)

    def test_an_empty_cache_takes_all_that_fits_and_no_more(self):
        huddle, source = self.connect(), self.start()
        self.addCleanup(huddle.config_set, "maxmemory-policy", "noeviction", "maxmemory", 0)
        huddle.config_set("maxmemory-policy", "volatile-lru", "maxmemory", 12 << 20)
        for count, failure in (620, None), (700, "FULL"):
            huddle.flushall()
            set_all(source, {f"cart:{number}": "x" * 20_000 for number in range(count)}, ex=9000)
            self.tool("import", source, failure=failure)

    def follow_and_lose_a_reply(self, source, is_written, meanwhile):
        """A follower whose next write is applied. Its connection breaks before the reply, and after `meanwhile`."""

        def apply_and_break():
            with socket.create_connection(("127.0.0.1", gateway.port)) as direct:
                direct.sendall(f"AUTH {PASSWORD}\r\n".encode() + way.request)
                wait_until(is_written, "the write")
            meanwhile(), follower.terminate()
            way.sender.shutdown(socket.SHUT_RDWR)

        gateway = SimpleNamespace(port=self.port)
        way = self.before(gateway, b"\r\nreplace\r\n", apply_and_break)
        way.is_armed = False
        with mock.patch.object(self, "port", way.port):
            follower = self.follow(source)
        way.is_armed = True
        return follower

    def test_a_write_whose_reply_is_lost_undoes_no_delete(self):
        source, huddle = self.start(), self.connect()
        follower = self.follow_and_lose_a_reply(
            source, lambda: huddle.exists("session"), lambda: huddle.delete("session")
        )
        source.set("session", "ann")
        self.assert_fails(follower, "were written in Huddle")
        self.assertFalse(huddle.exists("session"))

    def test_a_write_that_expires_while_its_reply_is_lost_stops_nothing(self):
        def expire():
            wait_until(lambda: not huddle.exists("session"), "the expiry")

        source, huddle = self.start(), self.connect()
        source.set("session", "ann")
        follower = self.follow_and_lose_a_reply(source, lambda: huddle.get("session") != b"ann", expire)
        source.set("session", "bob", ex=5)
        self.assertEqual(follower.wait(), 0)
        self.assertFalse(huddle.exists("session"))
