"""A cache can never evict a last copy, so the copy that stays is one outside the caches."""

import pytest

from kestrel.catalogue.admin import drain_reports, draining
from kestrel.catalogue.copies import space
from kestrel.catalogue.db.migrate import MIGRATIONS
from kestrel.catalogue.erasure import held
from kestrel.catalogue.lifecycle import reports
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.model.errors import ReplicaIsLocked
from tests.support.rig import did, eventually
from tests.support.rule_steps import sql

HELD = "SELECT (SELECT name FROM stores WHERE id = part) FROM totals WHERE kind = 'held' AND files <> 0"


async def unwanted(start, *, purge=False):
    """A file whose rules at the cache A and at B have just ended. The reaper has not run."""
    rig = await start()
    await rig.change("A", cache=True, capacity=100)
    await rig.fill("set", "B", 1)
    async with rig.running(evaluator, mover, verifier):
        rules = [await rig.add_rule("set", "A", purge=purge), await rig.add_rule("set", "B")]
        for rule in rules:
            await rig.until_state(rule)
    for rule in rules:
        await rig.remove_rule(rule)
    await rig.evaluate()
    return rig


@pytest.mark.parametrize("how", ["evicted", "purged", "released"])
async def test_the_cache_gives_its_copy_up_and_the_other_stays(start, how):
    rig = await unwanted(start, purge=how == "purged")
    assert await sql(rig, HELD) == [("B",)] and await rig.breaches() == []
    if how == "evicted":
        await rig.db.run(lambda tx: space.make_room(tx, rig.store("A").id, [100]))
    elif how == "released":
        with pytest.raises(ReplicaIsLocked, match="outside a cache"):
            await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("set-0"), "B", rig.author)]))
        await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("set-0"), "A", rig.author)]))
    await rig.change("A", can_delete=False)  # So the other copy would go first, if it could.
    assert await rig.breaches() == []
    async with rig.running(reaper):
        await rig.until("SELECT count(*) = 0 FROM tasks WHERE job = 'reap' AND store = $1", rig.store("B").id)
        await rig.change("A", can_delete=True)
        await rig.until_on_disk("set-0", "B")


async def test_the_list_of_held_files_names_the_store_that_is_paid_for(start):
    rig = await unwanted(start)
    listed, _ = await rig.db.read(lambda tx: held.page(tx, held.Selection(1), 0))
    assert [(file.store,) for file in listed.values()] == await sql(rig, HELD) == [("B",)]


@pytest.mark.parametrize("marker", ["marker = NULL, can_write = false", "former_markers = ARRAY[marker]"])
async def test_a_cache_gives_nothing_up_on_the_word_of_a_store_that_bears_no_witness(start, marker):
    rig = await unwanted(start)
    await sql(rig, f"UPDATE stores SET {marker} WHERE name = 'B'")
    await rig.db.refresh_grid()
    assert not await rig.db.run(lambda tx: space.make_room(tx, rig.store("A").id, [100]))
    assert any(replica.cached for replica in (await rig.file("set-0")).available)


@pytest.mark.parametrize(("destination", "ends_at"), [(None, "AC"), ("A", "A")])
async def test_a_drain_carries_that_copy_away_and_to_a_cache_only_if_told_to(start, destination, ends_at):
    rig = await unwanted(start)
    await rig.db.run(lambda tx: draining.start(tx, "B", destination, move_rules=False, dead=False))

    async def done():
        return (await rig.db.read(lambda tx: drain_reports.report(tx, "B"))).done

    async with rig.running():
        await eventually(done)
        await rig.until("SELECT NOT EXISTS (SELECT FROM locks)")
        await rig.until_idle()
    assert set(rig.on_disk("set-0")) == set(ends_at)


WITH_FORMER_DOOR = """
CREATE FUNCTION replicas_at(wanted integer, bigint, bigint) RETURNS SETOF replicas LANGUAGE sql
AS 'SELECT * FROM replicas WHERE store = wanted';
{};
DROP FUNCTION replicas_at"""  # It is still there when that migration runs.


@pytest.mark.parametrize("kept", [True, False])
async def test_the_upgrade_moves_the_held_bytes_to_that_copy(start, kept):
    rig = await unwanted(start, purge=not kept)
    if not kept:
        await sql(rig, "WITH gone AS (DELETE FROM replica_notes) UPDATE file_states SET noted = false")
    await sql(rig, "DELETE FROM counters WHERE kind = 'held'")
    await sql(rig, "INSERT INTO counters VALUES (1, 1, 100, 'held', $1, 0)", rig.store("A").id)
    [script] = (one.read_text() for one in MIGRATIONS if one.stem.endswith("last_copy_outside_caches"))
    await rig.db.run(lambda tx: tx.connection.execute(WITH_FORMER_DOOR.format(script)))
    assert await sql(rig, HELD) == [("B",)]
    [replica] = [one for one in (await rig.file("set-0")).available if one.store == rig.store("A").id]
    assert replica.cached_at and replica.cached == kept
