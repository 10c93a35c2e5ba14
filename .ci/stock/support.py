"""What the checks of stock software share: a cluster for each class of tests, and a way to run programs."""

import os
import subprocess
import tempfile
import unittest
import urllib.request
from pathlib import Path

import redis
from lab import Huddle

HERE = Path(__file__).parent
PROGRAM = os.path.abspath(os.environ["HUDDLE"])
PASSWORD = "open-sesame"


def run(*command, text=None, **variables):
    environment = {**os.environ, "REDISCLI_AUTH": PASSWORD, **variables}
    done = subprocess.run(list(map(str, command)), input=text, env=environment, text=True, timeout=1500,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    assert done.returncode == 0, done.stdout
    return done.stdout


class ClusterTest(unittest.TestCase):
    """Each subclass gets a cluster of its own."""

    servers = 9
    password = PASSWORD

    @classmethod
    def options(cls):
        return []

    @classmethod
    def setUpClass(cls):
        cls.scratch = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.password_file = cls.scratch / "password"
        cls.password_file.write_text(PASSWORD + "\n")
        options = [*(["--password-file", cls.password_file] if cls.password else []), *cls.options()]
        cls.cluster = cls.enterClassContext(Huddle(PROGRAM, cls.servers, *options))
        cls.port = int(cls.cluster.gateways[0]["address"].split(":")[1])
        cls.http = cls.cluster.gateways[0]["http"]

    def connect(self, **options):
        return self.enterContext(redis.Redis("127.0.0.1", self.port, password=self.password, **options))

    def get(self, url, context=None):
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {PASSWORD}"})
        direct = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        with urllib.request.build_opener(*direct).open(request) as response:
            return response.read().decode()


class TlsClusterTest(ClusterTest):
    """Its cluster uses TLS, to clients too. The certificates are in `certs`."""

    @classmethod
    def options(cls):
        cls.certs = cls.scratch / "certs"
        run(PROGRAM, "certs", "--dir", cls.certs)
        return ["--certs", cls.certs, "--client-tls"]
