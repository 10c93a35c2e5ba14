# 249. HTTP ignores the rules of `default`

**Fixed.** A model following other testers' leads found it.

**How it showed.** After `ACL SETUSER default off`, `/metrics` and `/dashboard.json` still took the clients' password, or none. The dashboard named a key that had been written since.

**Cause.** HTTP had a check of its own, which looked at the users only for a token with a name.

**Fix.** Every request logs in as `AUTH` would, and needs `+info`. The names of keys need `+huddle.hotkeys`, since a user with only `+info` got those too.

**Tests.** `leads/http_ignores_the_default_user` in both forms, which fail on 0.6.

**Cost.** A scraper that uses the clients' password needs a user of its own if `default` is off or lacks `+info`.
