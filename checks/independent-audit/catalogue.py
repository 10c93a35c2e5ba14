"""A fixed set of items of every kind, in two databases of their own, and a reader of backup files."""

import ctypes
import io
import struct
import time

from structures import CELLS, Session

DATABASES = 4, 15
FAR_FUTURE_MILLIS = 4_000_000_000_000


class Catalogue:
    """`items` maps (database, key) to (a string or a dict, the expiry or -1)."""

    def __init__(self, run, count, size=300):
        self.run, self.session, self.items, rng = run, Session(run.record, "catalogue"), {}, run.rng
        for n in range(count):
            text = rng.randbytes(rng.randrange(size)).decode("latin-1")
            key = f"fixed:{n // 2}" + ("\0\xff \r\n" if n % 14 < 2 else "")
            value = {"a": text, f"\0{n}": ""} if n % 3 == 0 else text
            self.items[DATABASES[n % 2], key] = value, FAR_FUTURE_MILLIS + n if n % 5 == 0 else -1
        self.ask(self.writes_of)

    def writes_of(self, place):
        (value, expiry), key = self.items[place], place[1]
        write = ["SET", key, value] if isinstance(value, str) else ["HSET", key, *sum(value.items(), ())]
        return [write] + [["PEXPIREAT", key, expiry]] * (expiry > 0)

    def ask(self, commands_of):
        """For each item, the replies to `commands_of(item)`, which must be safe to repeat."""
        answers = {}
        for database in DATABASES:
            places = [place for place in self.items if place[0] == database]
            for at in range(0, len(places), 250):
                batch = {place: commands_of(place) for place in places[at : at + 250]}
                replies = iter(self.session.insist(self.run.any_gateway, database, sum(batch.values(), [])))
                answers |= {place: [next(replies) for _ in commands] for place, commands in batch.items()}
        return answers

    def owners(self):
        return {place: cells[0] for place, [cells] in self.ask(lambda place: [["HUDDLE.LOCATE", place[1]]]).items()}

    def read(self):
        """What the cluster has now, in the form of `items`."""

        def reads_of(place):
            return [
                ["GET" if isinstance(self.items[place][0], str) else "HGETALL", place[1]],
                ["PEXPIRETIME", place[1]],
            ]

        return {
            place: (dict(zip(value[::2], value[1::2])) if isinstance(value, list) else value, expiry)
            for place, (value, expiry) in self.ask(reads_of).items()
            if expiry != -2
        }

    def expect(self, promise, found=None, without=()):
        found = self.read() if found is None else found
        wrong = [
            place for place, item in self.items.items() if found.get(place) != (None if place in without else item)
        ]
        self.run.expect(promise, not wrong, f"{len(wrong)} differ: {[(p, str(found.get(p))[:30]) for p in wrong[:5]]}")
        self.run.count("fixed items compared", len(self.items))

    def scatter(self, cells):
        """Moves about half of the items from their homes."""
        for database in DATABASES:
            keys = [key for number, key in self.items if number == database]
            for cell in cells:
                command = ["HUDDLE.MOVE", cell, *self.run.rng.sample(keys, min(200, len(keys) // 4))]
                self.session.send(self.run.any_gateway(), database, [command])

    def mover(self):
        """A step for `beside`, with a `Session`."""
        keys = {database: [key for number, key in self.items if number == database] for database in DATABASES}

        def shuffler(session, gateway, rng):
            database = rng.choice(DATABASES)
            session.send(gateway(), database, [["HUDDLE.MOVE", rng.choice(CELLS), *rng.sample(keys[database], 30)]])
            time.sleep(0.1)

        return shuffler


def unpack(frame):
    """The entries of a frame 'C', from its payload."""
    size, length = struct.unpack_from("<II", frame)
    entries = ctypes.create_string_buffer(size)
    assert ctypes.CDLL("libzstd.so.1").ZSTD_decompress(entries, size, frame[8:], length) == size
    return entries.raw


def entries_of(path):
    """((database, key), (value, expiry)) for each entry of a backup, by its documented format."""

    def number(file, form):
        return struct.unpack(form, file.read(struct.calcsize(form)))[0]

    def text(file):
        return file.read(number(file, "<I")).decode("latin-1")

    file = io.BytesIO(path.read_bytes()[16:])
    while (kind := file.read(1)) != b"Z":
        size = number(file, "<I")
        payload, _checksum = file.read(size), file.read(8)
        frame = io.BytesIO(entries := unpack(payload) if kind == b"C" else b"")
        while frame.tell() < len(entries):
            database, flags, key = number(frame, "B"), number(frame, "B"), text(frame)
            expiry = number(frame, "<q") if flags & 2 else -1
            value = dict((text(frame), text(frame)) for _ in range(number(frame, "<I"))) if flags & 1 else text(frame)
            yield (database, key), (value, expiry)
