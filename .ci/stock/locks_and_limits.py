"""Usage: locks_and_limits.py PORT. Libraries whose atomicity rests on a Lua script, or on WATCH."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import django
import limits
import redis
from django.conf import settings
from django.core.cache import caches

URL = f"redis://127.0.0.1:{sys.argv[1]}/2"
settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": URL}})
django.setup()
client = redis.Redis.from_url(URL)


def in_parallel(count, work):
    with ThreadPoolExecutor(8) as threads:
        return list(threads.map(lambda _: work(), range(count)))


def check_lock():
    def add_slowly():
        with client.lock("lock", timeout=600, sleep=0.002):
            client.set("guarded", int(client.get("guarded") or 0) + 1)

    in_parallel(100, add_slowly)
    assert client.get("guarded") == b"100"

    lock = client.lock("lease", timeout=600)
    assert lock.acquire() and lock.extend(600) and client.ttl("lease") > 600
    assert lock.reacquire() and client.ttl("lease") <= 600
    assert lock.extend(0.001, replace_ttl=True)
    time.sleep(0.01)
    successor = client.lock("lease", timeout=600)
    assert successor.acquire(blocking_timeout=60)
    try:
        lock.release()
    except redis.exceptions.LockNotOwnedError:
        assert successor.owned()
    else:
        raise AssertionError("a lock that had run out was released")


def check_watch():
    def add(pipeline):
        count = int(pipeline.get("watched") or 0)
        pipeline.multi()
        pipeline.set("watched", count + 1)

    in_parallel(100, lambda: client.transaction(add, "watched"))
    assert client.get("watched") == b"100"


def check_django_redis():
    """Without scripts its `incr` silently falls back on GET and SET, and loses increments."""
    caches["default"].set("visits", 0, timeout=600)
    assert sorted(in_parallel(800, lambda: caches["default"].incr("visits"))) == list(range(1, 801))
    assert 0 < caches["default"].ttl("visits") <= 600
    assert caches["default"].incr("new", ignore_key_check=True) == 1
    with caches["default"].lock("report"):
        assert not caches["default"].lock("report").acquire(blocking=False)


def check_limits():
    """Its default strategy, the sliding window, which has two keys, and the moving window, which is a list."""
    storage = limits.storage.storage_from_string(URL)
    limiter, limit = limits.strategies.FixedWindowRateLimiter(storage), limits.parse("5/hour")
    assert sum(in_parallel(50, lambda: limiter.hit(limit, "ann"))) == 5
    reset_time, remaining = limiter.get_window_stats(limit, "ann")
    assert remaining == 0 and 0 < reset_time - time.time() <= 3601
    limiter.clear(limit, "ann")
    assert limiter.hit(limit, "ann")
    sliding = limits.strategies.SlidingWindowCounterRateLimiter(storage)
    assert sum(in_parallel(50, lambda: sliding.hit(limit, "bob"))) == 5
    moving = limits.strategies.MovingWindowRateLimiter(storage)
    assert sum(in_parallel(50, lambda: moving.hit(limit, "cy"))) == 5


check_lock()
check_watch()
check_django_redis()
check_limits()
