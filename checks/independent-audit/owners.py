"""Asks the servers themselves, not a gateway, which keys they own.

This is the only part of the audit that speaks the servers' protocol. Its one request is written here again, from
the layouts at the top of `crates/wire/src/codec/reads.rs` and in `crates/net/src/hello.rs`.

Servers can't be asked at one instant, and an item that moves between two answers is rightly claimed twice.
So only the same claims, round after round, are a breach.
"""

import io
import socket
import struct
from collections import defaultdict
from itertools import accumulate

ROUNDS = 8
KEYS_PER_REQUEST = 2000
ANSWER_SECONDS = 2
OLDEST_FORMAT, NEWEST_FORMAT = 11, 11
READ, PRESENT, REDIRECT = 1, 3, 5
MOVE_ID_NUMBERS = 2
KNOWS_EVERY_ADDED_CELL = 0xFFFF << 32
LAST_CHANGES_BYTES = 37


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def take_varint(file):
    [byte] = file.read(1)
    return byte if byte < 128 else byte & 127 | take_varint(file) << 7


def skip_option(file, numbers):
    """An optional value that is made of so many numbers."""
    for _ in range(numbers * take_varint(file)):
        take_varint(file)


def skip_word(file):
    _is_checked = take_varint(file)
    skip_option(file, 1)  # the two bonds
    skip_option(file, 1)
    _term, _leads, *_reach_and_covers = (take_varint(file) for _ in range(6))
    file.read(LAST_CHANGES_BYTES)
    _time = take_varint(file)
    skip_option(file, 5)  # the vouchers


def greeting():
    """From a router, to the data port of whichever cluster and server it finds."""
    no_cluster, no_cluster_id, router, data_port, any_server, no_active_format, no_address = [0] * 7
    no_generation = no_proof = 0
    fields = no_cluster, no_cluster_id, router, data_port, any_server, OLDEST_FORMAT, NEWEST_FORMAT
    rest = no_active_format, no_address, no_generation, no_proof
    return b"huddle" + struct.pack("<HH", OLDEST_FORMAT, NEWEST_FORMAT) + bytes([*fields, *rest])


def history_in(welcome):
    """What each request must name, to show that it is for the server's generation."""
    file = io.BytesIO(welcome[len(b"huddle") + 4 :])
    if take_varint(file):
        raise ConnectionError("refused")
    file.read(take_varint(file))  # the cluster's name
    skip_option(file, 1)  # its id
    _server, _oldest_format, _newest_format = (take_varint(file) for _ in range(3))
    skip_option(file, 1)  # the active format
    count, generation_id = take_varint(file), take_varint(file)
    return KNOWS_EVERY_ADDED_CELL | ((generation_id & 0xFFFF_FFFF) ^ int(f"{count:032b}"[::-1], 2))


def read_request(cell, history, keys):
    request_id, mode, no_values, no_summary, bytes_max, no_asks, no_repeat = 1, 0, 0, 0, 1 << 30, 0, 0
    no_places_of_asks = no_borrowing = no_stamp = no_proofs = sent_at = first_rank = 0
    heading = READ, request_id, cell, history, mode, sent_at, first_rank
    numbers = no_values, no_summary, bytes_max, no_asks, no_places_of_asks, no_repeat, no_borrowing, no_stamp, no_proofs
    head = map(varint, [*heading, *numbers])
    ends = struct.pack(f"<{1 + len(keys)}I", len(keys), *accumulate(map(len, keys)))
    return b"".join([*head, ends, "".join(keys).encode("latin-1")])


def answers_in(frame):
    """The kind of each answer; none if the read was refused."""
    file = io.BytesIO(frame)
    if take_varint(file) != READ:
        return
    _request_id, _term = take_varint(file), take_varint(file)
    skip_option(file, 1)  # the leader
    _load, _waited = take_varint(file), take_varint(file)
    skip_option(file, 2)  # the cutoffs
    _floor, _is_sealed = take_varint(file), take_varint(file)
    _applied, _changed, *_times_and_lag = (take_varint(file) for _ in range(8))
    _relied = take_varint(file) and take_varint(file)
    _rank = take_varint(file)
    skip_word(file)
    _nothing_lent = take_varint(file)
    if take_varint(file):  # stamps
        _born, _through = skip_option(file, 2), skip_option(file, 2)
        _no_copies, _nothing_past, _lacks_none = (take_varint(file) for _ in range(3))
    _no_looks = take_varint(file)
    count, _value_bytes = struct.unpack("<II", file.read(8))
    for _ in range(count):
        yield (kind := take_varint(file))
        if kind == REDIRECT:
            is_moved, is_home_moved = (way := take_varint(file)) == 0, way == 2
            _cell = take_varint(file) if is_moved or is_home_moved else None
            if is_moved:
                skip_option(file, MOVE_ID_NUMBERS)
    if file.read():
        raise ValueError("the reply's layout isn't the one that the audit knows")


def exchange(connection, frame):
    connection.write(struct.pack("<I", len(frame)) + frame)
    connection.flush()
    size = int.from_bytes(header := connection.read(4), "little")
    if len(header) < 4 or len(reply := connection.read(size)) < size:
        raise ConnectionError("closed")
    return reply


def owned_by(server, cell, keys):
    """A server that is silent, or isn't ready, claims nothing."""
    host, port = server.address.rsplit(":", 1)
    try:
        with socket.create_connection((host, int(port)), ANSWER_SECONDS) as link, link.makefile("rwb") as connection:
            history = history_in(exchange(connection, greeting()))
            answers = list(answers_in(exchange(connection, read_request(cell, history, keys))))
    except OSError:
        return []
    return [key for key, kind in zip(keys, answers) if kind == PRESENT]


def claims(cluster, keys):
    """For each key, the cells of which some server says that it owns it."""
    found = defaultdict(set)
    for cell in cluster.status()["cells"]:
        for number in cell["servers"] or []:
            for at in range(0, len(keys), KEYS_PER_REQUEST):
                for key in owned_by(cluster.servers[number], cell["id"], keys[at : at + KEYS_PER_REQUEST]):
                    found[key].add(cell["id"])
    return found


def check_owners(run, keys):
    """Returns the keys that have an owner."""
    first = claims(run.cluster, keys)
    run.count("keys that a server claimed", len(first))
    suspects = {key: cells for key, cells in first.items() if len(cells) > 1}
    for _ in range(1, ROUNDS):
        if suspects:
            again = claims(run.cluster, list(suspects))
            suspects = {key: cells for key, cells in suspects.items() if again.get(key) == cells}
    breaches = [f"the cells {sorted(cells)} all claim {key}" for key, cells in suspects.items()]
    run.verdicts.setdefault("no two cells claim one item (3)", []).extend(breaches)
    return set(first)
