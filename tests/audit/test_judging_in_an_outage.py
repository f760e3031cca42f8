"""A dump that falls due while a cell is away."""

import asyncio
from types import SimpleNamespace

import pytest

from kestrel.catalogue.db.database import not_answering
from kestrel.daemons.auditor import judging
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.stores import Store


async def test_its_judgement_fails_as_that_cells_outage(monkeypatch):
    async def away(_):
        raise not_answering(1)

    dump, cell = SimpleNamespace(note=None), SimpleNamespace(read=away, grid=SimpleNamespace(cell=1))
    db = SimpleNamespace(run=lambda _: asyncio.sleep(0, dump), everywhere=lambda ask: ask(cell))
    monkeypatch.setattr(judging.Judgement, "_read_dump", lambda *_: asyncio.sleep(0, ("", [])))
    with pytest.raises(ServiceUnavailable) as raised:
        await judging.judge(SimpleNamespace(db=db), Store(1, "A", "https://a.example/"))
    assert raised.value.details["cell"] == 1
