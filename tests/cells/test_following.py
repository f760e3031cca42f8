"""Cell 0 changes the grid, and the other cells follow."""

import asyncio
from contextlib import asynccontextmanager
from datetime import UTC, datetime, timedelta
from functools import partial

import asyncpg
import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.audit import dark
from kestrel.catalogue.audit import following as long_checks
from kestrel.catalogue.cells import comparison, copying, following, grid_changes, lending
from kestrel.catalogue.db import database
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.grid import settings, space_reports, store_removal, stores
from kestrel.catalogue.lifecycle import uploads
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts, scopes
from kestrel.catalogue.policy import limits, planning, revision, rules, subscriptions
from kestrel.catalogue.queues import health
from kestrel.daemons import evaluator, steward
from kestrel.launcher.across_cells.cells import _READDRESS
from kestrel.model.errors import Conflict, InsufficientAccountLimit, ServiceUnavailable, UnsupportedOperation
from kestrel.model.settings import ERASURE_WINDOW
from kestrel.model.stores import FreeSpace
from kestrel.model.subscriptions import Template
from kestrel.verification.markers import mark_new_stores
from tests.support.cells import away, change_grid
from tests.support.crossings import after, writing
from tests.support.orders import erase, under_way
from tests.support.rig import did, eventually
from tests.support.rule_steps import change_store, expire, locked_at, new_account, pass_time, sql
from tests.support.rule_steps import settle as evaluate_all
from tests.support.world import World


@pytest.fixture(autouse=True)
async def alike_in_the_end(cells):
    yield
    await grid_changes.spread(cells[0].db)
    assert await comparison.differences(cells[0].db) == []


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(database, "CELL_PATIENCE", 1)


async def value(rig, statement, *arguments):
    return await rig.db.read(lambda tx: tx.value(statement, *arguments))


async def revisions(cells):
    return [await rig.db.read(following.revision) for rig in cells]


def setting_status(status):
    return lambda tx: accounts.save(tx, {"ada": {"status": status}})


def removing(rig, name):
    return store_removal.remove(rig.db, name, partial(grid_changes.make, rig.db, long=True))


@asynccontextmanager
async def open_transaction(rig, work):
    """Runs the work, and commits it at the end."""
    done, go_on = asyncio.Event(), asyncio.Event()

    async def held(tx):
        await work(tx)
        await tx.flush()
        done.set()
        while not go_on.is_set():
            await tx.execute("SELECT pg_sleep(0.02)")

    running = asyncio.create_task(rig.db.run(held))
    await asyncio.wait_for(done.wait(), 10)
    try:
        yield
    finally:
        go_on.set()
        await running


async def still_waits(task, seconds=0.7):
    return not (await asyncio.wait([task], timeout=seconds))[0]


async def test_every_kind_of_change_reaches_all_cells_from_any(cells):
    async def work(tx):
        await accounts.save(tx, {"bob": {"email": "b'\"\\@ö", "share": 0.1}})
        await scopes.add(tx, "bob", "bob")
        await limits.set_limits(tx, {("bob", "A"): 2**62 + 1})
        await settings.change(tx, {"erasure.window": "5d"})
        await stores.save(tx, {"T": {"url": "https://localhost:1/t/", "tape": True, "attributes": {"tier": "1"}}})
        await stores.schedule_downtime(tx, "B", datetime(2090, 1, 1, tzinfo=UTC), None)
        await subscriptions.add(tx, 1, "raw", filter={}, rules=[Template(copies=1, rse_expression="A")])
        await draining.start(tx, "C", None, move_rules=True, dead=False)
        return "done"

    [before, *_] = await revisions(cells)
    assert await grid_changes.make(cells[2].db, work) == "done"
    assert await revisions(cells) == [before + 1] * 3 and await comparison.differences(cells[1].db) == []
    assert cells[1].store("T").tape and cells[1].store("B").downtimes == cells[0].store("B").downtimes != ()
    await change_grid(cells, lambda tx: limits.remove(tx, "bob", "A"))
    await change_grid(cells, lambda tx: draining.cancel(tx, "C"))
    assert await value(cells[2], "SELECT count(*) FROM drains") == 0


