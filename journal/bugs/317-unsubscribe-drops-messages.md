# 317. `UNSUBSCRIBE` drops messages that `PUBLISH` had already counted

**Fixed.** A model testing stock clients found it.

**How it showed.** `PUBLISH` returned 1, and only then did the subscriber, on another gateway, send `UNSUBSCRIBE`. About a tenth of messages of 256 KiB never came.

**Cause.** The gateway ended the subscription at once, and dropped what was still on its way from the hub.

**Fix.** A subscription lasts until the hub has answered its ending, and its messages go before the confirmation. `RESET` still drops messages that are on their way, as closing the connection does.

**Test.** The gateway's `a_subscriber_hears_all_that_comes_before_its_ending_is_confirmed`.

**Cost.** None is known.
