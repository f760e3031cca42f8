"""Which cell has a name."""

import asyncio
from contextlib import AsyncExitStack, contextmanager
from dataclasses import replace
from unittest.mock import patch
from uuid import UUID, uuid4

import asyncpg
import pytest

from kestrel.catalogue.db import database, directory
from kestrel.catalogue.db.directory import Directory
from kestrel.catalogue.lifecycle import collections, early_paths, spread_uploads, uploads
from kestrel.catalogue.names import claims, dids, homes
from kestrel.catalogue.policy import rule_homes, rules
from kestrel.decisions.files.births import Birth
from kestrel.model.cells import home_of
from kestrel.model.directory import mark_of, marked
from kestrel.model.errors import (
    AccessDenied,
    DataIdentifierAlreadyExists,
    DataIdentifierNotFound,
    InvalidObject,
    KestrelError,
    ServiceUnavailable,
    UnsupportedOperation,
)
from kestrel.model.files import DidKind
from tests.support.cells import change_grid, join, running_cells
from tests.support.deposed import deposed_primary
from tests.support.rig import Rig, did, eventually, only
from tests.support.world import World

X = did("x")
UNCLAIMED = {
    "dids": "INSERT INTO dids (scope, name, kind, owner, state) VALUES ('t', 'x', 'dataset', 1, 'registered')",
    "early_paths": "INSERT INTO early_paths VALUES ('t', 'x', 1, 1, 1, false, catalogue_now())",
    "stated_rules": "INSERT INTO stated_rules VALUES (gen_random_uuid(), nextval('dids_id_seq'))",
}


@pytest.fixture
async def growing(postgres_server, tmp_path):
    """Cell 0 alone, and a function that joins two more and returns all three."""
    async with AsyncExitStack() as stack:
        with patch("tests.support.cells.join"):
            rigs = await stack.enter_async_context(running_cells(postgres_server, tmp_path))

        async def grow(directories=()):
            await join([rig.db for rig in rigs], [rig.config.database_url for rig in rigs])
            roles = f"UPDATE cells SET births = true, directory = id = ANY(ARRAY{list(directories)}::int[])"
            await change_grid(rigs, roles)
            return rigs

        yield rigs[0], grow


@pytest.fixture
async def cells(growing):
    """All are open for births."""
    return await growing[1]()


@pytest.fixture
def colliding():
    """Every name has the same key."""
    with patch.object(directory, "key_of", lambda name: 7):
        yield


async def value(rig, statement):
    return await rig.db.run(lambda tx: tx.value(statement))


async def found(rig, *names):
    """The cell in which each is found."""
    entries = await homes.read(rig.db, list(map(did, names)), dids.find_part)
    return {name.name: home_of(entry.id) for name, entry in entries.items()}


async def upload(rig, *names, dataset=None):
    """As a route would, from any cell's process."""
    items = [uploads.Upload(did(name), 1, 1, "A", rig.author, dataset and did(dataset)) for name in names]
    return await spread_uploads.start(rig.db, items)


async def reserve(rig, name):
    return await rig.db.run(lambda tx: early_paths.reserve(tx, did(name), rig.store("A"), rig.author))


async def abandon(rig):
    await value(rig, "UPDATE dids SET state = 'abandoned' WHERE state = 'provisional'")


async def state(rig, name, id_, where="A"):
    request = replace(rig.request(name, where), uuid=id_)
    return only(await rig.db.run(lambda tx: rules.add(tx, [request])))


@contextmanager
def silent(rig, cell):
    """It takes connections, and never answers."""
    with (
        patch.object(pool := rig.db.cell(cell).pool, "_reach_primary", asyncio.Event().wait),
        patch.object(database, "CELL_PATIENCE", 0.3),
    ):
        pool.drop_idle()
        yield


async def test_one_cell_asks_nothing_and_has_no_triggers(growing):
    first, _ = growing
    with patch.object(Directory, "ask", None):
        only(await upload(first, "x"))
        await reserve(first, "y")
        assert (await first.add_rule("x", "A")).version == 4
        assert await found(first, "x", "z") == {"x": 0}
    assert await value(first, "SELECT count(*) FROM pg_trigger WHERE tgname IN ('won', 'vacated', 'given_up')") == 0


