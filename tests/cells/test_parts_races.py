"""The races of spread collections, each forced."""

import asyncio
from datetime import timedelta

import pytest

from kestrel.catalogue.db.transaction import Gate
from kestrel.catalogue.erasure import erasing, erasures
from kestrel.catalogue.lifecycle import collections, uploads
from kestrel.catalogue.parts import spreading
from kestrel.catalogue.policy import rules
from kestrel.catalogue.queues import steps
from kestrel.daemons import expirer
from kestrel.model.directory import key_of
from kestrel.model.errors import DataIdentifierNotFound, RuleNotFound, ServiceUnavailable, UnsupportedOperation
from kestrel.model.settings import ERASURE_WINDOW
from tests.cells.spread import FILES, half_committed, locks, pass_window, uncommitted
from tests.support.cells import away
from tests.support.crossings import left
from tests.support.rig import did, eventually, only

CHANGES = "rule added", "rule removed", "rule extended", "rule expired", "linked", "closed", "erased", "erasure final"


async def held_up(step):
    """Starts it, and sees that it waits."""
    task = asyncio.create_task(step)
    await asyncio.wait([task], timeout=0.6)
    assert not task.done(), task
    return task


async def takers(world, cell):
    """For each that has asked for the cell's gate for links, whether it has it."""
    gate = """SELECT granted FROM pg_locks l JOIN pg_database d ON d.oid = l.database
        WHERE datname = current_database() AND locktype = 'advisory' AND classid = $1::int"""
    return await world.rig(cell).db.read(lambda tx: tx.column(gate, Gate.LINKS))


def changes(world, rule):
    """Each is a way to get ready, and the work."""
    author, day = world.author, timedelta(days=1)

    async def nothing():
        pass

    async def erasure_due():
        await world.erase("d")
        await world.advance(2 * world.db.grid[ERASURE_WINDOW])

    return {
        "rule added": (nothing, lambda tx: rules.add(tx, [world.request("d", "B")])),
        "rule removed": (nothing, lambda tx: rules.remove(tx, rule, author)),
        "rule extended": (nothing, lambda tx: rules.set_lifetime(tx, rule, day, author)),
        "rule expired": (lambda: world.set_lifetime(rule, 0), erasing.expire_rules),
        "linked": (nothing, world.attaching("c", "d")),
        "closed": (nothing, lambda tx: collections.set_status(tx, did("d"), author, open=False)),
        "erased": (nothing, lambda tx: erasures.erase(tx, did("d"), author)),
        "erasure final": (erasure_due, erasing.make_final),
    }


@pytest.mark.parametrize("first", ["spreading", "change"])
@pytest.mark.parametrize("change", CHANGES)
async def test_no_change_slips_past_a_spreading(world, change, first):
    await world.create("d", cell=1)
    await world.container("c", cell=1)
    get_ready, work = changes(world, await world.add_rule("d", "A"))[change]
    await get_ready()
    db, both = world.rig(1).db, [world.spreading("d", 2), work]
    one, other = both if first == "spreading" else both[::-1]
    async with uncommitted(db, one):
        second = await held_up(db.run(other))
    if (change, first) == ("erasure final", "change"):
        with pytest.raises(DataIdentifierNotFound):
            await second
    else:
        await second
    state = """SELECT (open, ARRAY(SELECT (id, expires_at IS NULL) FROM rules WHERE NOT ended ORDER BY id),
        ARRAY(SELECT parent FROM links), ARRAY(SELECT stage FROM erasures))::text FROM collections JOIN names USING (id)
        WHERE name = 'd'"""
    _, home, part = await world.sql(state)
    assert part == home
    assert bool(home) == (change != "erasure final")


async def test_a_placing_does_not_slip_past_a_spreading(world):
    await world.create("d", cell=1)
    await world.container("c", cell=1)
    await world.attach("c", "d")
    await world.spread("c", 2)
    rule = await world.add_rule("c", "A")
    async with uncommitted(world.rig(1).db, world.spreading("d", 2)):
        revising = await held_up(world.revise(rule, "B"))
    await revising
    assert await world.sql("SELECT stores FROM placements") == [[], *[[[world.rig(0).store("B").id]]] * 2]


async def test_two_changes_at_once_both_reach_every_part(spread):
    one, other = (spread.request("d", store) for store in "BC")

    async def add(tx):  # So a part commits it before the home does.
        await rules.add(await tx.at(1), [one])

    await (await half_committed(spread.db.run(add), lambda: held_up(spread.state(other))))
    assert await locks(spread) == [{"B", "C"}] * 3


