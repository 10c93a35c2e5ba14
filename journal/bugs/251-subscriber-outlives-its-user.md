# 251. A deleted user's subscriber still gets messages

**Fixed.** A model testing eviction, users and publishing found it.

**How it showed.** A RESP3 client subscribed, and then logged in as another user. It went on hearing after that user was deleted. The same tester saw a `MONITOR` go on after its user had lost the command.

**Cause.** The mailbox kept its own copy of the login, from the last `SUBSCRIBE`. A monitor asked only whether its user existed.

**Fix.** The copy is gone. A connection judges its topics by its session's present user before it passes any message on. A monitor asks for `+monitor` in the same way.

**Tests.** `caches/subscriber_outlives_its_user` and `rights/monitor_outlives_its_right`, which fail on 0.6.

**Cost.** A subscriber is closed if it logs in as a user who may not use its channels.