async def test_two_cells_claim_one_name_as_file_and_as_dataset(cells):
    async with cells[0].db.reach(0) as holder:  # Both claims wait behind a third, which comes to nothing.
        await holder.execute("SELECT fix_directory_cells(true)")
        await holder.execute(f"BEGIN; INSERT INTO directory VALUES ({directory.key_of(X)}, 0)")
        both = asyncio.gather(cells[1].start_upload("x", "A", b"1"), cells[2].create("x"), return_exceptions=True)
        await eventually(lambda: holder.fetchval("SELECT count(*) = 2 FROM pg_locks WHERE NOT granted"))
        await holder.execute("ROLLBACK")
    outcomes = await both
    [loser] = [cell for cell, outcome in enumerate(outcomes, 1) if isinstance(outcome, claims.Elsewhere)]
    assert await found(cells[loser], "x") == {"x": 3 - loser}
    assert await value(cells[loser], "SELECT count(*) FROM dids") == 0


async def test_an_early_path_takes_the_name(cells):
    await reserve(cells[1], "x")
    for attempt in (reserve(cells[2], "x"), cells[0].create("x")):
        with pytest.raises(claims.Elsewhere):
            await attempt


@pytest.mark.parametrize("table", UNCLAIMED)
async def test_the_tables_refuse_a_name_that_was_not_won(cells, table):
    async def work(tx):
        await claims.require(tx, [did(f"another-{tx.grid.cell}")])
        claims.present(tx, {X: tx.grid.cell})
        assert X not in tx.claimed
        await tx.execute(UNCLAIMED[table])

    for rig in cells:
        with patch.object(database, "PATIENCE", 0), pytest.raises(ServiceUnavailable, match="has not won"):
            await rig.db.run(work)


async def test_old_names_are_cell_0s_and_nothing_is_filled_in(growing):
    first, grow = growing
    await first.create("set")
    await reserve(first, "early")
    rule = await first.add_rule("set", "A")
    cells = await grow()
    assert await found(cells[2], "set", "none") == {"set": 0}
    assert await rule_homes.locate(cells[2].db, [rule, uuid4()]) == {rule: 0}
    taken, early, new = await upload(cells[2], "set", "early", "new")
    assert isinstance(taken, DataIdentifierAlreadyExists) and (home_of(early.file.id), home_of(new.file.id)) == (0, 1)
    assert await value(first, "SELECT count(*) FROM directory") == 1


@pytest.mark.parametrize(
    "going", ["UPDATE dids SET state = 'abandoned'", "DELETE FROM dids", "DELETE FROM early_paths"]
)
async def test_an_old_name_whose_row_goes_while_cell_0_relies_on_it_stays_cell_0s(growing, going):
    first, grow = growing
    await (reserve(first, "x") if "early" in going else first.start_upload("x", "A", b"1"))
    cells = await grow()
    relied_on = await homes.claim(first.db, [Birth(X)])
    await value(first, going)
    with pytest.raises(claims.Elsewhere):
        await cells[1].create("x")
    assert relied_on == {X: 0} and home_of(await first.create("x")) == 0


async def test_a_transaction_from_before_the_join_cannot_make_a_name_that_another_cell_has_won(growing):
    first, grow = growing

    async def slow(tx):
        if not tx.grid.cells:
            await tx.execute("SET LOCAL idle_in_transaction_session_timeout = 0")
            await (await grow())[1].create("x")
        await collections.create(tx, X, DidKind.DATASET, first.author)

    with patch("kestrel.catalogue.cells.joining._outlast_writers"), pytest.raises(claims.Elsewhere):
        await first.db.run(slow)
    assert await found(first, "x") == {"x": 1}


async def test_the_join_waits_for_a_name_that_is_being_made(growing):
    first, grow = growing
    joining = []

    async def slow(tx):
        await collections.create(tx, X, DidKind.DATASET, first.author)
        joining.append(asyncio.create_task(grow()))
        waits = "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'dids'::regclass AND NOT granted)"
        await eventually(lambda: tx.value(waits), timeout=15)

    await first.db.run(slow)
    with pytest.raises(claims.Elsewhere):
        await (await joining[0])[1].create("x")


async def test_a_process_that_has_not_heard_of_the_cells_finds_and_makes_names_in_them(growing):
    first, grow = growing
    stale = [Rig(first.config, first.sites) for _ in range(3)]
    try:
        for rig in stale:
            await rig.db.refresh_grid()
        cells = await grow()
        await cells[2].create("set")
        rule = await cells[2].add_rule("set", "A")
        assert await found(stale[0], "set") == {"set": 2}
        assert home_of(only(await upload(stale[1], "x", dataset="set")).file.id) == 2
        assert await rule_homes.locate(stale[2].db, [rule]) == {rule: 2}
    finally:
        for rig in stale:
            await rig.context.close()


async def test_colliding_keys_are_harmless(growing, colliding):
    first, grow = growing
    await first.create("old")
    await reserve(first, "early")
    cells = await grow()
    await cells[2].create("x")
    assert await found(cells[1], "x") == {"x": 2}
    assert not any(isinstance(one, KestrelError) for one in await upload(cells[1], "y", "early"))
    assert await found(cells[1], "old", "early", "y", "z") == {"old": 0, "early": 0, "y": 2}
    await state(first, "old", id_ := uuid4())
    assert await rule_homes.locate(cells[1].db, [id_, uuid4()]) == {id_: 0}