async def test_the_comparison_finds_what_differs(cells):
    async def unseen(statement):
        await cells[1].db.run(lambda tx: tx.connection.execute(f"SET LOCAL kestrel.following = on; {statement}"))

    await unseen("UPDATE stores SET capacity = 1 WHERE name = 'A'; UPDATE scopes SET name = 'u'")
    assert await comparison.differences(cells[0].db) == [
        "Cell 1 lacks scopes t.",
        "Cell 1 alone has scopes u.",
        "Cell 1 has another capacity in stores 1.",
    ]
    await unseen("UPDATE stores SET capacity = NULL; UPDATE scopes SET name = 't'")


@pytest.mark.parametrize(
    "statement",
    ["UPDATE stores SET marker = NULL", "INSERT INTO accounts (name) VALUES ('x')", "DELETE FROM limits"],
)
async def test_only_cell_0_writes_what_is_copied(cells, statement):
    with pytest.raises(asyncpg.PostgresError, match="only cell 0 may change"):
        await sql(cells[1], statement)


async def test_only_cell_0_has_its_own_tables(cells):
    with pytest.raises(asyncpg.CheckViolationError, match="in_cell_0"):
        await sql(cells[1], "INSERT INTO identities (name) VALUES ('x')")
    await cells[1].db.run(lambda tx: dark.note_refusal(tx, 1))
    assert await value(cells[0], "SELECT store FROM refused_registrations") == 1


async def test_what_is_local_makes_no_revision_and_outlasts_a_change(cells):
    before = await revisions(cells)
    for rig in cells[:2]:
        await rig.db.run(lambda tx: health.trip(tx, 1, health.Direction.BOTH, "down"))
        await rig.db.run(lambda tx: health.mark_full(tx, 1, 5))
        reading = space_reports.Reading(rig.store("A"), FreeSpace(100, await rig.db.read(lambda tx: tx.now())))
        await rig.db.run(partial(space_reports.note, readings=[reading], ours={}))
        await sql(rig, long_checks.SQL.begin, "check.following")
    assert await revisions(cells) == before
    await change_grid(cells, lambda tx: stores.change(tx, "A", max_inbound=7))
    seen = [
        (one.max_inbound, one.sickness, one.full_with, one.reported_capacity) for one in (r.store("A") for r in cells)
    ]
    assert seen == [(7, "down", 5, 100), (7, "down", 5, 100), (7, None, None, None)]
    await change_grid(cells, lambda tx: stores.change(tx, "A", space_report="none"))
    assert cells[1].store("A").reported_capacity is None


async def test_a_marker_that_any_cell_makes_is_noted_in_cell_0(postgres_server, cells):
    await change_grid(cells, "UPDATE stores SET marker = NULL WHERE name = 'A'")
    async with away(postgres_server, cells[1]):
        await mark_new_stores(cells[2].context)
    assert cells[2].store("A").marker == await value(cells[0], "SELECT marker FROM stores WHERE name = 'A'") is not None


async def test_a_cell_that_is_away_is_named_and_its_steward_catches_it_up(postgres_server, cells, impatient):
    async with away(postgres_server, cells[1]):
        for _ in range(2):  # The repeat changes nothing, and must not pass for done.
            with pytest.raises(ServiceUnavailable, match="has not reached cell 1") as refusal:
                await change_store(cells[0], "A", capacity=9)
        assert refusal.value.details == {"cell": 1}
        assert await value(cells[2], "SELECT capacity FROM stores WHERE name = 'A'") == 9
    async with cells[1].running(steward):
        await eventually(lambda: value(cells[1], "SELECT capacity FROM stores WHERE name = 'A'"), 10)


async def test_each_cell_moves_its_own_rules_off_a_store_that_has_drifted(cells):
    await change_grid(cells, """UPDATE stores SET attributes = '{"zone": "x"}' WHERE name = 'A'""")
    await cells[2].upload("f", "A")
    await cells[2].add_rule("f", "zone=x")
    await cells[2].evaluate()
    await change_grid(cells, lambda tx: stores.save(tx, {"A": {"attributes": {}}, "B": {"attributes": {"zone": "x"}}}))
    await evaluate_all(cells[2])
    assert await locked_at(cells[2], "f") == "B"


