"""Decides whether one key's history is linearizable.

It sweeps through time, keeping every state that the key could be in: a value, and the open steps
that have yet to take effect. A step is ordered only when its reply forces that.

No value is written twice, which keeps writes with an unknown outcome cheap. If somebody saw the
value, the write happened, before that reply. If nobody did, it joins a pool of writes that may
each happen once, at any later time, to explain a reply such as a refused `SET NX`. The pool
forgets a write's condition: that is the only leniency, and it never explains a value.
"""

from collections import namedtuple

ANY, IS, IS_NOT = "any", "is", "is not"
KEEP = "(unchanged)"
UNSEEN = "(a value that nobody saw)"

# A step needs the value to pass `test` against `operand`, and leaves `result`. None is "absent".
# `end` is None if the outcome is unknown.
Step = namedtuple("Step", "start end test operand result")


def passes(step, value):
    return step.test == ANY or (value == step.operand) == (step.test == IS)


def settle_unknown(steps):
    """Gives an end to each unknown write whose value was seen."""
    seen = {}
    for step in steps:
        if step.test == IS and step.operand is not None and step.end is not None:
            seen[step.operand] = min(step.end, seen.get(step.operand, step.end))
    return [
        step._replace(end=max(step.start, seen[step.result])) if step.end is None and step.result in seen else step
        for step in steps
    ]


def successors(state, steps, pool):
    """The states one write later. Open reads that the new value satisfies are done with."""
    value, todo, sets, deletes = state

    def after(result, done=None):
        return result, frozenset(
            n for n in todo if n != done and not (steps[n].result == KEEP and passes(steps[n], result))
        )

    for n in todo:
        step = steps[n]
        if passes(step, value):
            yield *after(step.result, n), sets, deletes
            continue
        if sets < pool[UNSEEN] and passes(step, UNSEEN):
            yield *after(UNSEEN), sets + 1, deletes
        if deletes < pool[None] and passes(step, None):
            yield *after(None), sets, deletes + 1


def admit(best, state):
    """Adds a state, unless an equal one has drawn no more from the pool."""
    rivals = best.setdefault(state[:2], [])
    if any(sets <= state[2] and deletes <= state[3] for sets, deletes in rivals):
        return False
    rivals[:] = [used for used in rivals if used[0] < state[2] or used[1] < state[3]] + [state[2:]]
    return True


def force(states, n, steps, pool):
    """Every state in which step `n` has taken effect."""
    done, visited, stack = {}, {}, list(states)
    while stack:
        state = stack.pop()
        if n not in state[1]:
            admit(done, state)
        elif admit(visited, state):
            stack.extend(successors(state, steps, pool))
    return [key + used for key, rivals in done.items() for used in rivals]


def first_impossible(steps):
    """None if the history, which begins with the key absent, is linearizable. Otherwise, why not."""
    steps = settle_unknown(steps)
    events = [(step.start, False, n) for n, step in enumerate(steps)]
    events += [(step.end, True, n) for n, step in enumerate(steps) if step.end is not None]
    states, pool = [(None, frozenset(), 0, 0)], {UNSEEN: 0, None: 0}
    for _, is_reply, n in sorted(events):
        step = steps[n]
        if step.end is None:
            pool[None if step.result is None else UNSEEN] += 1
        elif not is_reply:
            states = [
                state if step.result == KEEP and passes(step, state[0]) else (state[0], state[1] | {n}, *state[2:])
                for state in states
            ]
        elif any(n in state[1] for state in states):
            before, states = states, force(states, n, steps, pool)
            if not states:
                return f"{step} is impossible; the value was among {set(s[0] for s in before)}"
    return None
