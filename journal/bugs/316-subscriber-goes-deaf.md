# 316. After publishing was out for some seconds, an ioredis subscriber is deaf for good

**Fixed.** A model testing stock clients found it.

**How it showed.** The coordinator was down for 9 s. ioredis reconnected, its automatic `SUBSCRIBE` got `UNAVAILABLE`, and it forgot its channels. With ioredis 5 the program exited.

**Cause.** Redis never gives `SUBSCRIBE` a passing error, so clients take any error as final.

**Fix.** Such a `SUBSCRIBE` now breaks its connection without a reply, also at a gateway that has yet to reach its cluster. Clients send it again.

**Test.** The gateway's `a_subscription_that_fails_for_now_gets_no_reply_that_a_client_would_take_as_final`.

**Cost.** Somebody who subscribes by hand meanwhile sees a closed connection, with no reason.
