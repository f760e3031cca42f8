"""Packing made eager, for `pytest --packed` and for the tests of packs."""

import random
import re
from contextlib import contextmanager, suppress
from unittest.mock import patch

import psycopg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import KestrelError

EAGER = {"files.pack_after": "0s"}
_SOME = """SELECT pack_files(
    ARRAY(SELECT file FROM file_states WHERE (hashint8(file + $1) & 255) < $2 LIMIT 1000), 'infinity')"""
_CLAIMS = "SELECT pack_claims(-9223372036854775808, 1000, 1)"
_CLUES = "SELECT pack_clues('claim', 0, 0, 1000, 2)"
_WHOLE = {"dids": "all_dids", "file_states": "all_states", "contents": "all_contents", "directory": "all_claims"}
_run, _rows, _execute = Database.run, Tx.rows, psycopg.Cursor.execute


async def pack_some(db, share=1.0, salt=0):
    """Whatever the files are doing."""

    async def work(tx):
        await tx.execute(_CLUES)
        return await tx.value(_SOME, salt, int(share * 256))

    return await _run(db, work)


@contextmanager
def after_each_transaction(seed=0, only=None):
    """In this process, some or all files are packed after each commit. `only` is a test of the database."""
    draw = random.Random(seed)

    async def run(db, work, **options):
        outcome = await _run(db, work, **options)
        if only is None or only(db):
            with suppress(KestrelError):
                await pack_some(db, draw.choice([0.5, 1]), draw.getrandbits(30))
                if db.grid.cells and draw.random() < 0.3:
                    await _run(db, lambda tx: tx.execute(_CLAIMS))
        return outcome

    with patch.object(Database, "run", run):
        yield


def _whole(statement):
    if not isinstance(statement, str) or not statement.startswith("SELECT") or "pack_files" in statement:
        return statement
    return re.sub(
        r"\b(FROM|JOIN) (dids|file_states|contents|directory)\b", lambda m: f"{m[1]} {_WHOLE[m[2]]}", statement
    )


@contextmanager
def seeing_all():
    """The tests' own questions to the loose tables see the packed files too. Kestrel asks none: see test_schema.py."""
    with (
        patch.object(Tx, "rows", lambda tx, statement, *more: _rows(tx, _whole(statement), *more)),
        patch.object(psycopg.Cursor, "execute", lambda own, text, *a, **k: _execute(own, _whole(text), *a, **k)),
    ):
        yield