@pytest.mark.parametrize("change", ["revised", "linked"])
async def test_a_rule_is_not_ok_between_two_parts_commits(world, change):
    await world.create("d")
    await world.container("c")
    await world.spread("c", 1)
    await world.upload("f", "A", dataset="d", cell=1)
    rule = await (world.add_rule("d", "A") if change == "revised" else world.add_rule("c", "B"))
    await world.evaluate()
    assert (await world.progress(rule)).state == "OK"

    async def read():
        await world.db.peek(lambda tx: tx.execute("DELETE FROM pending"))  # The home has no files to walk.
        return await held_up(world.progress(rule))

    reading = await half_committed(world.revise(rule, "B") if change == "revised" else world.attach("c", "d"), read)
    assert (await reading).state == "REPLICATING"


async def test_a_spreading_that_is_only_prepared_at_the_home_hides_no_part(world):
    await world.create("d")
    rule = await world.add_rule("d", "B")
    await world.evaluate()

    async def upload_and_read():
        await world.rig(2).upload("f", "A", dataset="d")
        return await held_up(world.progress(rule))

    reading = await half_committed(world.rig(2).db.run(world.spreading("d", 2)), upload_and_read)
    assert (await reading).state == "REPLICATING"


async def test_a_spreading_that_is_only_prepared_in_the_part_is_awaited_by_the_next(world):
    await world.create("d")
    upload = await half_committed(world.spread("d", 2), lambda: held_up(world.rig(2).db.run(spread_and_upload(world))))
    only(await upload)


def starting(world, name):
    return lambda tx: uploads.start(tx, [uploads.Upload(did(name), 1, 1, "A", world.author, did("d"))])


def spread_and_upload(world):
    async def work(tx):
        await world.spreading("d", 2)(tx)
        return await starting(world, "f")(tx)

    return work


async def test_a_file_that_is_joining_a_part_holds_back_the_final_step(spread):
    await spread.erase("d")
    await spread.advance(2 * spread.db.grid[ERASURE_WINDOW])
    async with uncommitted(spread.rig(2).db, starting(spread, "late")):
        ending = await held_up(spread.rig(1).db.run(erasing.make_final))
    await ending
    assert await spread.exists("d")


async def test_no_file_joins_unnoted_a_part_that_has_yet_to_commit_the_windows_opening(spread):
    joining = await half_committed(spread.erase("d"), lambda: held_up(spread.rig(2).db.run(starting(spread, "late"))))
    only(await joining)
    assert (await spread.sql("SELECT did FROM window_restarts"))[2] == [spread.ids["d"]]


@pytest.mark.parametrize("first", ["undo", "final"])
async def test_an_undo_meets_the_final_step(spread, first):
    await spread.add_rule("d", "A")
    await spread.erase("d")
    await spread.advance(2 * spread.db.grid[ERASURE_WINDOW])
    if first == "undo":
        async with uncommitted(spread.rig(1).db, lambda tx: erasures.undo(tx, did("d"), spread.author)):
            await spread.expire()
        await pass_window(spread)
        assert await locks(spread) == [{"A"}] * 3
    else:
        async with uncommitted(spread.rig(1).db, erasing.make_final):
            undoing = await held_up(spread.undo("d"))
        with pytest.raises(UnsupportedOperation, match="final"):
            await undoing
        await spread.expire()
    assert [await spread.exists(name) for name in ("d", *FILES)] == [first == "undo"] * 4


async def test_a_close_meets_an_upload_that_is_starting_in_another_part(spread):
    async with uncommitted(spread.rig(2).db, starting(spread, "late")):
        closing = await held_up(spread.close("d"))
    with pytest.raises(UnsupportedOperation, match="t:late"):
        await closing


async def test_an_upload_meets_a_close_that_its_part_has_yet_to_commit(spread):
    upload = await half_committed(spread.close("d"), lambda: held_up(spread.rig(2).db.run(starting(spread, "late"))))
    with pytest.raises(UnsupportedOperation, match="closed"):
        only(await upload)


