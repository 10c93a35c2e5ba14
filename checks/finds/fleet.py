"""A cluster in which each process has an HTTP port, and a Unix group by which the firewall knows its packets."""

import signal

from case_rig import AT_END, FOLDER
from harness.launcher import Launcher, page
from rig import HUDDLE

LAUNCHER = Launcher(HUDDLE, FOLDER)


class Fleet:
    """Server n has the ports base + 2n and base + 2n + 1, and the group base + n. A gateway's group is its port."""

    coordinators = 0, 1, 2
    id = "any"

    def __init__(self, base=7000):
        self.base, self.servers, self.gateways = base, [], []
        AT_END.callback(lambda: self.kill(*self.servers, *self.gateways))

    def start_founders(self, founders, *options, init_options=()):
        """Later servers get the same options."""
        self.founders, self.options = founders, options
        for n in range(founders):
            self.start(n)
        done = LAUNCHER.tool("init", "--listen-for=0", *init_options)
        assert done.returncode == 0, done.stderr

    def folder(self, n):
        return f"{FOLDER}/server-{self.base + n}"

    def data_port(self, n):
        return self.base + 2 * n

    def peer(self, n):
        return f"127.0.0.1:{self.data_port(n) + 1}"

    def seeds(self, count):
        return ",".join(map(self.peer, range(count)))

    def port(self, gateway=0):
        return self.base + 200 + gateway

    def start(self, n, *more, environment=None):
        hosts = ",".join(f"{it}={self.peer(it)}" for it in self.coordinators)
        options = "--coordinators", hosts, "--founders", self.founders, *self.options, *more
        address = f"127.0.0.1:{self.data_port(n)}"
        server = LAUNCHER.new_server(f"server-{self.base + n}", n, self.folder(n), address, self.peer(n), *options)
        server.id, server.environment = n, environment or {}
        return self.launch(self.servers, n, server, self.base + n)

    def start_gateway(self, n=0, *options, seeds=None):
        port, seeds = self.port(n), self.seeds(seeds or self.founders)
        gateway = LAUNCHER.new_gateway(f"gateway-{port}", f"127.0.0.1:{port}", seeds, *options, cluster_id=self.id)
        return self.launch(self.gateways, n, gateway, port)

    def launch(self, processes, n, process, group):
        assert n <= len(processes), "processes are numbered without gaps"
        process.group, process.http = group, f"127.0.0.1:{group + 300}"
        process.command += "--http", process.http
        process.start()
        processes[n : n + 1] = [process]
        return process

    def ready(self, process):
        return page(f"http://{process.http}/ready", 1) is not None

    def kill(self, *processes, how=signal.SIGKILL):
        for process in processes:
            process.send(how)
        for process in processes:
            process.child.wait(60)
