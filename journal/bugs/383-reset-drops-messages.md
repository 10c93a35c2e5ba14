# 383. `RESET` drops the messages that are on their way

**Fixed.** The model that fixed bug 317 noticed it.

**How it showed.** A subscriber that sent `RESET` missed messages that `PUBLISH` had already counted for it, and wasn't closed.

**Cause.** `RESET` was carried out as it was parsed, and dropped the connection's mailbox.

**Fix.** A subscriber's `RESET` is a task. As `UNSUBSCRIBE` does, it waits until the hub has ended its subscriptions, and passes on all that came before.

**Test.** `connectors/unsubscribe_drops_confirmed_messages --reset --pause` in `checks/finds`.

**Cost.** It takes a round trip to the hub.