@pytest.mark.parametrize(("everywhere", "foreseen"), [(False, True), (True, True), (True, False)])
async def test_links_in_three_cells_close_no_cycle(world, everywhere, foreseen, monkeypatch):
    if not foreseen:  # As if the parts had come just after the gates were chosen.
        hold = spreading.hold_links
        monkeypatch.setattr(spreading, "hold_links", lambda into, children: hold(into, dict.fromkeys(children, ())))
    for cell, name in enumerate("abc"):
        await world.container(name, cell)
        for other in range(3) if everywhere else ():
            await world.spread(name, other)
    link, met, arrived = collections._link, asyncio.Event(), []
    held = "SELECT objid FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory' AND classid = $1::int"

    async def all_are_here_or_at_the_gate():
        queued = sum([(await takers(world, cell)).count(False) for cell in range(3)])
        return len(arrived) + queued >= 3

    async def together(tx, *arguments):
        arrived.append(True)
        if len(arrived) == 1:
            await eventually(all_are_here_or_at_the_gate)
            met.set()
        await met.wait()
        await link(tx, *arguments)
        for cell in range(3) if everywhere else ():  # Without the gate, a ring of other waits may part them by luck.
            assert spreading.NESTING in await (await tx.at(cell)).column(held, Gate.LINKS)

    monkeypatch.setattr(collections, "_link", together)
    outcomes = await asyncio.gather(*(world.attach(*pair) for pair in ("ab", "bc", "ca")), return_exceptions=True)
    [refusal] = filter(None, outcomes)
    assert "inside itself" in str(refusal)


async def test_a_close_that_waits_for_a_prepared_rule_keeps_no_upload_waiting(spread):
    """The rule is led by another cell, so it shares the dataset's gate at the home while it is prepared."""

    async def add(tx):
        await rules.add(await tx.at(1), [spread.request("d", "B")])

    async def close_and_upload():
        closing = await held_up(spread.close("d"))
        await asyncio.wait_for(spread.rig(1).upload("quick", "A", dataset="d"), 5)
        return closing

    await (await half_committed(spread.db.run(add), close_and_upload))


async def test_a_repeat_is_not_answered_before_every_part_has_the_first_try(spread):
    rule = await spread.add_rule("d", "A")

    async def repeat():
        with pytest.raises(RuleNotFound):
            await spread.remove_rule(rule)
        return await spread.sql("SELECT id FROM rules WHERE NOT ended"), await left([rig.db for rig in spread.rigs])

    assert await half_committed(spread.remove_rule(rule), repeat) == ([[]] * 3, (0, 0))


async def test_a_cell_that_is_away_stops_only_what_has_a_part_there(spread, postgres_server, monkeypatch):
    monkeypatch.setattr("kestrel.catalogue.db.database.CELL_PATIENCE", 0.2)
    await spread.create("own", cell=1)
    ending = [await spread.add_rule(name, "A") for name in ("d", "own")]
    for rule in ending:
        await spread.set_lifetime(rule, 0)
    db, live = spread.rig(1).db, "SELECT uuid FROM rules WHERE NOT ended"
    async with away(postgres_server, spread.rig(2)):
        for call in spread.progress(ending[0]), spread.add_rule("d", "B"), spread.close("d"), spread.erase("d"):
            with pytest.raises(ServiceUnavailable, match="Cell 2"):
                await call
        await spread.rig(0).upload("more", "A", dataset="d")
        await steps.attempt(db, expirer.EXPIRING)
        await steps.retry(db, expirer.EXPIRING)
        assert await db.read(lambda tx: tx.column(live)) == ending[:1]
        assert not await db.read(lambda tx: tx.rows("SELECT FROM set_aside"))
    await steps.attempt(db, expirer.EXPIRING)
    assert await spread.sql(live) == [[]] * 3


@pytest.mark.parametrize("members", [["d"], ["e", "d"]])
async def test_links_take_their_cells_in_order_so_that_none_waits_for_another_in_a_ring(spread, members):
    async def first(tx):
        await tx.lock(Gate.LINKS, [key_of(did("top"))])
        await tx.flush()
        second = asyncio.create_task(spread.attach("top", *members))

        async def second_waits():
            await tx.value("SELECT 1")  # Or it would be ended as idle.
            return False in await takers(spread, 0)

        await eventually(second_waits)
        return second, await takers(spread, 1) + await takers(spread, 2)

    await spread.container("top", cell=2)
    await spread.create("e", cell=2)
    second, held_meanwhile = await spread.rig(0).db.run(first)
    await second
    assert not held_meanwhile
