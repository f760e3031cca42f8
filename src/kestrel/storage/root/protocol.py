"""The messages of root:// that Kestrel and its stand-in use."""

import struct
from enum import IntEnum

HANDSHAKE = struct.pack(">5i", 0, 0, 0, 4, 2012)
VERSION = 0x511
REQUEST = struct.Struct(
    ">HH16si"
)  # A number that its answer repeats, the verb, its parameters, and the length of what follows.
ANSWER = struct.Struct(">HHi")  # That number, the status, and that length.
NUMBER = struct.Struct(">i")  # An error, a redirect and a wait begin with one, and go on with text.
GREETING = struct.Struct(">iI")  # A server's version and its flags.
TRUNCATION = struct.Struct(">4sq")  # A file's handle, and its new size.
LONGEST = 1 << 16  # Bytes, of what follows.

WANT_TLS = 0x02 | 0x04  # A client's flags: it can, and it insists.
HAS_TLS, GOES_TO_TLS, IS_SERVER = 0x8000_0000, 0x4000_0000, 0x1
IS_MANAGER = 0x2
IS_GO_BETWEEN = 0x200 | 0x80  # A proxy or a cache.
OPENING = struct.Struct(">2xH")  # How a file is opened:
AS_NEW, FOR_READING, FOR_UPDATE, WITH_STATUS = 0x8, 0x10, 0x20, 0x400
UNTIL_CLOSED = 0x1000  # It is in `ofs.persist`'s log meanwhile.


class Verb(IntEnum):
    AUTH = 3000
    CLOSE = 3003
    PROTOCOL = 3006
    LOGIN = 3007
    OPEN = 3010
    SYNC = 3016
    STAT = 3017
    TRUNCATE = 3028


class Status(IntEnum):
    OK = 0
    DEFERRED = 4001  # It wraps the answer that `COMING` has promised.
    ERROR = 4003
    REDIRECT = 4004
    WAIT = 4005
    COMING = 4006


class Errno(IntEnum):
    LOCKED = 3003
    INVALID = 3006
    DENIED = 3010
    NOT_FOUND = 3011


def device_and_size(status: bytes) -> tuple[int, int]:
    """The first number has the inode in its upper half."""
    identity, size, *_ = status.split()
    return int(identity) & 0xFFFF_FFFF, int(size)


def request(verb: Verb, parameters: bytes = b"", data: bytes = b"", number: int = 0) -> bytes:
    return REQUEST.pack(number, verb, parameters, len(data)) + data


def answer(status: Status, data: bytes = b"", number: int = 0) -> bytes:
    return ANSWER.pack(number, status, len(data)) + data
