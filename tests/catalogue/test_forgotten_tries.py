from datetime import timedelta
from uuid import uuid4

import pytest

from kestrel.catalogue.db import tries
from kestrel.catalogue.db.tries import Try
from kestrel.model.errors import Conflict
from tests.support.rule_steps import sql


async def test_a_call_is_remembered_for_a_week_and_then_forgotten_in_batches(rig, monkeypatch):
    monkeypatch.setattr(tries, "FORGOTTEN_AT_ONCE", 2)
    old, young = [Try(uuid4(), 1) for _ in range(3)], Try(uuid4(), 1)
    await rig.db.run(lambda tx: tries.enter(tx, *old))
    await sql(rig, "INSERT INTO try_files SELECT call, '{1}' FROM tries, generate_series(1, 2)")
    await rig.advance(timedelta(days=1))
    await rig.db.run(lambda tx: tries.enter(tx, young))
    await rig.advance(timedelta(days=6, hours=1))
    assert [await rig.db.run(tries.forget) for _ in range(4)] == [True, True, True, False]
    assert await sql(rig, "SELECT call FROM tries UNION ALL SELECT call FROM try_files") == [(young.call,)]
    with pytest.raises(Conflict):
        await rig.db.run(lambda tx: tries.enter(tx, young._replace(number=0)))
