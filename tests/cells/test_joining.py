"""An empty database becomes a cell."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest

from kestrel.catalogue.cells import comparison, grid_changes, joining
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import stores
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts
from kestrel.model.cells import home_of
from kestrel.model.errors import Conflict, InvalidObject
from tests.support.cells import cell_at, running_cells
from tests.support.database import fresh_database, migrate_quickly
from tests.support.orders import erase
from tests.support.rig import Rig
from tests.support.rule_steps import change_store, expire, sql


class Killed(Exception):
    pass


@pytest.fixture
async def first(postgres_server, tmp_path):
    async with running_cells(postgres_server, tmp_path, 1) as [rig]:
        yield rig


@pytest.fixture
async def new(postgres_server, first):
    with fresh_database(postgres_server) as url:
        await migrate_quickly(url)
        rig = Rig(replace(first.config, database_url=url), first.sites)
        yield rig
        await rig.context.close()


def joining_as(number, first, new):
    return joining.join(first.db, cell_at(0, first.config.database_url), cell_at(number, new.config.database_url))


async def test_one_cell_logs_nothing_and_numbers_as_it_always_has(first):
    await change_store(first, "A", url="https://localhost:1/a/")
    assert await sql(first, "SELECT revision, (SELECT count(*) FROM grid_changes) FROM this_cell") == [(0, 0)]
    assert await sql(first, "SELECT next_serial(), currval('orders_and_rights')") == [(1, 1)]


@pytest.mark.parametrize("drawn", [7, 5 << 32])
async def test_a_catalogue_with_data_gains_a_cell_and_its_serials_still_compare(first, new, drawn):
    await sql(first, "SELECT setval('orders_and_rights', $1)", drawn)
    old = await first.upload("old", "A")
    for name in ("lapsed", "standing"):
        await first.create(name)
    await erase(first, "lapsed", Author(1))
    for status in ("suspended", "active"):
        await first.db.run(partial(accounts.save, changes={"ada": {"status": status}}))
    await erase(first, "standing", Author(1))
    await joining_as(5, first, new)
    assert await comparison.differences(first.db) == []
    file = await new.upload("new", "A")
    await new.add_rule("new", "B")
    [(rule,)] = await sql(new, "SELECT id FROM rules")
    assert (home_of(old.id), home_of(file.id), home_of(rule)) == (0, 5, 5)
    await expire(first)
    [(name, serial)] = await sql(first, "SELECT name, serial FROM erasures JOIN dids ON id = did")
    assert name == "standing" and await sql(new, "SELECT next_serial() > $1", serial) == [(True,)]
    for status in ("suspended", "active"):
        await grid_changes.make(new.db, partial(accounts.save, changes={"ada": {"status": status}}))
    await expire(first)
    assert await sql(first, "SELECT FROM erasures") == []


@pytest.mark.parametrize("committed", [False, True])
@pytest.mark.parametrize("step", range(4))
async def test_it_may_be_killed_at_any_step_while_the_grid_changes(first, new, monkeypatch, step, committed):
    run, count = Database.run, -1

    async def dying(db, work, **options):
        nonlocal count
        last = (count := count + 1) == step

        async def doomed(tx):
            await work(tx)
            if last and not committed:
                raise Killed

        await run(db, doomed, **options)
        if last:
            raise Killed

    with monkeypatch.context() as patched, pytest.raises(Killed):
        patched.setattr(Database, "run", dying)
        await joining_as(1, first, new)
    await asyncio.wait_for(first.db.run(lambda tx: stores.change(tx, "A", capacity=9)), 5)
    await joining_as(1, first, new)
    earlier = await new.create("earlier")
    await joining_as(1, first, new)
    assert await new.create("later") > earlier > 1 << 48
    assert await comparison.differences(first.db) == [] and list(new.db.grid.cells) == [0, 1]
    assert new.store("A").capacity == 9


async def test_a_change_that_began_while_there_was_one_cell_is_not_missed(first, new):
    written, go_on = asyncio.Event(), asyncio.Event()

    async def slowly(tx):
        await tx.execute("INSERT INTO scopes VALUES ('late', 1)")
        written.set()
        await go_on.wait()

    writing = asyncio.create_task(first.db.run(slowly))
    await written.wait()
    joined = asyncio.create_task(joining_as(1, first, new))
    assert not (await asyncio.wait([joined], timeout=1))[0]
    go_on.set()
    await asyncio.gather(writing, joined)
    assert await sql(new, "SELECT account FROM scopes WHERE name = 'late'") == [(1,)]


async def test_two_may_join_the_same_cell_at_once(first, new):
    await asyncio.gather(joining_as(1, first, new), joining_as(1, first, new))
    assert await comparison.differences(first.db) == [] and list(first.db.grid.cells) == [0, 1]


async def test_only_an_empty_database_with_a_free_number_joins(postgres_server, first, new):
    with pytest.raises(InvalidObject):
        await joining_as(0, first, new)
    with pytest.raises(Conflict, match="needs an empty one"):
        await joining_as(1, first, first)
    await sql(new, "INSERT INTO accounts (name) VALUES ('theirs')")
    with pytest.raises(Conflict, match="needs an empty one"):
        await joining_as(1, first, new)
    assert await sql(first, "SELECT FROM cells") == []
    await sql(new, "DELETE FROM accounts")
    await joining_as(1, first, new)
    with pytest.raises(Conflict, match="Cell 1 is the database"):
        await joining_as(2, first, new)
    with pytest.raises(Conflict, match="Cell 1 is the database"):
        await joining.join(first.db, first.db.grid.cells[0], first.db.grid.cells[1]._replace(database="other"))
    with pytest.raises(InvalidObject, match="through cell 0"):
        await joining_as(2, new, first)
