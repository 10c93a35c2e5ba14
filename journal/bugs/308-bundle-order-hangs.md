# 308. `HUDDLE.BUNDLE` takes 15 s beside one paused server

**Fixed.** A model checking a record of requests against the promises found it.

**How it shows.** With one server paused, the command gave no reply for 15 s, where 4 s are promised.

**Cause.** The client took the order for a question that changes nothing. So it went to the last known leader without a probe, and waited 15 s for the answer.

**Fix.** It is probed for as a move is, and isn't sent twice. Any order or move is also given up once its server has answered no probe for 3 s. That second rule has no test of its own.

**Test.** `record/bundle_order_hangs` in `checks/finds`.

**Cost.** One probe before the order, and one each half second while it runs. An order whose server keeps answering may still take over 4 s, as `replace` and `panels off` do.