async def test_a_drain_has_its_passes_in_each_cell_and_new_orders_start_them_anew(cells):
    await cells[1].upload("f", "A")
    await change_grid(cells, lambda tx: draining.start(tx, "A", "B", move_rules=False, dead=False))

    async def emptied(rig):
        await evaluate_all(rig)
        await draining.advance(rig.db)
        return await value(rig, "SELECT emptied FROM drains")

    assert [await emptied(rig) for rig in cells] == [True, False, True]
    assert await value(cells[1], "SELECT count(*) FROM drain_moves") == 1
    await change_grid(cells, lambda tx: draining.start(tx, "A", "C", move_rules=False, dead=False))
    for rig in cells:
        assert await sql(rig, "SELECT destination, emptied, after_file FROM drains") == [("C", False, 0)]


async def test_each_cell_applies_a_subscription_by_its_own_cursors(cells):
    async def matched():
        while await evaluator.apply_subscriptions(cells[2].db):
            pass
        return [name for (name,) in await sql(cells[2], "SELECT name FROM rules JOIN dids d ON d.id = did ORDER BY 1")]

    def changing(**fields):
        async def work(tx):
            await subscriptions.change(tx, await subscriptions.take(tx, 1, "all"), **fields)

        return change_grid(cells, work)

    await cells[2].create("old")
    rules = [Template(copies=1, rse_expression="A")]
    await change_grid(cells, lambda tx: subscriptions.add(tx, 1, "all", filter={}, rules=rules))
    await cells[2].create("new")
    assert await matched() == ["new"]
    await changing(active=False)
    await cells[2].create("unwanted")
    await changing(active=True)
    assert await matched() == ["new"]
    await changing(retroactive=True)
    assert await matched() == ["new", "old", "unwanted"]


async def test_a_cell_that_leaps_applies_a_new_subscription_to_its_existing_data(cells):
    await cells[2].create("old")
    fields = {"filter": {}, "rules": [Template(copies=1, rse_expression="A")], "retroactive": True}
    await cells[0].db.run(lambda tx: subscriptions.add(tx, 1, "all", **fields))
    wanted = await cells[0].db.read(copying.export)
    await cells[2].db.run(partial(following.leap_to, wanted=wanted))
    while await evaluator.apply_subscriptions(cells[2].db):
        pass
    assert await value(cells[2], "SELECT count(*) FROM rules") == 1


async def test_a_copied_moment_is_as_far_off_by_each_cells_clock(cells):
    await cells[1].advance(timedelta(days=30))
    await cells[0].advance(timedelta(days=10))
    fields = {"filter": {}, "rules": [Template(copies=1, rse_expression="A")], "lifetime": timedelta(days=1)}
    await change_grid(cells, lambda tx: subscriptions.add(tx, 1, "brief", **fields))
    for rig in cells:
        remaining = await value(rig, "SELECT expires_at - catalogue_now() FROM subscriptions")
        assert timedelta(hours=23, minutes=59) < remaining <= timedelta(days=1)
    await cells[1].advance(timedelta(days=2))
    await change_grid(cells, "UPDATE subscriptions SET comment = 'no new lease of life'")
    to_come = "SELECT count(*) FROM subscriptions WHERE expires_at > catalogue_now()"
    assert [await value(rig, to_come) for rig in cells] == [1, 0, 1]
    assert [await value(rig, "SELECT count(*) FROM live_subscriptions") for rig in cells] == [1, 1, 1]  # As in cell 0.


async def test_each_cell_remembers_that_its_delete_tokens_had_a_longer_life(cells):
    await cells[1].upload("f", "A")
    before = await cells[1].db.read(settings.token_life)
    await cells[0].set("deletion.token_life", "5s")
    assert await cells[1].db.read(settings.token_life) == before > timedelta(seconds=5)


async def test_a_new_limit_waits_for_a_charge_that_was_judged_without_it(cells):
    await cells[1].upload("g", "A")
    async with open_transaction(cells[1], planning.keep_grid):
        limiting = asyncio.create_task(cells[0].set_quota("*", 1))
        assert await still_waits(limiting)
    await limiting
    with pytest.raises(InsufficientAccountLimit):
        await cells[1].add_rule("g", "B")


