#!/usr/bin/env python3
"""A WATCH that is refused for its arity, or for want of a login, doesn't abort the next transaction.

The control's WATCH is refused for a key that is too long.
"""

from case_rig import CONTROL, main, ok, secret
from rig import Error


def case(cluster):
    other = cluster.found(3)
    client = cluster.gateway(range(3), "--password-file", secret(cluster, "password", "a-password"))
    login, ran = ["AUTH", "a-password"], []
    for before in [[login, ["WATCH", "k" * 500]]] if CONTROL else [[["WATCH", "k"], login], [["WATCH"]]]:
        (error,) = [it for it in client.pipeline(before) if isinstance(it, Error)]
        ok(other, "SET", "k", "theirs")
        reply = client.pipeline([["MULTI"], ["SET", "k", "ours"], ["EXEC"]])[-1]
        print(f"after {error!r}, EXEC gave {reply}")
        ran += [error] * (other("GET", "k") == b"ours")
    return ran, f"the transaction ran after these errors of WATCH: {ran}"


main(case)
