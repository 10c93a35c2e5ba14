"""A recording client that goes on sending scripts, transactions, reads and writes, however late its replies are.

Its reads and plain writes join the record that `check.py` judges, and its tokens the one that `check_scripting.py` does.
Each request has its own times, so it must be right even though it was sent behind hundreds of others.
"""

import json
import queue
import threading
import time

from record import Connection, expand, keys_by_word, shorten
from scripting import APPEND, current
from structures import Session, is_error

REQUESTS, GAP_SECONDS = 500, 0.003
BROKEN = {"error": "BROKEN"}


def stream(connection, requests):
    """Yields (request, replies, monotonic times, times of day). A request starts with its list of commands."""
    sent = queue.Queue()

    def send():
        try:
            for request in requests:
                sent.put((request, time.monotonic(), time.time()))
                connection.send_all(request[0])
                time.sleep(GAP_SECONDS)
        except OSError:
            pass
        sent.put(None)

    threading.Thread(target=send, daemon=True).start()
    is_open = True
    for request, start, start_of_day in iter(sent.get, None):
        replies = []
        try:
            while is_open and len(replies) < len(request[0]):
                replies.append(connection.read_keeping_errors())
        except OSError:
            is_open = False
        replies += [BROKEN] * (len(request[0]) - len(replies))
        yield request, replies, (start, time.monotonic()), (start_of_day, time.time())


def fate(key, reply):
    """The part of a reply that is about `key`. A transaction's error leaves out the keys that were written."""
    if isinstance(reply, list):
        return next((part for part in reply if is_error(part) and key in part["error"].split()), "written")
    named = keys_by_word(reply["error"], [key]) if is_error(reply) else None
    if named and any(named.values()) and not any(key in keys for keys in named.values()):
        return "written"
    return reply


def token_request(rng, token, others):
    key = rng.choice(current("chronicle"))
    script, append, read = ["EVAL", APPEND, "1", key, token], ["APPEND", key, token], ["MGET", *others]
    way, commands = rng.choice([
        ("script", [script]),
        ("append", [append]),
        ("transaction that reads other keys", [["MULTI"], read, append, ["EXEC"]]),
        ("transaction that reads its key", [["MULTI"], ["GET", key], append, ["STRLEN", key], ["EXEC"]]),
        ("transaction with a script", [["MULTI"], read, script, ["EXEC"]]),
        ("transaction that watches", [["WATCH", key], ["GET", key], ["MULTI"], append, ["EXEC"]]),
        ("read", [["GET", key]]),
        ("read by script", [["EVAL_RO", "return redis.call('get', KEYS[1])", "1", key]]),
    ])  # fmt: skip
    return commands, {
        "kind": "chronicle" if way.startswith("read") else "extend",
        "way": way,
        "key": key,
        "token": token,
    }


def hasty_of(run, is_surging, bulk, loud_query):
    """A step for `beside`, inside `scripting`. It is the only writer of its `hasty:` keys."""

    def requests(client, session, rng):
        for number in range(REQUESTS):
            if number % 10 == 9:
                yield token_request(rng, session.token(), rng.sample(bulk, 10))
                continue
            own = f"hasty:{client.name}:{number // 10}"
            command = {3: ["SET", own, client.fresh(200)], 4: ["GET", own], 5: ["MGET", *loud_query(rng)]}.get(
                number % 10
            )
            command = command or ["MGET", *rng.sample(bulk, 30)]
            yield [expand(command)], {"command": command}

    def hasty(client, _gateway, rng):
        if not is_surging.wait(0.1):
            return
        session, gateway = Session(run.record / "scripting", client.name), rng.choice(run.cluster.gateways[:2]).address
        session.serial = client.serial * REQUESTS
        try:
            connection = Connection(gateway)
        except OSError:
            return time.sleep(0.1)
        for (commands, notes), replies, times, times_of_day in stream(connection, requests(client, session, rng)):
            reply, what = replies[-1], notes.get("way") or notes["command"][0]
            if "(overloaded)" in str([part for part in replies if is_error(part) or "way" in notes]):
                run.count("recorded refusals for overload")
                run.count(f"refused for overload: {what}")
            if "way" in notes:
                said = fate(notes["key"], reply) if commands[-1] == ["EXEC"] else reply
                line = dict(zip(("start", "end"), times_of_day), commands=commands, replies=[said])
                print(json.dumps(line | notes | {"as sent": str(replies)[-300:]}), file=session.log)
                continue
            line = dict(zip(("start", "end"), times), gateway=gateway, **notes)
            if reply is BROKEN:
                line["broken"] = "closed"
            else:
                line |= reply if is_error(reply) else {"reply": shorten(notes["command"], reply)}
            print(json.dumps(line), file=client.log)
        client.serial += 1

    return hasty
