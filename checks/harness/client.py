"""A Redis client that never resends or reconnects, so that a check knows exactly what was sent."""

import socket
import ssl
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NoReturn, Self, TypeVar

Command = Sequence[object]
Key = TypeVar("Key")


class Error(str):
    """An error reply."""


class GatewayError(Exception):
    """An error reply, as `TextClient` raises it."""


def encode(commands: Iterable[Command], encoding: str = "utf-8") -> bytes:
    parts: list[bytes] = []
    for command in commands:
        parts.append(b"*%d\r\n" % len(command))
        for word in command:
            data = word if type(word) is bytes else str(word).encode(encoding)
            parts += b"$%d\r\n" % len(data), data, b"\r\n"
    return b"".join(parts)


def masked(word: str, keys: Iterable[Key]) -> list[Key]:
    """The keys of a command that '+COUNT@MASK' or '+COUNT@MASK/RUN' stands for, in an error."""
    mask, _, run = word.partition("@")[2].partition("/")
    bits = "" if mask == "*" else "".join(f"{int(digit, 16):04b}" for digit in mask)
    return [key for place, key in enumerate(keys) if mask == "*" or bits[place // int(run or 1)] == "1"]


class Client:
    """Just enough of RESP2 and RESP3. A map is read as a flat list. A lost connection raises an `OSError`."""

    encoding = "utf-8"
    decodes_values = False

    def __init__(self, address: str, timeout: float, no_delay: bool = True, tls: ssl.SSLContext | None = None) -> None:
        host, port = address.rsplit(":", 1)
        self.address, self.port = address, int(port)
        self.socket = socket.create_connection((host, self.port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, no_delay)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=host)
        self.replies = self.socket.makefile("rb")

    def __call__(self, *words: object) -> Any:
        return self.pipeline([words])[0]

    def pipeline(self, commands: Sequence[Command]) -> list[Any]:
        self.send_all(commands)
        return [self.read() for _ in commands]

    def send_all(self, commands: Iterable[Command]) -> None:
        self.socket.sendall(encode(commands, self.encoding))

    def error(self, text: str) -> object:
        """What an error reply is read as, unless `read` is given another function."""
        return Error(text)

    def read(self, error: Callable[[str], object] | None = None) -> Any:
        line = self.replies.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"$":
            if rest == b"-1":
                return None
            value = self.replies.read(int(rest))
            if self.replies.read(2) != b"\r\n":
                raise ConnectionError("closed")
            return value.decode(self.encoding) if self.decodes_values else value
        if kind == b"+":
            return rest.decode(self.encoding, "replace")
        if kind == b"-":
            return (error or self.error)(rest.decode(self.encoding, "replace"))
        if kind == b":":
            return int(rest)
        if kind == b"_" or rest == b"-1":
            return None
        return [self.read(error) for _ in range(int(rest) * {b"*": 1, b"%": 2}[kind])]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.replies.close()
        self.socket.close()


class TextClient(Client):
    """Words and values have a character for each byte, and an error reply is raised."""

    encoding = "latin-1"
    decodes_values = True

    def error(self, text: str) -> NoReturn:
        raise GatewayError(text)

    def __call__(self, *words: object) -> Any:
        """Unlike `read`, it leaves an error that is within a list, as in the reply to EXEC."""
        self.send_all([words])
        reply = self.read(Error)
        return self.error(reply) if isinstance(reply, Error) else reply
