# 350. Replacing certificates fails a few `PUBLISH`es, and closes subscribers

**Fixed.** A model testing [bug 250's fix](250-old-certificate-stays-in.md) found it. That fix caused it.

**How it showed.** At the third step, one or two `PUBLISH`es got `UNKNOWN`, and an idle subscriber was closed. Reads and writes had no error.

**Cause.** The second step renewed no connection. So the third ended those of all members, and the link to the hub among them. All others repeat their requests safely.

**Fix.** While a reload has left a gateway with several authorities, it opens a new link to the hub twice a second. Its last request on the old one has the hub move its subscriptions over, and it reads the new one only after that answer. So nothing is lost, repeated or reordered. Renewing once at each `SIGHUP` wouldn't do, since the hub's server may reload later than the gateway.

The guide's steps also forgot `gateway.pem`, so clients that dropped the old authority were locked out. They now name it.

**Test.** `rights/new_certificates_fail_requests` in `checks/finds`.

**Cost.** Two handshakes a second from each gateway that publishes or subscribes, between the first step and the third.
