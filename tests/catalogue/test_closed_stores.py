"""A mover learns of a change to a store a moment after it is acknowledged."""

from types import SimpleNamespace

from kestrel.catalogue.lifecycle import transfers
from kestrel.model.tasks import Later
from kestrel.model.transfers import WHOLE
from tests.support.rule_steps import sql


async def test_a_copy_chosen_before_its_store_was_closed_does_not_begin(rig, monkeypatch):
    async def all_leased(tx, mover, stores):
        return dict.fromkeys(stores, WHOLE)

    monkeypatch.setattr(transfers.leases, "held", all_leased)
    await rig.upload("f", "A")
    await rig.add_rule("f", "B")
    await rig.evaluate()
    [(id_, store, rule, [file], [source])] = await sql(
        rig, "SELECT id, store, rule, files, sources FROM tasks WHERE job = 'copy'"
    )
    ticket = SimpleNamespace(id=id_, store=store, rule=rule, urgency=1, portion=WHOLE, attempts=0)
    request = transfers.Request(ticket, file, source)

    await sql(rig, "UPDATE stores SET can_write = false WHERE name = 'B'")
    [outcome] = await rig.db.run(lambda tx: transfers.advance(tx, 1, [request]))
    assert isinstance(outcome, Later)
    assert not await sql(rig, "SELECT FROM replicas WHERE state = 'copying'")
