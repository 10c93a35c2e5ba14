# 308. `HUDDLE.BUNDLE` takes 15 s beside one paused server

**Fixed.** A model checking a record of requests against the promises found it.

**How it shows.** With one server paused, the command gave no reply for 15 s, where 4 s are promised.

**Cause.** The client took the order for a question that changes nothing. So it went to the last known leader without a probe, and waited 15 s for the answer.

**Fix.** It is probed for as a move is, and isn't sent twice. Any order or move is also given up once its server has answered no probe for 3 s. That second rule has no test of its own.

**Test.** `record/bundle_order_hangs` in `checks/finds`.

**Cost.** One probe before the order, and one each half second while it runs. An order whose server keeps answering may still take over 4 s, as `replace` and `panels off` do.

## A leader that steps down

A model testing that fix found a form that it missed. With the owner's leader paused twelve times for 1.5 s, 16 of 690 orders hung, for up to 15 s.

**Cause.** A cell's leader that stopped leading, or lost its seat, dropped its orders for copies and moves unanswered. It still answered probes, so the client kept waiting.

**Fix.** It answers them all. An order that hasn't begun is sent on to the next leader. One that has begun ends in `UNKNOWN` at once, since a second try would count too few items.

**Test.** `a_leader_that_steps_down_answers_its_moves_and_copies` in `node`, and `bundles/bundle_order_hangs_after_a_short_pause` in `checks/finds`. In one run of that case after the fix, the longest of 1,905 orders took 1.7 s. The loss of a seat shares that code, and has no test of its own.
