"""A Redis client that writes down everything it sends and gets back.

A record is a folder of `*.jsonl` files, one line a command:

    {"start": s, "end": s, "gateway": "HOST:PORT", "command": [...], "reply": ...}

with "error" (the gateway's text) or "broken" (no reply came) in place of "reply". Times are the
monotonic clock's, so all the clients of one record must run on one machine. A value is written
down as its name, after each of its bytes has been compared with what that name stands for.
"""

import hashlib
import json
import os
import ssl
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))  # for the harness, so import this module before that
from harness.client import GatewayError, TextClient, encode, masked

REPLY_TIMEOUT = 15
ORDER_TIMEOUT = 30  # an operator's order may itself take 15 s to fail
SECRETS = "AUDIT_SECRETS"  # this variable names a folder with `ca.pem` and `password`, if the cluster wants them


def value_of(key, name):
    """The bytes that `name`, which is `writer.serial.size`, stands for under `key`."""
    size = int(name.rsplit(".", 1)[1])
    filler = hashlib.md5(f"{key} {name}".encode()).hexdigest() * (size // 32 + 1)
    return f"{name}|{filler}"[:size]


def name_of(key, value):
    """The inverse of `value_of`. Damaged bytes get a name that nobody has written."""
    if value is None:
        return None
    name = str(value).partition("|")[0]
    try:
        if value == value_of(key, name):
            return name
    except (ValueError, IndexError):
        pass
    return f"DAMAGED {value!r}"


def credentials():
    """The TLS context and the password; both None for an open cluster."""
    if SECRETS not in os.environ:
        return None, None
    folder = Path(os.environ[SECRETS])
    return ssl.create_default_context(cafile=folder / "ca.pem"), (folder / "password").read_text()


class Connection(TextClient):
    def __init__(self, address, log_in=True):
        tls, password = credentials()
        super().__init__(address, REPLY_TIMEOUT, tls=tls)
        if password and log_in:
            self.call(["AUTH", password])

    def call(self, words):
        self.socket.settimeout(ORDER_TIMEOUT if words[0] in ("HUDDLE.MOVE", "HUDDLE.ADMIN") else REPLY_TIMEOUT)
        self.socket.sendall(encode([words], self.encoding))
        return self.read()

    def read_keeping_errors(self):
        """An error, also one inside an array, is returned as {"error": text}."""
        return self.read(lambda text: {"error": text})


def expand(command):
    """The command as it is sent: with values in place of their names."""
    words = list(command)
    if words[0] == "SET":
        for at in range(2, len(words), 2):
            words[at] = value_of(words[1], words[at])
    elif words[0] == "MSET":
        for at in range(2, len(words), 2):
            words[at] = value_of(words[at - 1], words[at])
    return words


def shorten(command, reply):
    """The reply as it is written down: with names in place of values."""

    def names(values):
        keys = command[1:] + [""] * len(values)
        return [name_of(key, value) for key, value in zip(keys, values)]

    if command[0] == "GET":
        return name_of(command[1], reply)
    if command[0] == "MGET":
        return names(reply)
    if command[0] == "HUDDLE.FETCH":
        return [reply[0], names(reply[1])]
    if command[0] == "HUDDLE.STATUS":
        return json.loads(reply)
    return reply


class Client:
    """One sequential client. It reconnects, but never sends a command twice."""

    def __init__(self, folder, name):
        self.name = name
        self.serial = 0
        self.connections = {}
        self.log = open(Path(folder) / f"{name}.jsonl", "a", buffering=1)

    def fresh(self, size):
        """The name of a value that nobody else will ever write."""
        self.serial += 1
        return f"{self.name}.{self.serial}.{size}"

    def connect(self, gateway):
        if gateway not in self.connections:
            try:
                self.connections[gateway] = Connection(gateway)
            except OSError:
                time.sleep(0.02)
        return self.connections.get(gateway)

    def call(self, gateway, *command, **notes):
        """Sends one command, and returns its line of the record; {} if it couldn't connect.

        With the note `script`, that script is sent in its place, with the same key and arguments.
        """
        command = [str(word) for word in command]
        if not self.connect(gateway):
            return {}
        words = expand(command)
        if "script" in notes:
            words = ["EVAL", notes["script"], "1", *words[1:]]
        line = {"start": time.monotonic(), "gateway": gateway, "command": command, **notes}
        try:
            reply = self.connections[gateway].call(words)
            line["end"] = time.monotonic()
            line["reply"] = shorten(command, reply)
        except GatewayError as error:
            line.update(end=time.monotonic(), error=str(error))
        except OSError as error:
            line.update(end=time.monotonic(), broken=repr(error))
            del self.connections[gateway]
        self.log.write(json.dumps(line, separators=(",", ":")) + "\n")
        return line

    def pipeline(self, gateway, commands):
        """Sends all the commands before reading any reply, and returns their lines of the record."""
        if not (connection := self.connect(gateway)):
            return []
        start = time.monotonic()
        lines = [{"start": start, "gateway": gateway, "command": command} for command in commands]
        try:
            connection.send_all(map(expand, commands))
            for line in lines:
                try:
                    line["reply"] = shorten(line["command"], connection.read())
                except GatewayError as error:
                    line["error"] = str(error)
                line["end"] = time.monotonic()
        except OSError as error:
            del self.connections[gateway]
            for line in lines:
                if "end" not in line:
                    line.update(end=time.monotonic(), broken=repr(error))
        for line in lines:
            self.log.write(json.dumps(line | {"piped": True}, separators=(",", ":")) + "\n")
        return lines


def lines_of(folder):
    """Every line of a record, in no particular order."""
    for path in sorted(Path(folder).glob("*.jsonl")):
        with open(path) as file:
            yield from map(json.loads, file)


def keys_of(command):
    return command[1:2] if command[0] == "SET" else command[1::2] if command[0] == "MSET" else command[1:]


def keys_by_word(error, command_keys=()):
    """Splits 'UNAVAILABLE a b MISSING c (why)' into {word: keys}; None if it has another form.

    A long error gives the rest of its keys by their positions among `command_keys`."""
    groups, keys = {}, None
    for word in error.split(" (")[0].split():
        if word in ("UNKNOWN", "UNAVAILABLE", "FULL", "MISSING"):
            keys = groups.setdefault(word, [])
        elif keys is None:
            return None
        elif word.startswith("+"):
            assert command_keys, f"the keys of the command are needed to read {word}"
            keys[:] = dict.fromkeys(keys + masked(word, command_keys))
        else:
            keys.append(word)
    return groups
