"""The MD5s that were only stated. No bytes are refused for differing from one."""

from collections.abc import Iterable

from kestrel.catalogue.db.transaction import Tx

NOTE = "INSERT INTO unchecked_md5s SELECT unnest($1::bigint[]) ON CONFLICT DO NOTHING"
IS_UNCHECKED = """SELECT true FROM unchecked_md5s WHERE file = $1
    UNION ALL SELECT true FROM unchecked_blocks WHERE block = $1 >> 6 AND files >> ($1 & 63)::int & 1 = 1"""


def note_unchecked(tx: Tx, files: Iterable[int]) -> None:
    tx.defer(NOTE, ((id_,) for id_ in files))


async def is_unchecked(tx: Tx, file: int) -> bool:
    return bool(await tx.value(IS_UNCHECKED, file))
