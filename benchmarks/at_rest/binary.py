"""Rows as COPY reads them in binary. A driver would convert each element of an array by itself."""

import io
from datetime import UTC, datetime, timedelta
from struct import Struct, pack

OIDS = {"bool": 16, "bytea": 17, "int8": 20, "int4": 23, "text": 25, "timestamptz": 1184, "uuid": 2950}
NULL = b"\xff" * 4
int2, int4, int8 = (Struct(code).pack for code in (">h", ">i", ">q"))
_EPOCH = datetime(2000, 1, 1, tzinfo=UTC)
_ARRAY = Struct(">6i").pack


def sized(value):
    """A field of a row, or an element of an array."""
    return int4(len(value)) + value


def moment(time):
    return int8((time - _EPOCH) // timedelta(microseconds=1))


def array(kind, count, elements):
    """A field. `elements` are sized, and joined."""
    return _ARRAY(20 + len(elements), 1, 0, OIDS[kind], count, 1) + elements


def of_values(kind, values):
    """They are of one length."""
    size = int4(len(values[0]))
    return array(kind, len(values), size + size.join(values))


def of_one(kind, count, value):
    return array(kind, count, (NULL if value is None else sized(value)) * count)


def series(numbers):
    """For `of_values`."""
    whole = pack(f">{len(numbers)}q", *numbers)
    return [whole[start : start + 8] for start in range(0, len(whole), 8)]


def row(*fields):
    return int2(len(fields)) + b"".join(fields)


async def copy(connection, table, columns, rows):
    source = io.BytesIO(b"".join([b"PGCOPY\n\xff\r\n\0" + bytes(8), *rows, int2(-1)]))
    await connection.copy_to_table(table, source=source, columns=columns.split(), format="binary")


def evenly(count, longest):
    """Slices, as the packer cuts what has grown too long."""
    pieces = -(-count // longest)
    return [slice(-(-piece * count // pieces), -(-(piece + 1) * count // pieces)) for piece in range(pieces)]
