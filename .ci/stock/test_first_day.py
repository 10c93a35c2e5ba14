"""What an operator sets up first: metrics, alert rules, and a look at the hottest keys. See `run`."""

import json
import os
import re
import signal
import subprocess

from lab import wait_until
from support import HERE, PROGRAM, ClusterTest, run

ROOT = HERE.resolve().parents[1]


class FirstDay(ClusterTest):
    servers = 6

    def metrics(self, process):
        lines = self.get(f"http://{process['http']}/metrics").splitlines()
        return {line.rpartition(" ")[0]: float(line.split()[-1]) for line in lines if line[0] != "#"}

    def test_the_alert_rules_pass_their_tests_and_use_only_metrics_that_exist(self):
        run("promtool", "check", "rules", ROOT / "deploy/alerts.yml")
        run("promtool", "test", "rules", ROOT / "deploy/alerts.test.yml")
        used = set(re.findall(r"huddle_\w+", (ROOT / "deploy/alerts.yml").read_text()))
        processes = self.cluster.gateways[0], self.cluster.servers[0]
        wait_until(lambda: used <= {name.split("{")[0] for it in processes for name in self.metrics(it)}, str(used))

    def test_the_hottest_keys_are_named(self):
        words = [PROGRAM, "hot-keys", "--gateway", f"127.0.0.1:{self.port}", "--password-file", self.password_file]
        client = self.connect(db=2)

        def names_them():
            with subprocess.Popen([*words, "--seconds=1", "--count=1", "--json"], stdout=subprocess.PIPE) as process:
                while process.poll() is None:
                    client.mget("tea", os.urandom(8)), client.mset({os.urandom(8): 1, "stock": 1})
                report = json.load(process.stdout)
            return [(it["key"], it["database"]) for it in report["read"] + report["written"]] == [
                ("tea", 2),
                ("stock", 2),
            ]

        wait_until(names_them, "the hottest keys")

    def test_the_metrics_show_syncs_disks_and_failing_cells(self):
        self.connect().mset({f"key:{number}": 1 for number in range(100)})
        own = self.metrics(self.cluster.servers[0])
        self.assertGreater(own["huddle_server_sync_duration_seconds_count"], 0)
        self.assertTrue(0 < own["huddle_server_disk_free_bytes"] < own["huddle_server_disk_bytes"])

        def shows(*levels):
            metrics = self.metrics(self.cluster.gateways[0])
            return tuple(metrics.get(f"huddle_cluster_{it}") for it in ("cells_at_risk", "cells_down")) == levels

        wait_until(lambda: shows(0, 0), "a sound cluster")
        for server, levels in (5, (1, 0)), (4, (0, 1)):
            os.kill(self.cluster.servers[server]["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, self.cluster.servers[server]["pid"], signal.SIGCONT)
            wait_until(lambda levels=levels: shows(*levels), f"cells at risk and down to be {levels}")
