"""Recording clients for scripts, `WATCH` and sets, with a `Session`. `check_scripting.py` judges their record."""

import time

from structures import CELLS, is_error

WINDOW_MILLIS = 150
TOO_FAR = 16 << 20  # a SETRANGE here passes the limit on a string
APPEND = "local old = redis.call('get', KEYS[1]) or '' redis.call('set', KEYS[1], old .. ARGV[1]) return #old"
LONG_KEY = "redis.call('append', KEYS[1], ARGV[1]) redis.pcall('set', string.rep('k', 481), 1) return 1"
OVERSIZE = f"redis.call('append', KEYS[1], ARGV[1]) redis.pcall('setrange', KEYS[1], {TOO_FAR}, 'x') return 1"
ACQUIRE = "if redis.call('exists', KEYS[1]) == 0 then return redis.call('set', KEYS[1], ARGV[1], 'px', ARGV[2]) end"
IF_MINE = "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call(%s) end return 0"
EXTEND, RELEASE = IF_MINE % "'pexpire', KEYS[1], ARGV[2]", IF_MINE % "'del', KEYS[1]"
WINDOW = f"""if redis.call('append', KEYS[1], ARGV[1]) == #ARGV[1] then redis.call('pexpire', KEYS[1], {WINDOW_MILLIS}) end
    return {{redis.call('get', KEYS[1]), redis.call('pttl', KEYS[1])}}"""
LOCKS, WINDOWS = ["lock:0", "lock:1"], ["window:0", "window:1"]


def current(shape):
    """They change every 3 s, so that their values stay short."""
    return [f"{shape}:{int(time.time() / 3)}:{n}" for n in range(2)]


def abandon(session, gateway):
    """Closes the connection, and with it any `WATCH`."""
    session.connections.pop((gateway, 0), None)


def chronicler(session, gateway, rng):
    """Adds a token to a string in one of six ways, of which three must change nothing; or reads it."""
    key, token, at, dice = rng.choice(current("chronicle")), session.token(), gateway(), rng.random()
    notes = {"key": key, "token": token}
    if dice < 0.3:
        session.send(at, 0, [["EVAL", APPEND, 1, key, token]], "extend", way="script", **notes)
    elif dice < 0.4:
        session.send(at, 0, [["APPEND", key, token]], "extend", way="append", **notes)
    elif dice < 0.65:
        watched, old = session.send(at, 0, [["WATCH", key], ["GET", key]])
        if watched != "OK" or is_error(old):
            return abandon(session, at)
        commands = [["MULTI"], ["SET", key, (old or "") + token], ["EXEC"]]
        session.send(at, 0, commands, "extend", way="watch", at=len(old or ""), **notes)
    elif dice < 0.7:
        transaction = [["MULTI"], ["APPEND", key, token], ["SETRANGE", key, TOO_FAR - 1, "x"], ["APPEND", key, "x"]]
        scripts = [[["EVAL", script, 1, key, token]] for script in (LONG_KEY, OVERSIZE)]
        commands = rng.choice(scripts + [[*transaction, ["EXEC"]]])
        session.send(at, 0, commands, "extend", way="overstep", **notes)
    else:
        read = rng.choice([["GET", key], ["EVAL", "return redis.call('get', KEYS[1])", 1, key]])
        session.send(at, 0, [read], "chronicle", key=key)
    time.sleep(0.01)


def locker(session, gateway, rng):
    """Takes a lock, and may extend it, give it back, or let it expire."""
    key, token, millis = rng.choice(LOCKS), session.token(), rng.choice([30, 100, 600])
    notes = {"key": key, "token": token, "millis": millis}
    command = rng.choice([["SET", key, token, "NX", "PX", millis], ["EVAL", ACQUIRE, 1, key, token, millis]])
    if session.send(gateway(), 0, [command], "acquire", **notes) != ["OK"]:
        return time.sleep(0.01)
    for kind, script in [("renew", EXTEND)] * rng.randrange(3) + [("release", RELEASE)] * (rng.random() < 0.8):
        time.sleep(rng.uniform(0, 0.04))
        if session.send(gateway(), 0, [["EVAL", script, 1, key, token, millis]], kind, **notes) != [1]:
            break


def limiter(session, gateway, rng):
    """A fixed window, as rate limiters keep. Its first token names it."""
    key, token = rng.choice(WINDOWS), session.token()
    session.send(gateway(), 0, [["EVAL", WINDOW, 1, key, token]], "window", key=key, token=token)
    time.sleep(0.01)


def doubter(session, gateway, rng):
    """Watches its key, has it changed and changed back through another gateway, and then tries a transaction."""
    key, (at, other) = f"doubted:{session.token()}", (gateway(), gateway())
    before, *changes = rng.choice([
        [["SET", key, "a"], ["SET", key, "b"], ["SET", key, "a"]],
        [["SET", key, "a"], ["DEL", key], ["SET", key, "a"]],
        [["SET", key, "a"], ["SET", key, "a"]],
        [["DEL", key], ["SET", key, "a"], ["DEL", key]],
        [["DEL", key], ["SET", key, "a", "PX", 1]],
        [["SADD", key, "a"], ["SREM", key, "a"], ["SADD", key, "a"]],
        [["SET", key, "a"], ["EVAL", "return redis.call('set', KEYS[1], 'a')", 1, key]],
    ])  # fmt: skip
    if at == other or is_error(session.send(other, 0, [before])[0]) or session.send(at, 0, [["WATCH", key]]) != ["OK"]:
        return abandon(session, at)
    for change in changes:
        if rng.random() < 0.3:
            session.send(other, 0, [["HUDDLE.MOVE", rng.choice(CELLS), key]])
        if is_error(session.send(other, 0, [change])[0]):
            return abandon(session, at)
    time.sleep(rng.choice([0, 0.01, 0.1, 0.1, 2]))
    session.send(at, 0, [["MULTI"], ["SET", key, "unguarded"], ["EXEC"]], "doubt", changes=changes)


def pooler(session, gateway, rng):
    """Puts tokens in a set, and takes them out."""
    key, token = rng.choice(current("pool")), session.token()
    kind, verb, more = ("put", "SADD", [token]) if rng.random() < 0.55 else ("take", "SPOP", [])
    script = ["EVAL", f"return redis.call('{verb}', KEYS[1], unpack(ARGV))", 1, key, *more]
    session.send(gateway(), 0, [rng.choice([script, [verb, key, *more]])], kind, key=key, token=token)
    time.sleep(0.01)


def stirrer(session, gateway, rng):
    keys = rng.sample(current("chronicle") + current("pool") + LOCKS + WINDOWS, 3)
    session.send(gateway(), 0, [["HUDDLE.MOVE", rng.choice(CELLS), *keys]])
    time.sleep(0.1)


STEPS = [*[chronicler] * 5, *[locker] * 4, limiter, limiter, limiter, doubter, doubter, pooler, pooler, stirrer]