async def test_an_order_lapses_if_its_right_was_lost_and_given_back_before_the_cell_followed(cells):
    await cells[1].create("before")
    await cells[1].create("after")
    await erase(cells[1], "before", Author(1))
    for status in ("suspended", "active"):
        await cells[0].db.run(setting_status(status))
    await following.keep_up(cells[1].db)
    await erase(cells[1], "after", Author(1))
    await expire(cells[1])
    assert await sql(cells[1], "SELECT name FROM erasures JOIN dids ON id = did") == [("after",)]


@pytest.mark.parametrize("given_back", [False, True])
async def test_an_order_that_commits_after_its_scope_has_changed_hands_lapses(cells, given_back):
    bob = Author(await new_account(cells[0], "bob", {"*": None}))
    await cells[1].create("d")
    await change_grid(cells, lambda tx: scopes.assign(tx, {"t": "bob"}))
    async with open_transaction(cells[1], lambda tx: erasures.erase(tx, did("d"), bob)):
        for owner in ["ada", "bob"][: 1 + given_back]:
            await change_grid(cells, partial(scopes.assign, wanted={"t": owner}))
        assert await value(cells[1], "SELECT count(*) FROM keeper_walks")
        await expire(cells[1])  # Its first review cannot see the order.
    assert len(await under_way(cells[1])) == 1
    await pass_time(cells[1], 2)
    await expire(cells[1])
    assert await under_way(cells[1]) == []


async def test_an_order_and_a_right_compare_alike_however_many_serials_each_cell_has_drawn(cells, monkeypatch):
    async def amid_other_orders(tx, run, write=following.write):
        await tx.execute("SELECT next_serial() FROM generate_series(1, 100 * $1::int)", tx.grid.cell)
        await write(tx, run)

    monkeypatch.setattr(following, "write", amid_other_orders)
    await sql(cells[2], "SELECT setval('orders_and_rights', 5000000)")
    earlier = await value(cells[2], "SELECT next_serial()")
    for status in ("suspended", "active"):
        await change_grid(cells, setting_status(status))
    later = await value(cells[1], "SELECT next_serial()")
    [right] = {await value(rig, "SELECT serial FROM rights_given") for rig in cells}
    assert earlier < right < later


@pytest.mark.parametrize("lost_since", [False, True])
@pytest.mark.parametrize("busy", [1, 2])
async def test_an_order_stands_or_lapses_in_home_and_part_alike(cells, busy, lost_since):
    async def suspend_for_a_while():
        for status in ("suspended", "active"):
            await change_grid(cells, setting_status(status))

    world = World(cells)
    await world.create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=2)
    await sql(cells[busy], "SELECT setval('orders_and_rights', 5000)")
    await suspend_for_a_while()
    await world.erase("d")
    _, home, part = await world.sql("SELECT serial FROM erasures")
    assert home == part != []
    if lost_since:
        await suspend_for_a_while()
    for _ in range(3):
        await world.evaluate()
        await world.advance(2 * world.db.grid[ERASURE_WINDOW])
        await world.expire()
    assert [await world.exists(name) for name in "df"] == [lost_since] * 2


@pytest.mark.parametrize("busy", [0, 1, 2])
@pytest.mark.parametrize("subject", ["d", "f"])
async def test_an_order_ends_a_rule_that_was_given_to_its_account_before(cells, subject, busy):
    async def giving(tx, account):
        await revision.revise(tx, await rules.take(tx, rule, Author(1, admin=True)), account=account)

    world = World(cells)
    bob = await new_account(cells[0], "bob", {"*": None})
    await change_grid(cells, setting_status("active"))
    await world.create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=2)
    rule = await world.add_rule(subject, "A")
    await sql(cells[busy], "SELECT setval('orders_and_rights', 5000)")
    revisions = await world.sql("SELECT revision FROM this_cell")
    for account in bob, world.author.account:
        await world.change_rule(rule, partial(giving, account=account))
    assert (await world.erase(subject)).ended_rules == [rule.hex]
    assert await world.sql("SELECT revision FROM this_cell") == revisions
    assert await world.sql("SELECT id FROM rules WHERE NOT ended") == [[]] * 3