async def test_a_name_that_cannot_be_stored_is_not_found_and_spoils_no_batch(cells):
    await cells[1].create("x")
    assert await homes.locate(cells[2].db, [did("x\0"), did("\ud800"), X, did("é{,}\"'")]) == {X: 1}


async def test_a_cached_claim_that_was_lost_neither_hides_a_name_nor_makes_one(cells):
    await homes.claim(cells[1].db, [Birth(X), Birth(did("y"))])
    assert cells[1].db.directory.hints([X]) == {X: 1}
    await value(cells[0], "DELETE FROM directory")
    await cells[2].create("x")
    await cells[2].create("y")
    assert await found(cells[1], "x") == {"x": 2}
    with pytest.raises(claims.Elsewhere):
        await cells[1].create("y")


async def test_a_deposed_directory_or_cell_cannot_say_that_there_is_no_such_name(cells, postgres_server):
    await homes.claim(cells[0].db, [Birth(did("other"))])
    for cell, name in enumerate("xy"):
        for rig in cells:
            rig.db.cell(cell).pool.drop_idle()
        async with deposed_primary(postgres_server, cells[cell].db) as divert:
            await cells[1].create(name)
            divert(cells[0].db.cell(cell))
            assert await found(cells[0], name) == {name: 1}
            assert "borrow" not in vars(cells[0].db.cell(cell).pool)


async def test_an_abandoned_name_is_born_again_in_its_own_cell_whatever_its_dataset(cells, world):
    await cells[1].start_upload("x", "A", b"1")
    await abandon(cells[1])
    await world.create("set", cell=2)
    assert await found(cells[0], "x") == {}
    with pytest.raises(claims.Elsewhere):
        await cells[2].start_upload("x", "A", b"22", dataset="set")
    file = await world.upload("x", "A", dataset="set", cell=None)
    rule = await world.add_rule("set", "A")
    await world.evaluate()
    assert home_of(file.id) == 1 and (await world.progress(rule)).ok == 1


async def test_a_dataset_gets_a_part_where_its_file_is_born_and_only_for_a_sound_upload(cells, world):
    await world.create("set")
    await world.container("box")
    await change_grid(cells, "INSERT INTO accounts (name) VALUES ('bo')")
    await change_grid(cells, "INSERT INTO scopes VALUES ('b', 2)")
    sound = uploads.Upload(X, 1, 1, "A", world.author, did("set"))
    wrong = [replace(sound, dataset=did(name)) for name in ("none", "box")]
    wrong.append(replace(sound, did=X._replace(scope="b"), author=dids.Author(2)))
    refusals = await spread_uploads.start(cells[2].db, wrong)
    assert list(map(type, refusals)) == [DataIdentifierNotFound, UnsupportedOperation, AccessDenied]
    assert await world.sql("SELECT cell FROM parts") == [[], [], []]
    file = only(await spread_uploads.start(cells[2].db, [sound])).file
    assert (home_of(file.id), file.datasets) == (1, {world.ids["set"]})


async def test_a_part_in_cell_0_is_not_taken_for_an_old_name(cells, world):
    await world.create("set", cell=2)
    await world.upload("x", "A", dataset="set", cell=0)
    rule = await world.state(replace(world.request("set", "A"), uuid=uuid4()))
    assert await homes.locate(cells[1].db, [did("set"), rule]) == {did("set"): 2, rule: 2}
    assert home_of((await world.upload("y", "A", dataset="set", cell=None)).id) == 2
    await world.erase("set")
    await world.undo("set")
    assert await rule_homes.locate(cells[1].db, [rule]) == {rule: 2}
    await world.evaluate()
    assert (await world.progress(rule)).ok == 2


async def test_a_claim_whose_process_dies_leaves_the_name_usable(cells):
    async def dies(tx):
        await collections.create(tx, X, DidKind.DATASET, cells[2].author)
        raise asyncio.CancelledError

    with pytest.raises(asyncio.CancelledError):
        await cells[2].db.run(dies)
    assert await found(cells[0], "x") == {}
    assert home_of(only(await upload(cells[0], "x")).file.id) == 2


async def test_a_silent_directory_gives_503_and_stops_only_what_needs_it(cells):
    await cells[1].create("set")
    with silent(cells[1], 0), patch.object(directory, "DEADLINE", 0.2):
        for attempt in (found(cells[1], "none"), cells[1].create("x"), upload(cells[1], "x")):
            with pytest.raises(ServiceUnavailable, match="Cell 0 is not answering"):
                await attempt
        assert await found(cells[1], "set") == {"set": 1}
        await cells[1].add_rule("set", "A")
    assert await found(cells[1], "x") == {}


