"""Reads a backup, by the format that tools/backup/src/file/mod.rs describes."""

import ctypes
import io
import struct
from collections.abc import Iterator
from pathlib import Path

HEADER_BYTES = 16
FRAME = struct.Struct("<cIII")
HAS_PAIRS, EXPIRES, HAS_ELEMENTS = 1, 2, 4


def unpacked(path: str) -> bytes:
    """The entries of the compressed frames, end to end."""
    data, place, pages = Path(path).read_bytes(), HEADER_BYTES, []
    while place < len(data):
        kind, length, size, packed = FRAME.unpack_from(data, place)
        place += FRAME.size
        if kind == b"C":
            page = ctypes.create_string_buffer(size)
            assert ctypes.CDLL("libzstd.so.1").ZSTD_decompress(page, size, data[place : place + packed], packed) == size
            pages.append(page.raw)
        place += length
    return b"".join(pages)


def read_backup(path: str) -> Iterator[tuple[int, bytes, bytes | list[bytes]]]:
    """Each database, key and value. A collection's value is a flat list."""
    entries = io.BytesIO(unpacked(path))

    def number() -> int:
        return int(struct.unpack("<I", entries.read(4))[0])

    while head := entries.read(2):
        (database, flags), key = head, entries.read(number())
        entries.read(8 if flags & EXPIRES else 0)
        if flags & (HAS_PAIRS | HAS_ELEMENTS):
            yield database, key, [entries.read(number()) for _ in range(number() * (2 if flags & HAS_PAIRS else 1))]
        else:
            yield database, key, entries.read(number())
