#!/usr/bin/env python3
"""Runs the chart's pods as processes, and replaces every gateway under load, in the order that Kubernetes would.

It needs helm, and the Python packages redis and pyyaml. From the repository's root, as root:

    unshare --net --mount --pid --fork --kill-child journal/runs/chart-as-processes.py PROGRAM [STOP_DELAY_SECONDS]

A pod is an address of the loopback. The service is a list of addresses, from which a deleted pod goes a second late.
"""

import itertools
import os
import random
import re
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

import redis
import yaml

PROGRAM, CHART = os.path.abspath(sys.argv[1]), os.path.abspath("deploy/chart")
SERVICE = "shop.huddle.svc"
addresses = (f"127.0.1.{n}" for n in itertools.count(1))


def run(*words: str) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def render(kind: str, *options: str) -> list[Any]:
    values = "--set", "image=none,zones={a,b,c}", *options
    text = run("helm", "template", "shop", CHART, "--namespace", "huddle", "--kube-version", "1.31.0", *values)
    return [it for it in yaml.safe_load_all(text) if it and it["kind"] == kind]


class Pod:
    def __init__(self, owner: Any, address: str, name: str = "", ordinal: int = 0) -> None:
        self.address, self.spec = address, owner["spec"]["template"]["spec"]
        self.container = self.spec["containers"][0]
        line = " ".join(self.container["args"]).replace("$(POD)", name).replace("$(ORDINAL)", str(ordinal))
        line = line.replace("0.0.0.0", address).replace("/etc/huddle/", "").replace("/var/lib/huddle/", name)
        with open(f"{address}.log", "w") as log:
            self.process = subprocess.Popen([PROGRAM, *line.split()], stderr=log)

    def wait_until_ready(self) -> None:
        probe = self.container["readinessProbe"]["httpGet"]
        port = next(it["containerPort"] for it in self.container["ports"] if it["name"] == probe["port"])
        # The kubelet checks no certificate.
        handlers = (
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
        )
        for _ in range(600):
            try:
                urllib.request.build_opener(*handlers).open(f"{probe['scheme']}://{self.address}:{port}{probe['path']}")
                return
            except OSError:
                time.sleep(0.1)
        sys.exit(Path(f"{self.address}.log").read_text())

    def delete(self) -> None:
        threading.Timer(1, service.remove, [self.address]).start()
        began, delay = time.time(), self.container["lifecycle"]["preStop"]["sleep"]["seconds"]
        time.sleep(float(sys.argv[2]) if sys.argv[2:] else delay)
        self.process.terminate()
        self.process.wait(self.spec["terminationGracePeriodSeconds"] - delay)
        print(f"a gateway was gone {time.time() - began:.1f} s after its deletion")


def connect(**login: str) -> redis.Redis:
    tls = {"ssl": True, "ssl_ca_certs": "certs/ca.pem", "ssl_check_hostname": False}
    return redis.Redis(random.choice(service), retry=None, **tls, **login)


def shop() -> None:
    while is_loaded:
        try:
            with connect(username="shop", password="secret") as client:
                client.incr("cart:1")
            outcomes["confirmed"] += 1
        except redis.RedisError as error:
            outcomes[re.sub(r"127[\d.:]+", "", str(error))] += 1


os.chdir(tempfile.mkdtemp())
run("ip", "link", "set", "lo", "up")
run(PROGRAM, "certs", "--dir", "certs", "--host", SERVICE)
os.mkdir("passwords")
for name in "clients", "operator", "metrics":
    Path("passwords", name).write_text(name)

owners = [(it, next(addresses), it["spec"]["ordinals"]["start"]) for it in render("StatefulSet")]
sets = [(it, address, f"{it['metadata']['name']}-{ordinal}", ordinal) for it, address, ordinal in owners]
names = {f"{name}.shop-servers.huddle.svc": address for _, address, name, _ in sets}
Path("hosts").write_text("".join(f"{address} {name}\n" for name, address in names.items()))
run("mount", "--bind", "hosts", "/etc/hosts")
servers = [Pod(*it) for it in sets]
cluster_id = run(PROGRAM, "init", "--certs", "certs", "--seeds", ",".join(f"{it}:7401" for it in names)).split()[-1]
deployments = render("Deployment", "--set-string", f"clusterId={cluster_id}")
old = [Pod(it, next(addresses)) for it in deployments]
for pod in servers + old:
    pod.wait_until_ready()
service = [it.address for it in old]
with open("hosts", "a") as hosts:
    print(service[0], SERVICE, file=hosts)
print(
    run(
        PROGRAM,
        "status",
        "--gateway",
        f"{SERVICE}:6379",
        "--ca",
        "certs/ca.pem",
        "--password-file",
        "passwords/operator",
    )
)
connect(password="operator").execute_command("ACL SETUSER shop on >secret ~cart:* +@all -@dangerous")
time.sleep(2)

is_loaded, outcomes = True, Counter[str]()
clients = [threading.Thread(target=shop) for _ in range(4)]
for thread in clients:
    thread.start()
for deployment, pod in zip(deployments, old, strict=True):
    successor = Pod(deployment, next(addresses))
    successor.wait_until_ready()
    service.append(successor.address)
    pod.delete()
    time.sleep(2)
is_loaded = False
for thread in clients:
    thread.join()
print(dict(outcomes), "and the counter is", int(connect(password="operator").get("cart:1")))
