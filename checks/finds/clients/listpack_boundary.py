"""A list element of 16,378 bytes from Redis 8.8 changes the element after it, in RESTORE and in an import.

The RESTORE needs no new Redis: this script builds the payload that Redis 8.8 gives. With REDIS=PROGRAM naming
Redis 8.8, it also takes the payload from that Redis, and runs `huddle import` and `huddle verify`.
The control uses 16,379 bytes.
"""

import os
import struct
import subprocess

from case_rig import CONTROL, pair, run


def crc64(data):
    crc = 0
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x95AC9329AC4BC9B5 if crc & 1 else 0)
    return crc


def entry(text):
    body = (bytes([0x80 + len(text)]) if len(text) < 64 else b"\xf0" + struct.pack("<I", len(text))) + text
    sevens = [len(body) >> shift & 127 for shift in (14, 7, 0) if len(body) >> shift]
    return body + bytes(sevens[:1] + [it | 128 for it in sevens[1:]])


def payload(elements):
    body = b"".join(map(entry, elements)) + b"\xff"
    pack = struct.pack("<IH", 6 + len(body), len(elements)) + body
    value = b"\x12\x01\x02\x80" + struct.pack(">I", len(pack)) + pack + b"\x0a\x00"
    return value + struct.pack("<Q", crc64(value))


def short(reply):
    return [it if len(it) < 40 else f"{len(it)} bytes" for it in reply] if isinstance(reply, list) else reply


def tool(name):
    words = [os.environ["HUDDLE"], name, "--gateway", "127.0.0.1:6400", "--from", "redis://127.0.0.1:6500"]
    done = subprocess.run(words, capture_output=True, text=True)
    print(name, "exits with", done.returncode, (done.stdout + done.stderr).strip()[-300:])
    return done.returncode


def check():
    elements = [b"first", b"x" * (16379 if CONTROL else 16378), b"b", b"last"]
    wrong = []
    huddle, redis = pair()
    reply, got = huddle("RESTORE", "built", 0, payload(elements)), huddle("LRANGE", "built", 0, -1)
    huddle("DEL", "built")
    if got != elements:
        wrong.append(f"RESTORE said {reply} and stored {short(got)}")
    if "REDIS" in os.environ:
        redis("CONFIG", "SET", "list-max-listpack-size", -5)
        redis("RPUSH", "jobs", *elements)
        codes = tool("import"), tool("verify")
        got = huddle("LRANGE", "jobs", 0, -1)
        if got != elements:
            wrong.append(f"import and verify exited with {codes} and left {short(got)}")
    return wrong, f"{'; '.join(wrong)}, for {short(elements)}" if wrong else "the list arrived unchanged"


run(check)
