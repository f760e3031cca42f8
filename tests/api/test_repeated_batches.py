"""A batch of writes whose caller hangs up is repeated whole without that caller, and only at last tried in halves."""

import asyncio
from contextlib import closing
from unittest.mock import Mock

import pytest

from kestrel.api.batching import merging
from kestrel.api.call import HUNG_UP
from kestrel.catalogue.db.database import Database
from kestrel.runner.pace import PATIENT

CALLERS = 12


@pytest.mark.parametrize("leaving", [1, merging.REPEATS, merging.REPEATS + 1])
async def test_those_who_stay_are_written_once_and_those_who_hang_up_never(root, catalogue_url, monkeypatch, leaving):
    monkeypatch.setattr(merging, "SHARED_FOR", 600)
    calls = [Mock(signed_in=None, request=Mock(awaited=True, hung_up=False)) for _ in range(CALLERS)]
    table, sizes = f"written_{leaving}", []

    async def work(tx, items):
        sizes.append(len(items))
        await tx.execute(f"INSERT INTO {table} SELECT unnest($1::int[])", items)
        if items[0] < leaving:
            calls[items[0]].request = Mock(awaited=False, hung_up=True)
        return items

    with closing(Database(catalogue_url)) as db:
        await db.run(lambda tx: tx.execute(f"CREATE TABLE {table} (item int)"))
        write = merging.Merged(work, writes=True)._writer(Mock(db=db, patience=PATIENT))
        answers = await asyncio.gather(*(write((*pair, None)) for pair in enumerate(calls)), return_exceptions=True)
        written = await db.read(lambda tx: tx.column(f"SELECT item FROM {table} ORDER BY 1"))

    assert written == answers[leaving:] == list(range(leaving, CALLERS))
    assert [str(answer) for answer in answers[:leaving]] == [HUNG_UP] * leaving
    whole = [CALLERS - gone for gone in range(min(leaving, merging.REPEATS) + 1)]
    assert sizes == whole + [CALLERS // 2 - leaving, CALLERS // 2] * (leaving > merging.REPEATS)