async def test_a_batch_takes_one_statement_for_each_directory_cell(growing):
    cells = await growing[1](directories=(1, 2))
    names = [f"{letter}.{n}" for letter in "abcdefghij" for n in range(5)]
    await homes.claim(cells[0].db, [Birth(X)])
    with patch.object(Directory, "_fenced", autospec=True, side_effect=Directory._fenced) as asked:
        assert not any(isinstance(one, KestrelError) for one in await upload(cells[0], *names))
    assert sorted(call.args[1] for call in asked.call_args_list) == [1, 2]
    assert (await found(cells[2], *names)).keys() == set(names)
    entries = [await value(rig, "SELECT count(*) FROM directory") for rig in cells]
    assert entries[0] == 0 and sum(entries) == 51
    with pytest.raises(asyncpg.CheckViolationError):
        await value(cells[0], "UPDATE cells SET directory = false WHERE id = 2")


async def test_a_catalogue_that_has_names_keeps_its_directory_in_cell_0(growing):
    first, grow = growing
    await first.create("x")
    with pytest.raises((asyncpg.CheckViolationError, KestrelError), match="empty"):
        await grow(directories=(1,))


async def test_hints_are_bounded(cells):
    names = [did(f"f{n}") for n in range(30)]
    with patch.object(directory, "MOST_HINTS", 10), patch.object(directory, "A_STATEMENT", 7):
        assert len(await homes.claim(cells[0].db, list(map(Birth, names)))) == 30
    assert list(cells[0].db.directory.hints(names)) == names[-10:]


async def test_random_births(cells):
    await cells[0].set("cells.births", "random")
    assert {home_of(one.file.id) for one in await upload(cells[0], *(f"f{n}" for n in range(90)))} == {0, 1, 2}


async def test_a_rule_id_that_a_cell_draws_names_it_and_needs_no_entry(cells):
    await cells[2].create("set")
    id_ = await cells[2].add_rule("set", "A")
    assert mark_of(id_) == 2 and await rule_homes.locate(cells[1].db, [id_]) == {id_: 2}
    assert await value(cells[0], "SELECT count(*) FROM directory") == 1
    await cells[1].create("other")
    with pytest.raises(InvalidObject, match="other data"):
        await state(cells[1], "other", UUID(id_.hex))


@pytest.mark.parametrize("seeming", [None, 0, 1, 2, 77])
async def test_a_clients_rule_id_is_found_and_used_once_whatever_it_looks_like(cells, seeming):
    id_ = uuid4() if seeming is None else UUID(marked(uuid4(), seeming).hex)
    await cells[1].create("one")
    await cells[2].create("two")
    with pytest.raises(KestrelError):  # Cell 1 wins the id, and makes no rule.
        await state(cells[1], "one", id_, where="A&B")
    assert await rule_homes.locate(cells[0].db, [id_]) == {}
    assert (await state(cells[2], "two", id_)).plan and not (await state(cells[2], "two", id_)).plan
    assert await rule_homes.locate(cells[0].db, [id_]) == {id_: 2}
    await cells[0].create("zero")
    for rig, name in ((cells[0], "zero"), (cells[1], "one")):
        with pytest.raises(InvalidObject, match="other data"):
            await state(rig, name, id_)


async def test_two_cells_state_rules_under_one_id_at_once(cells):
    id_, require = uuid4(), rule_homes.require
    await cells[1].create("one")
    await cells[2].create("two")
    await cells[0].db.directory.ask({id_: 1})

    async def overtaken(tx, ids):
        if tx.grid.cell == 2:  # It has seen that the id is free.
            await state(cells[1], "one", id_)
        await require(tx, ids)

    with patch.object(rule_homes, "require", overtaken), pytest.raises(InvalidObject, match="other data"):
        await state(cells[2], "two", id_)
    assert await rule_homes.locate(cells[0].db, [id_]) == {id_: 1}


@pytest.mark.parametrize("damage", ["DELETE FROM directory", "UPDATE directory SET cell = (cell + 1) % 3"])
async def test_the_check_finds_damage_in_a_directory_cell(growing, damage):
    world = World(await growing[1](directories=[1, 2]))
    for cell, name in enumerate("abcdefghijkl"):
        await world.create(name, cell=cell)
    assert not await world.breaches()
    damaged = await world.rig(2).db.run(lambda tx: tx.column(f"{damage} RETURNING key"))
    [breach] = await world.breaches()
    assert breach.breaches == len(damaged)