async def test_what_a_cell_numbers_after_a_crossing_is_later_than_the_order_that_it_brought(cells):
    async def ordering(tx):
        await tx.at(1), await tx.at(2)
        tx.crossing.subjects.add(1)
        return await (await tx.at(2)).value("SELECT next_serial()")

    await sql(cells[2], "SELECT setval('orders_and_rights', 50000)")
    order = await cells[0].db.run(ordering)
    assert min([await value(rig, "SELECT next_serial()") for rig in cells]) > order


async def test_a_crossing_waits_until_its_cells_have_one_revision(cells):
    await cells[0].db.run(lambda tx: stores.change(tx, "A", capacity=9))
    await following.keep_up(cells[1].db)

    async def look(tx):
        return [(await tx.at(cell)).grid.store_named("A").capacity for cell in (1, 2)]

    crossing = asyncio.create_task(cells[1].db.run(look))
    assert await still_waits(crossing)
    async with cells[2].running(steward):
        assert await crossing == [9, 9]


async def test_a_new_url_is_in_all_cells_or_in_none(postgres_server, cells, impatient):
    moved = partial(stores.change, name="A", url="https://localhost:1/moved/")
    with pytest.raises(asyncpg.PostgresError, match="only in all cells at once"):
        await cells[0].db.run(moved)
    async with away(postgres_server, cells[2]):
        with pytest.raises(ServiceUnavailable, match="Cell 2 is not answering"):
            await change_grid(cells, moved)
        with pytest.raises(ServiceUnavailable, match="has not reached cell 2"):  # A new store is no crossing.
            await change_grid(cells, lambda tx: stores.save(tx, {"T": {"url": "https://localhost:1/t/", "tape": True}}))
    urls = "SELECT count(*) FROM stores WHERE url LIKE '%/moved/'"
    assert [await value(rig, urls) for rig in cells] == [0, 0, 0]
    async with cells[2].running(steward):
        await cells[0].db.run(partial(grid_changes.whole, work=moved))
    assert [await value(rig, urls) for rig in cells] == [1, 1, 1]


async def test_a_store_that_any_cell_uses_stays_as_it_is(cells):
    await cells[2].upload("f", "A")
    with pytest.raises(UnsupportedOperation, match="holds 1 replicas"):
        await change_store(cells[0], "A", tape=True)
    with pytest.raises(UnsupportedOperation, match="still in use"):
        await removing(cells[0], "A")
    assert not await value(cells[0], "SELECT bool_or(draining OR tape) FROM stores")


async def test_a_store_is_removed_from_all_cells(cells):
    await cells[0].set_quota("C", 5)
    await change_grid(cells, lambda tx: draining.start(tx, "C", "B", move_rules=True, dead=False))
    await sql(cells[2], "INSERT INTO suspicions (file, store) VALUES (1, 3)")
    await removing(cells[1], "C")
    for rig in cells:
        assert await sql(rig, "SELECT name, heirs FROM former_stores") == [("C", "B")]
        assert await value(rig, "SELECT (SELECT count(*) FROM stores) + (SELECT count(*) FROM suspicions)") == 2


def starting_upload(store):
    return lambda tx: uploads.start(tx, [uploads.Upload(did("late"), 1, 1, store, Author(1))])


async def test_a_store_stays_if_an_upload_that_saw_it_open_commits_late(cells):
    await cells[0].set_quota("*", 1000)  # An upload without a limit would keep the grid from changing.
    await lending.anew(cells[0].db)  # Or its commit would fail, and it would run again on the new grid.
    async with open_transaction(cells[2], starting_upload("C")):
        removal = asyncio.create_task(removing(cells[0], "C"))
        await eventually(lambda: value(cells[2], "SELECT draining FROM stores WHERE name = 'C'"), 10)
        assert await still_waits(removal)
    with pytest.raises(UnsupportedOperation, match="still in use"):
        await removal


