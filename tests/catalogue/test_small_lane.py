"""The evaluator pauses only when its queue has run out."""

from functools import partial

from kestrel.catalogue.policy import evaluation, pending


async def test_a_transaction_that_leaves_work_behind_counts_as_full(rig, monkeypatch):
    """An empty dataset takes up room in the queue, and has no files."""
    monkeypatch.setattr(pending, "SMALL_AT_ONCE", 6)
    for number in range(5):
        await rig.create(f"empty{number}")
        await rig.add_rule(f"empty{number}", "A")
    size = await rig.db.run(partial(evaluation.evaluate, bulk=False))
    assert await rig.db.read(lambda tx: tx.value("SELECT count(*) FROM pending WHERE NOT bulk"))
    assert size >= pending.SMALL_AT_ONCE
