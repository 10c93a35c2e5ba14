"""Usage: django_site.py PORT. Django's cache, cached pages and sessions, with their default settings."""

import sys
import time

import django
from django.conf import settings

settings.configure(
    SECRET_KEY="only for this check",
    ROOT_URLCONF=__name__,
    ALLOWED_HOSTS=["testserver"],
    MIDDLEWARE=["django.contrib.sessions.middleware.SessionMiddleware"],
    SESSION_ENGINE="django.contrib.sessions.backends.cache",
    CACHES={
        "default": {
            "BACKEND": "django.core.cache.backends.redis.RedisCache",
            "LOCATION": f"redis://127.0.0.1:{sys.argv[1]}/1",
        }
    },
)
django.setup()

# These need the settings.
from django.core.cache import cache
from django.http import HttpResponse
from django.test import Client
from django.urls import path
from django.views.decorators.cache import cache_page


def visit(request):
    request.session["visits"] = request.session.get("visits", 0) + 1
    return HttpResponse(str(request.session["visits"]))


def log_out(request):
    request.session.flush()
    return HttpResponse()


urlpatterns = [
    path("visit", visit),
    path("log-out", log_out),
    path("page", cache_page(600)(lambda _: HttpResponse(str(time.monotonic_ns())))),
]


def check_cache():
    cache.set("tea", {"price": 3})
    assert cache.get("tea") == {"price": 3}
    assert not cache.add("tea", 1) and cache.add("stock", 1)
    assert (cache.incr("stock", 5), cache.decr("stock")) == (6, 5)
    assert cache.get_or_set("milk", "white") == "white" and cache.has_key("milk")
    assert cache.touch("milk", None) and cache.touch("milk", 1)
    time.sleep(1.1)
    assert cache.get("milk") is None

    products = {f"product:{number}": [number] for number in range(100)}
    assert cache.set_many(products) == []
    assert cache.get_many([*products, "nothing"]) == products
    cache.delete_many(list(products)[:50])
    assert len(cache.get_many(products)) == 50 and cache.delete("tea")
    cache.clear()
    assert cache.get_many(products) == {}


def check_site():
    first, second = Client(), Client()
    assert [browser.get("/visit").content for browser in (first, first, second)] == [b"1", b"2", b"1"]
    first.get("/log-out")
    assert [browser.get("/visit").content for browser in (first, second)] == [b"1", b"2"]
    assert first.get("/page").content == second.get("/page").content


check_cache()
check_site()