async def test_a_store_stays_if_a_cell_registers_there_as_it_is_removed(cells):
    """A registration may be at a store that is closed, so it may begin after the removal's wait."""
    await cells[0].set_quota("*", 1000)
    await lending.anew(cells[0].db)
    store, steps = cells[2].store("C"), []

    async def register(tx):
        await stores.keep(tx, store)
        tx.grid = grid
        await starting_upload("C")(tx)

    async def write(work):
        if not steps:
            return steps.append(await grid_changes.make(cells[0].db, work, long=True))
        async with open_transaction(cells[2], register):
            removal = asyncio.create_task(grid_changes.make(cells[0].db, work, long=True))
            assert await still_waits(removal)
        return await removal

    grid = cells[2].db.grid
    with pytest.raises(UnsupportedOperation, match="still in use"):
        await store_removal.remove(cells[0].db, "C", write)


async def test_a_registration_that_comes_after_the_removal_is_refused(cells):
    store, late = cells[2].store("C"), []

    async def register():
        late.append(asyncio.create_task(cells[2].db.run(partial(stores.keep, store=store))))
        assert await still_waits(late[0])

    await change_store(cells[0], "C", draining=True)
    with after("leader committed", register):
        await change_grid(cells, partial(store_removal._remove, name="C", this_try=None))
    with pytest.raises(UnsupportedOperation, match="was removed"):
        await late[0]


@pytest.mark.parametrize("fate", ["killed", "paused", "slow"])
async def test_a_follower_that_stops_half_way_leaves_nothing_and_another_finishes(cells, monkeypatch, fate):
    for site in "xyz":
        await cells[0].db.run(partial(stores.change_attributes, name="A", values={"site": site}))
    before, write, half_way, go_on = (await revisions(cells))[1], following.write, asyncio.Event(), asyncio.Event()

    async def stopping(tx, run):
        await write(tx, run)
        if run[0].revision == before + 2 and not half_way.is_set():
            half_way.set()
            await go_on.wait()

    monkeypatch.setattr(following, "write", stopping)
    first = asyncio.create_task(following.keep_up(cells[1].db))
    await half_way.wait()
    assert (await revisions(cells))[1] == before
    second = asyncio.create_task(following.keep_up(cells[0].db.cell(1)))
    assert await still_waits(second, 0.1 if fate == "slow" else 0.5)
    if fate == "killed":
        first.cancel()
    elif fate == "slow":
        go_on.set()
    await second
    go_on.set()
    await asyncio.wait([first])
    assert first.cancelled() if fate == "killed" else first.result() is None
    assert await sql(cells[1], "SELECT attributes ->> 'site' FROM drifts ORDER BY id") == [(None,), ("x",), ("y",)]


async def test_a_follower_with_an_old_page_changes_nothing(cells):
    [before, *_] = await revisions(cells)
    await cells[0].db.run(lambda tx: stores.change(tx, "A", capacity=1))
    page = await cells[0].db.read(partial(following.changes, start=before + 1))

    async def overtaken(tx):
        if tx.grid.revision == before:
            await change_store(cells[0], "A", capacity=2)
        await following._unless_overtaken(tx, page)

    await cells[1].db.run(overtaken)
    assert await value(cells[1], "SELECT capacity FROM stores WHERE name = 'A'") == 2


async def test_changes_from_all_cells_at_once_arrive_in_one_order(cells):
    async def changing(rig):
        for _ in range(8):
            await grid_changes.make(rig.db, lambda tx: tx.execute("UPDATE accounts SET share = share + 1"))
            await grid_changes.make(rig.db, lambda tx: tx.execute("UPDATE stores SET max_inbound = max_inbound + 1"))

    await asyncio.gather(*map(changing, cells))
    for rig in cells:
        assert await sql(rig, "SELECT DISTINCT share, max_inbound FROM accounts, stores") == [(25, 224)]


@pytest.mark.parametrize("cell", [0, 2])
async def test_no_queue_forms_behind_a_prepared_share_of_the_drift_lock(cells, cell):
    await cells[cell].upload("f", "A")
    changing = []

    async def planned(tx):
        await planning.keep_grid(await tx.at(cell))

    async def meanwhile():
        changing.append(asyncio.create_task(change_store(cells[0], "B", attributes={"zone": "x"})))
        waits = "SELECT true FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = (0, 3) AND NOT granted"
        await eventually(lambda: value(cells[cell], waits), 2)
        await asyncio.wait_for(cells[cell].add_rule("f", "C"), 1.5)
        assert not changing[0].done()

    with after("all prepared", meanwhile):
        await cells[1].db.run(writing(0, 2, then=planned))
    await changing[0]


