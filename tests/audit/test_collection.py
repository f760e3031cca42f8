"""When the auditor fetches a store's next dump."""

from kestrel.catalogue.audit import dumps
from kestrel.daemons.auditor.judging import judge


async def test_no_dump_is_collected_while_the_auditor_is_behind_with_the_last(rig, audit):
    store = rig.store("A")

    async def due():
        return store.id in await rig.db.run(dumps.stores_to_collect)

    await rig.set("audit.grace", "3d")
    await rig.db.run(lambda tx: dumps.want_collection(tx, store.id))
    assert await due()
    await audit.submit("A")
    assert not await due()
    await judge(rig.context, store)  # It looks for losses, and the rest awaits the grace period.
    assert await due()
    await rig.set("audit.grace", "1h")
    assert not await due()
    await judge(rig.context, store)
    assert await due()