async def test_following_costs_what_the_change_does_and_not_what_the_grid_has(cells, monkeypatch):
    async def grow(tx):
        await accounts.save(tx, {f"user{n}": {} for n in range(4000)})
        await stores.save(tx, {f"S{n}": {"url": f"https://localhost:1/{n}/", "capacity": n + 1} for n in range(1000)})

    async def counted(tx, page):
        before = await tx.value(rows_read)
        await apply(tx, page)
        read.append(await tx.value(rows_read) - before)

    await change_grid(cells, grow)
    rows_read = "SELECT sum(seq_tup_read + coalesce(idx_tup_fetch, 0)) FROM pg_stat_xact_user_tables"
    apply, read, known = following.apply, [], [rig.db.grid.stores for rig in cells]
    monkeypatch.setattr(following, "apply", counted)
    await change_grid(cells, lambda tx: limits.set_limits(tx, {("user7", "A"): 5}))
    await change_grid(cells, lambda tx: accounts.save(tx, {"user7": {"status": "suspended"}}))
    assert all(rig.db.grid.stores is then for rig, then in zip(cells, known, strict=True)), "no store is read again"
    await change_store(cells[0], "S7", attributes={"zone": "x"})
    assert len(read) == 6 and max(read) < 50


async def test_old_changes_go_once_every_cell_has_them(cells):
    await change_store(cells[0], "A", capacity=1)
    await cells[0].db.run(lambda tx: stores.change(tx, "A", capacity=2))
    await following.trim(cells[0].db)
    assert await value(cells[0], "SELECT count(DISTINCT revision) FROM grid_changes") > 1
    await cells[0].advance(following.KEPT_FOR + timedelta(hours=1))
    await following.trim(cells[0].db)
    assert await sql(cells[0], "SELECT becomes -> 'capacity' FROM grid_changes") == [(2,)]


async def test_a_cell_takes_the_whole_grid_where_changes_are_missing(cells):
    await cells[0].db.run(lambda tx: stores.change(tx, "A", capacity=2))
    await cells[0].db.run(lambda tx: stores.save(tx, {"T": {"url": "https://localhost:1/t/", "tape": True}}))
    await sql(cells[0], "DELETE FROM limits")
    await sql(cells[0], "DELETE FROM grid_changes")
    for rig in cells:
        await following.keep_up(rig.db)
        assert await value(rig, "SELECT capacity FROM stores WHERE name = 'A'") == 2
    assert not await comparison.differences(cells[0].db)


async def test_a_cell_follows_no_grid_that_went_back(cells):
    [latest, *_] = await revisions(cells)
    await sql(cells[1], "UPDATE this_cell SET revision = $1", latest + 1)
    with pytest.raises(Conflict, match="later grid than cell 0"):
        await following.keep_up(cells[1].db)
    await sql(cells[1], "UPDATE this_cell SET revision = $1", latest)


@pytest.mark.parametrize("leaps", [False, True], ids=["by the log", "by a leap"])
async def test_a_readdressed_cell_takes_no_old_address_from_cell_0(cells, leaps):
    first, moved = cells[:2]
    listed = "SELECT array_agg(servers ORDER BY id) FROM cells"
    old = await value(first, listed)
    new = [old[0], f"{old[1]},{old[1]}", *old[2:]]
    births = await first.db.run(
        lambda tx: tx.value("UPDATE cells SET births = NOT births WHERE id = 1 RETURNING births")
    )
    await moved.db.run(lambda tx: tx.value(_READDRESS, 1, new))
    if leaps:
        await first.db.run(lambda tx: tx.execute("DELETE FROM grid_changes"))
    await following.keep_up(moved.db)
    assert await value(moved, "SELECT births FROM cells WHERE id = 1") is births
    assert await value(moved, listed) == new
    await moved.db.run(lambda tx: tx.value(_READDRESS, 2, old))
