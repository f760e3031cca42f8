"""Any cells go back to any moments of a random history. Once mended they agree, and the history goes on."""

import os
import random
import zlib
from contextlib import AsyncExitStack, closing, nullcontext
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from functools import partial
from unittest.mock import AsyncMock, Mock, patch
from urllib.parse import urlsplit

import pytest

from kestrel.catalogue.admin import handover
from kestrel.catalogue.cells import comparison, following, grid_changes, lending, setbacks
from kestrel.catalogue.db.across import Crossing
from kestrel.catalogue.db.database import Database, not_answering
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.lifecycle import collections, uploads
from kestrel.catalogue.names import claims, dids, homes
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import access, accounts
from kestrel.catalogue.policy import rules
from kestrel.catalogue.policy.shortfalls import Outlooks
from kestrel.catalogue.restoring import differences, mending, newer, refilling, replaced, reprieves, successors
from kestrel.daemons import evaluator
from kestrel.launcher.database.postgres import connected, with_database
from kestrel.launcher.restoring.recovery import _Recovery
from kestrel.model.directory import key_of
from kestrel.model.errors import Conflict, InsufficientAccountLimit, ServiceUnavailable, UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.names import Did, checked_did
from kestrel.model.rules import Grouping
from kestrel.model.settings import ERASURE_WINDOW
from tests.catalogue.test_enrolment import MEI, signs_in_as
from tests.cells.test_against_one import answer, seen
from tests.cells.test_waits import HOUR, NEARLY, WAIT, lifetime, rule
from tests.support.cells import cell_at, change_grid, running_cells
from tests.support.history import STORES, History, set_zone
from tests.support.rig import Rig, did, only
from tests.support.rule_steps import sql
from tests.support.world import World

SEEDS = range(*map(int, os.environ.get("KESTREL_SEEDS", "0 6").split()))
OF_CELL_0 = setbacks.Share(0, [0], None)
SHARED = """SELECT jsonb_build_array(name, c.open, e.stage,
    ARRAY(SELECT uuid FROM rules WHERE did = d.id AND NOT ended ORDER BY 1),
    ARRAY(SELECT parent FROM links WHERE child = d.id ORDER BY 1),
    ARRAY(SELECT file FROM contents WHERE dataset = d.id ORDER BY 1))
    FROM names d JOIN collections c USING (id) LEFT JOIN erasures e ON e.did = d.id"""


class Backups(AsyncExitStack):
    def __init__(self, server):
        super().__init__()
        self._server, self._taken = server, {}

    async def take(self, world, cell):
        url, reached = world.rigs[cell].config.database_url, await world.rigs[cell].db.read(Tx.wall)
        name = urlsplit(url).path[1:]
        async with connected(self._server.url()) as admin:
            await admin.execute("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = $1", name)
            await admin.execute(f"CREATE DATABASE {name}_b TEMPLATE {name}")
        self._taken[cell] = with_database(url, f"{name}_b"), reached

    async def put_back(self, world, fellows=()):
        """Returns the cells' URLs. Those that have a backup are closed."""
        urls = [self._taken.get(cell, [rig.config.database_url])[0] for cell, rig in enumerate(world.rigs)]
        for cell, url in enumerate(urls):
            with closing(Database(url)) as db:
                await db.run(partial(mending.note_places, cells=[cell_at(*each) for each in enumerate(urls)]))
                if cell in self._taken:
                    await db.run(partial(mending.close, fellows=fellows or self._taken, reached=self._taken[cell][1]))
        if 0 in self._taken:
            with mending.opened(urls[0]) as db:
                await mending.take_latest_grid(db, [cell_at(*each) for each in enumerate(urls)][1:])
        return urls

    async def restore(self, world):
        urls = await self.put_back(world)
        with mending.opened(urls[0]) as db:
            await mending.mend(db)
        rigs = [Rig(replace(world.rigs[0].config, database_url=url), world.rigs[0].sites) for url in urls]
        for rig in rigs:
            self.push_async_callback(rig.context.close)
            await rig.db.refresh_grid()
        restored = World(rigs)
        restored.ids = dict(world.ids)
        return restored


@pytest.fixture
async def backups(postgres_server, cells):
    async with Backups(postgres_server) as made:
        yield made


@pytest.mark.parametrize("seed", SEEDS)
async def test_cells_that_went_back_agree_again_and_the_others_lose_nothing(postgres_server, tmp_path, seed):
    luck, steps = random.Random(seed), iter(History(2000 + seed))
    back_to = {cell: luck.randrange(8, 60) for cell in luck.sample(range(3), 1 + seed % 3)}
    async with (
        running_cells(postgres_server, tmp_path, 3, {name: {} for name in STORES}) as rigs,
        Backups(postgres_server) as backups,
    ):
        await set_zone(world := World(rigs), "CD")
        for number, (what, act) in zip(range(60), steps, strict=False):
            for cell in (cell for cell in back_to if back_to[cell] == number):
                print("backup of", cell)
                await backups.take(world, cell)
            print(what, "->", await answer(act, world))
            await world.evaluate()
        had, world = await world.sql(SHARED), await backups.restore(world)
        assert not await world.differences() and not await comparison.differences(world.db)
        for cell, rows in enumerate(await world.sql(SHARED)):
            assert cell in back_to or [row for row in had[cell] if row not in rows] == []
        for cell, names in enumerate(await world.sql("SELECT name FROM dids d, this_cell c WHERE d.id >> 48 = c.id")):
            assert await homes.locate(world.db, map(did, names)) == dict.fromkeys(map(did, names), cell)
        for _, (what, act) in zip(range(25), steps, strict=False):
            await seen(world, set())
            print(what, "->", await answer(act, world))
        await seen(world, set())
        assert not await world.breaches()


async def test_a_home_gets_back_what_it_had_spread_and_gives_none_of_its_ids_out_again(cells, backups):
    await backups.take(world := World(cells), 1)
    await world.create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=2)
    rule = await world.add_rule("d", "A")
    world = await backups.restore(world)
    await world.evaluate()
    assert (await world.progress(rule)).ok == 1
    assert await world.create("e", cell=1) > await world.id_of("d")
    await world.attach("e", "f")
    await world.add_rule("e", "B")
    await world.evaluate()
    assert await world.locked_at("f") == {"A", "B"} and not await world.breaches()


@pytest.mark.parametrize("since", ["nothing", "a name", "a revision"])
async def test_a_cell_0_that_was_put_back_shows_by_another_cell_until_it_is_mended(cells, backups, since):
    async def is_behind(url, world):
        traces = await setbacks.traces(world.rigs[1].db, OF_CELL_0)
        with mending.opened(url) as first:
            return await first.read(partial(setbacks.lacks, theirs=traces))

    await (world := World(cells)).create("old", cell=1)
    await backups.take(world, 0)
    if since == "a name":
        await world.create("new", cell=1)
    elif since == "a revision":
        await change_grid(cells, "UPDATE accounts SET email = 'new'")
    assert not await is_behind(cells[0].config.database_url, world)
    assert await is_behind(url := backups._taken[0][0], world) == (since != "nothing")
    assert not await is_behind(url, await backups.restore(world))


REFUSED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="lost-cell-0-drops-members-silently")


@pytest.mark.parametrize(
    "since", [pytest.param("joined", marks=REFUSED), "suspended", "removed", "removed before the backup"]
)
async def test_an_account_that_cell_0_gets_back_is_still_that_of_whom_a_group_made_it_for(cells, backups, since):
    world, early = World(cells), since == "removed before the backup"
    if not early:
        await backups.take(world, 0)
    assert await change_grid(cells, partial(signs_in_as, person=MEI)) == "mei"
    if since == "suspended":
        await change_grid(cells, partial(accounts.change, name="mei", status="suspended"))
    elif since != "joined":
        await change_grid(cells, partial(access.remove_members, leaving=[(MEI.identity, "mei")]))
    if early:
        await backups.take(world, 0)
    world = await backups.restore(world)
    other = MEI._replace(identity=MEI.identity.replace("17", "18", 1))
    found = [await change_grid(world.rigs, partial(signs_in_as, person=one, account="mei")) for one in (MEI, other)]
    assert not await comparison.differences(world.db)
    if since == "joined" and found == [None, None]:
        pytest.fail("She is refused her own account.")
    assert found == ["mei" if since == "joined" else None, None]


async def test_a_lost_cell_0_does_not_let_in_whom_a_group_made_an_account_for_that_is_now_anothers(cells, backups):
    await backups.take(world := World(cells), 0)
    assert await change_grid(cells, partial(signs_in_as, person=MEI)) == "mei"
    await change_grid(cells, partial(access.add_members, wanted=[access.Membership("bob", "mei")]))
    await change_grid(cells, partial(access.remove_members, leaving=[(MEI.identity, "mei")]))
    world = await backups.restore(world)
    await change_grid(world.rigs, partial(accounts.change, name="mei", status="active"))
    assert await change_grid(world.rigs, partial(signs_in_as, person=MEI, account="mei")) is None


async def test_a_cell_that_is_of_a_time_that_a_restore_undid_does_not_pass_for_ahead_of_cell_0(cells, backups):
    for cell in range(3):
        await backups.take(world := World(cells), cell)
    await world.create("undone", cell=1)
    restored = await backups.restore(world)
    traces = await setbacks.traces(world.rigs[1].db, OF_CELL_0)
    assert traces.claims and not await restored.db.read(partial(setbacks.lacks, theirs=traces))


@pytest.mark.parametrize("added_again", [False, True])
async def test_a_cell_0_that_went_back_keeps_a_removed_store_that_it_uses(cells, backups, added_again):
    await (world := World(cells)).upload("f", "B")
    await backups.take(world, 0)
    was = world.db.grid.store_named("B")
    await cells[0].db.run(lambda tx: tx.connection.execute("TRUNCATE dids, rules, counters, store_rules CASCADE"))
    await change_grid(cells, "UPDATE stores SET draining = true, heirs = 'A', heirs_at = now() WHERE name = 'B'")
    await store_removal.remove(world.db, "B", partial(change_grid, cells))
    if added_again:
        await change_grid(cells, f"INSERT INTO stores (name, url) VALUES ('B', '{was.url}')")
    world = await backups.restore(world)
    name, url = (f"B_FORMER_{was.id}", "") if added_again else ("B", was.url)
    for rig in world.rigs:
        store = rig.db.grid.stores[was.id]
        assert (store.name, store.url, store.draining, store.heirs) == (name, url, True, "A") and not rig.db.grid.former
    await world.evaluate()
    assert await world.exists("f") and not await comparison.differences(world.db) and not await world.breaches()


@pytest.mark.parametrize("grouping", [Grouping.ALL, Grouping.NONE])
async def test_rules_leave_a_removed_store_that_is_kept_under_another_name(cells, backups, grouping):
    await (world := World(cells)).create("d")
    await world.upload("f", "B", dataset="d")
    await world.add_rule("d", "B", grouping=grouping)
    await world.evaluate()
    await backups.take(world, 0)
    was = world.db.grid.store_named("B")
    await cells[0].db.run(lambda tx: tx.connection.execute("TRUNCATE dids, rules, counters, store_rules CASCADE"))
    await store_removal.remove(world.db, "B", partial(change_grid, cells))
    await change_grid(cells, f"INSERT INTO stores (name, url) VALUES ('B', '{was.url}')")
    world = await backups.restore(world)
    await world.evaluate()
    assert await world.locked_at("f") == {"B"}


async def make_again(world, name, cell=2):
    """As a directory that had gone back did under 0.5."""
    await world.db.run(lambda tx: tx.execute("DELETE FROM directory WHERE key = $1", key_of(did(name))))
    for rig in world.rigs:
        rig.db.directory.forget([did(name)])
    await world.create(name, cell=cell)
    assert await world.claim(name, cell) == cell


async def made_twice(cells, backups):
    """In cell 1, and then in cell 2. Returns what the mending says, and its cells."""
    await backups.take(world := World(cells), 0)
    await world.create("d", cell=1)
    await make_again(world, "d")
    urls = await backups.put_back(world)
    with mending.opened(urls[0]) as db:
        return await mending.mend(db), urls


async def test_a_name_that_was_made_twice_is_reported_and_keeps_no_cell_closed(cells, backups):
    hidden, urls = await made_twice(cells, backups)
    assert [one.name for one in hidden] == [str(did("d"))]
    with mending.opened(urls[0]) as db:
        assert not await db.read(mending.closure)
        winner = (await homes.locate(db, [did("d")]))[did("d")]  # The backup knows neither, so both claim it.
    names, [loser] = await World(cells).sql("SELECT name FROM dids"), {1, 2} - {winner}
    [id_] = (await World(cells).sql("SELECT id FROM dids"))[loser]
    assert (names[winner], names[loser]) == (["d"], [f"d.hidden-{id_:x}"])
    assert hidden[0].detail == f"it is now {did('d')}.hidden-{id_:x}"


async def with_a_hidden_dataset(cells, backups, threat, name="d"):
    """Cell 0 is backed up once the name has been made again. Also returns the first dataset's id."""
    first = await (world := World(cells)).create(name, cell=1)
    await world.upload("old", "A", dataset=name, cell=1)
    await world.spread(name, 0)
    own = await world.add_rule(name, "A")
    if threat == "lifetime":
        await lifetime(world)
    elif threat == "delete after":
        await world.set_lifetime(own, WAIT.total_seconds(), erases=True)
    elif threat:
        await world.erase(name)
    await world.evaluate()
    if threat == "erased":
        await world.advance(world.db.grid[ERASURE_WINDOW] + HOUR)
        await world.expire()
        assert not await world.exists(name)
    await make_again(world, name)
    await backups.take(world, 0)
    return world, first


async def datasets_named(world, name):
    found = [await rig.db.read(partial(dids.find_part, names=[did(name)])) for rig in world.rigs]
    return {entry.id for one in found for entry in one.values()}


@pytest.mark.parametrize("threat", ["lifetime", "delete after", "erasure"])
async def test_a_hidden_dataset_gets_another_name_so_no_upload_joins_it_and_it_erases_nothing(cells, backups, threat):
    world, first = await with_a_hidden_dataset(cells, backups, threat)
    world = await backups.restore(world)
    assert await datasets_named(world, "d") == {world.ids["d"]}
    assert await world.id_of(f"d.hidden-{first:x}") == first
    for cell in range(3):
        await world.upload(f"new{cell}", "A", dataset="d", cell=cell)
        assert (await world.file(f"new{cell}")).datasets == {world.ids["d"]}
    await world.evaluate()
    assert (await world.file("old")).datasets == {first} and await world.locked_at("old") == {"A"}
    assert not any(await world.sql("SELECT 1 FROM erasures UNION SELECT 1 FROM rules WHERE erases AND NOT ended"))
    assert not await world.breaches()


@pytest.mark.parametrize(("threat", "name"), [("erasure", "d"), ("delete after", "d" * 250)], ids=["short", "long"])
async def test_the_dataset_that_keeps_a_name_made_twice_erases_no_upload_for_the_other(cells, backups, threat, name):
    first = await (world := World(cells)).create(name, cell=1)
    await backups.take(world, 0)
    await world.upload("stray", "A", dataset=name, cell=1)
    await world.create("bystander", cell=1)
    for one in "bystander", name:
        await world.set_lifetime(await world.add_rule(one, "A"), WAIT.total_seconds(), erases=True)
    if threat == "erasure":
        await world.erase(name)
    await world.evaluate()
    await make_again(world, name)
    world = await backups.restore(world)
    assert await world.id_of(name) == first
    doomed = await world.sql("SELECT did FROM erasures UNION SELECT did FROM rules WHERE erases AND NOT ended")
    assert doomed == [[], [world.ids["bystander"]], []]
    await world.evaluate()
    assert await world.locked_at("stray") == {"A"} and not await world.breaches()


@pytest.mark.parametrize("name", ["d", "d" * 250], ids=["short", "long"])
async def test_a_backup_from_before_a_renaming_comes_to_the_same_name(postgres_server, cells, backups, name):
    world, first = await with_a_hidden_dataset(cells, backups, None, name)
    async with Backups(postgres_server) as older:
        await older.take(world, 1)
        await (world := await backups.restore(world)).upload("new", "A", dataset=name, cell=1)
        had = await world.sql("SELECT name FROM dids WHERE kind = 'dataset' ORDER BY id")
        world = await older.restore(world)
        assert await world.sql("SELECT name FROM dids WHERE kind = 'dataset' ORDER BY id") == had
        assert await world.id_of(checked_did(*did(had[1][0])).name) == first and not await world.breaches()


async def recover_members(world, url):
    """As `kestrel recover` does, from the replaced catalogue at that URL."""
    recovery = _Recovery(world.rig(0).context, await world.db.read(newer.account_ids))
    restore = Mock(since=datetime.fromtimestamp(0, UTC), first_serial=1)
    witnesses = Mock(restore=restore, after=lambda _: Mock(ask=AsyncMock(return_value=[])))
    async with replaced.opened(url) as old:
        await recovery._memberships(witnesses, False, restore, old)
    return recovery.result


@pytest.mark.parametrize("closed", [False, True])
async def test_a_lost_file_goes_back_into_the_renamed_dataset_that_had_it(cells, backups, closed):
    await (world := World(cells)).create("d", cell=1)
    await world.upload("f", "A", cell=0)
    await backups.take(world, 0)
    await make_again(world, "d")
    await world.attach("d", "f")
    if closed:
        await world.close("d")
    world = await backups.restore(world)
    assert not (await recover_members(world, cells[0].config.database_url)).failed
    assert (await world.file("f")).datasets == {world.ids["d"]} != {await world.id_of("d")}


async def test_the_files_of_a_lost_dataset_do_not_go_into_its_twin(cells, backups):
    first = await (world := World(cells)).create("d", cell=1)
    await world.upload("f", "A", cell=0)
    await backups.take(world, 0)
    await make_again(world, "d", cell=0)
    await world.attach("d", "f")
    world = await backups.restore(world)
    await recover_members(world, cells[0].config.database_url)
    assert first not in (await world.file("f")).datasets
    beside = await world.id_of(f"d.recovered-{world.ids['d']:x}")
    assert (await world.file("f")).datasets == {beside}
    assert not (await recover_members(world, cells[0].config.database_url)).attached
    assert (await world.file("f")).datasets == {beside} and not await world.breaches()


@pytest.mark.parametrize("meanwhile", ["nothing", "made again", "made again with a file", "erased"])
async def test_a_lost_dataset_is_recovered_once_and_into_no_other(cells, backups, meanwhile):
    world = World(cells)
    for name in "fg":
        await world.upload(name, "A", cell=0)
    await backups.take(world, 0)
    lost = await world.create("d", cell=0)
    await world.attach("d", "f", "g")
    world = await backups.restore(world)
    await world.create("takes-its-id", cell=0)
    other = meanwhile != "nothing" and await world.create("d", cell=0)
    if meanwhile == "made again with a file":
        await world.attach("d", "g")
    elif meanwhile == "erased":
        await world.erase("d")
        await world.advance(world.db.grid[ERASURE_WINDOW] + HOUR)
        await world.expire()
    for _ in range(2):
        assert not (await recover_members(world, cells[0].config.database_url)).failed
        own = await world.id_of(f"d.recovered-{lost:x}" if other else "d")
        assert (await world.file("f")).datasets == {own}
        assert (await world.file("g")).datasets == {other if "file" in meanwhile else own}
    assert not await world.breaches()


async def test_a_dataset_that_was_recovered_is_still_the_same_after_a_second_restore(postgres_server, cells, backups):
    world = World(cells)
    for name in "fg":
        await world.upload(name, "A", cell=0)
    await backups.take(world, 0)
    await world.create("d", cell=0)
    await world.attach("d", "f", "g")
    await (world := await backups.restore(world)).create("takes-its-id", cell=0)
    async with Backups(postgres_server) as again:
        await again.take(world, 0)
        await recover_members(world, cells[0].config.database_url)
        await sql(world.rig(0), f"DELETE FROM contents WHERE file = {world.ids['g']}")  # As if it had been cut short.
        urls = world.rig(0).config.database_url, cells[0].config.database_url
        await (world := await again.restore(world)).create("takes-another", cell=0)
        for url in urls:
            await recover_members(world, url)
        assert (await world.file("g")).datasets == {await world.id_of("d")}


async def test_a_file_that_is_refused_keeps_no_other_out_of_its_dataset(cells, backups, monkeypatch):
    await (world := World(cells)).create("d", cell=0)
    for name in "borrowed", "own":
        await world.upload(name, "A", cell=0)
    await backups.take(world, 0)
    await world.attach("d", "borrowed", "own")
    world, attach = await backups.restore(world), collections.attach

    async def owing(tx, requests):
        refusal = InsufficientAccountLimit("It may take no more of others' files.")
        return [refusal] if did("borrowed") in requests[0].children else await attach(tx, requests)

    monkeypatch.setattr(collections, "attach", owing)
    assert (await recover_members(world, cells[0].config.database_url)).failed.keys() == {str(did("d"))}
    assert [(await world.file(name)).datasets for name in ("borrowed", "own")] == [set(), {world.ids["d"]}]


@pytest.mark.parametrize(("erased", "live"), [(1, 2), (2, 1)])
async def test_a_live_dataset_wins_its_name_over_an_erased_one(cells, backups, monkeypatch, erased, live):
    await backups.take(world := World(cells), 0)
    await world.create("d", cell=erased)
    await world.erase("d")
    await world.advance(world.db.grid[ERASURE_WINDOW] + HOUR)
    await world.expire()
    await make_again(world, "d", cell=live)

    async def in_turn(works):
        return [await work for work in works]

    monkeypatch.setattr("kestrel.catalogue.restoring.made_twice.side_by_side", in_turn)
    world = await backups.restore(world)
    assert await world.id_of("d") == world.ids["d"]


async def test_an_erased_dataset_keeps_no_upload_from_the_one_that_got_its_name(cells, backups):
    world, _ = await with_a_hidden_dataset(cells, backups, "erased")
    await (world := await backups.restore(world)).upload("new", "A", dataset="d", cell=1)
    assert (await world.file("new")).datasets == {world.ids["d"]} and not await world.breaches()


async def test_a_cell_serves_nobody_until_all_that_go_back_with_it_have(cells, backups):
    await backups.take(world := World(cells), 1)
    urls = await backups.put_back(world, fellows=[1, 2])
    with mending.opened(urls[0]) as db, pytest.raises(Conflict, match="yet to be run for cell 2"):
        await mending.mend(db)
    with closing(Database(urls[1])) as db, pytest.raises(ServiceUnavailable, match="being restored"):
        await db.refresh_grid()


async def test_a_mending_goes_on_after_a_cell_was_away(cells, backups, monkeypatch):
    await backups.take(world := World(cells), 1)
    anew = lending.anew

    async def away_once(db):
        monkeypatch.setattr(lending, "anew", anew)
        raise not_answering(2)

    monkeypatch.setattr(lending, "anew", away_once)
    world = await backups.restore(world)
    assert lending.anew is anew and not await world.rigs[1].db.read(mending.closure)


async def test_a_closed_cell_follows_the_grid_while_it_is_mended(cells, backups, monkeypatch):
    await backups.take(world := World(cells), 1)
    anew = lending.anew

    async def after_a_change(db):
        await grid_changes.note(db, lambda tx: tx.execute("UPDATE accounts SET email = random()"))
        await anew(db)

    monkeypatch.setattr(lending, "anew", after_a_change)
    monkeypatch.setattr(mending, "TRIES", 1)
    assert not await comparison.differences((await backups.restore(world)).db)


async def test_a_claim_that_the_directory_has_lost_makes_no_second_name(cells, backups):
    await backups.take(world := World(cells), 0)
    held = await homes.ask(world.db, {did("x"): 1})  # By a process that is then frozen.
    world = await backups.restore(world)
    await world.create("x", cell=2)

    async def thawed(tx):
        claims.rely_on(tx, held)
        await collections.create(tx, did("x"), DidKind.DATASET, Author(1, admin=True))

    with pytest.raises(claims.Elsewhere):
        await world.rigs[1].db.run(thawed)


async def test_a_directory_cell_gets_the_names_of_cell_0_back(cells, backups):
    await change_grid(cells, "UPDATE cells SET directory = id = 2")
    await backups.take(world := World(cells), 2)
    await world.create("x", cell=0)
    world = await backups.restore(world)
    assert await homes.locate(world.db, [did("x")]) == {did("x"): 0}


@pytest.mark.parametrize("first", [0, 2], ids=["the home", "the part"])
async def test_a_crossing_that_one_cell_had_committed_when_its_leader_was_lost_is_in_all(cells, backups, first):
    await (world := World(cells)).create("d", cell=0)
    await world.upload("f", "A", dataset="d", cell=2)
    await backups.take(world, 1)

    async def close(tx):
        await tx.at(first)
        await collections.set_status(await tx.at(0), did("d"), Author(1, admin=True), open=False)

    async def commit_one(crossing):
        await crossing._commit(first)
        raise RuntimeError("It has died.")

    with patch.object(Crossing, "commit", commit_one), pytest.raises(RuntimeError):
        await world.rigs[1].db.run(close)
    world = await backups.restore(world)
    assert await world.sql("SELECT open FROM collections") == [[False], [], [False]]
    assert not await world.breaches()


@pytest.mark.parametrize("closed_first", [True, False])
async def test_a_lost_file_goes_back_into_a_dataset_only_if_that_was_closed_with_it(cells, backups, closed_first):
    await (world := World(cells)).create("d", cell=1)
    await world.upload("f", "A", cell=2)
    await backups.take(world, 2)
    await world.attach("d", "f")
    if closed_first:
        await world.close("d")
    world = await backups.restore(world)
    await world.close("d")
    async with replaced.opened(cells[2].config.database_url) as old:
        with nullcontext() if closed_first else pytest.raises(UnsupportedOperation, match="closed"):
            await refilling.refill(
                world.db, old, Mock(), await successors.of(world.db, old, world.ids["d"], did("d")), 1, [did("f")]
            )
    assert len((await world.sql("SELECT file FROM contents"))[2]) == closed_first
    assert (await world.sql("SELECT open FROM collections"))[1] == [False]
    await world.evaluate()
    assert not await world.breaches()


@pytest.mark.parametrize("back", [1, 2], ids=["the home", "the part"])
@pytest.mark.parametrize("asker", ["ada", "bob"])
async def test_a_cell_that_missed_an_erasure_takes_only_what_that_could(cells, backups, back, asker):
    """The dataset is bob's, in ada's scope, so either may erase it. Each has a file in it that is not the other's."""
    await change_grid(cells, "INSERT INTO accounts (name) VALUES ('bob')")
    await change_grid(cells, "INSERT INTO scopes VALUES ('b', 2)")
    await change_grid(cells, "INSERT INTO limits (account, expression) VALUES (2, '*')")
    world, bob, bobs = World(cells), Author(2, admin=True), Did("b", "bob")
    with patch.object(cells[1], "author", bob):
        await world.create("d", cell=1)
    await world.upload("ada", "A", dataset="d", cell=2)
    upload = uploads.Upload(bobs, 1, zlib.adler32(b"x"), "A", bob, did("d"))
    await cells[2].arrive(*only(await cells[2].db.run(lambda tx: uploads.start(tx, [upload]))), b"x")
    await backups.take(world, back)

    async def left():
        for _ in range(3):
            await world.advance(timedelta(days=40))
            await world.evaluate()
            await world.expire()
        return await world.sql("SELECT name FROM names")

    world.author = Author(1 if asker == "ada" else 2)
    await world.erase("d")
    assert (before := await left()) == [[], [], ["bob" if asker == "ada" else "ada"]]
    world = await backups.restore(world)
    assert await left() == before
    assert not any(await world.sql("SELECT id FROM collections")) and not await world.breaches()


async def with_quota_spent_twice(cells, backups):
    world = World(cells)
    for cell in 1, 2:
        await world.create(f"d{cell}", cell=cell)
        await world.upload(f"f{cell}", "A", b"x" * 100, dataset=f"d{cell}", cell=cell)
    await cells[0].set_quota("B", 100)
    first = await world.add_rule("d2", "B")
    await world.evaluate()
    await backups.take(world, 2)
    await world.remove_rule(first)
    await world.evaluate()
    await world.add_rule("d1", "B")
    await world.evaluate()
    world = await backups.restore(world)
    await world.evaluate()
    return world


async def test_a_limit_that_a_restored_cell_overdraws_is_listed(cells, backups):
    world = await with_quota_spent_twice(cells, backups)
    with mending.opened(world.rig(0).config.database_url) as db:
        listed = [one async for one in differences.overdrawn(db)]
        assert listed == [("overdrawn quota", "B", "ada", "its rules use 200 bytes of 100")]
        await world.rig(0).set_quota("B", 200)
        assert not [one async for one in differences.overdrawn(db)]


async def retire(world, leaver, heir):
    who = await world.db.read(lambda tx: handover.parties(tx, leaver, heir))
    await (change := partial(grid_changes.make, world.db))(partial(handover.shut_out, who=who))

    def write(work, at=0, **how):
        return world.db.cell(at).run(work, **how)

    async for _ in handover.hand_over(world.db, who, write, change_grid=change):
        pass


@pytest.mark.parametrize("back", [0, 2])
async def test_a_cell_that_missed_retirements_gives_the_last_heir_just_what_those_gave(cells, backups, back):
    await change_grid(cells, "INSERT INTO accounts (name) VALUES ('bob'), ('eve')")
    world = World(cells)
    for name, home in ("own", back), ("spread", 1):
        await world.create(name, cell=home)
        await world.upload(f"in-{name}", "A", dataset=name, cell=back)
        await world.add_rule(name, "A")
    await world.evaluate()
    await world.erase("own")
    await backups.take(world, back)
    await retire(world, "ada", "bob")
    await retire(world, "bob", "eve")
    await change_grid(cells, "UPDATE accounts SET status = 'active' WHERE name = 'ada'")
    await change_grid(cells, "UPDATE scopes SET account = 1")
    await cells[0].set_quota("*", None)
    await world.create("later", cell=back)
    await world.spread("later", 1)
    await world.add_rule("later", "A")

    owners = """SELECT name || ' ' || owner FROM names UNION ALL SELECT 'erasure' FROM erasures
        UNION ALL SELECT uuid || ' ' || account FROM rules WHERE NOT ended ORDER BY 1"""
    before, world = await world.sql(owners), await backups.restore(world)
    assert {"in-own 3", "later 1"} <= set(before[back])
    assert await world.sql(owners) == before
    await world.evaluate()
    assert not await world.breaches()


async def test_a_spread_rule_keeps_its_locks_in_a_cell_that_missed_its_handover_to_a_poor_heir(cells, backups):
    async def payers():
        paying = "SELECT subject FROM counters WHERE kind = 'usage' GROUP BY 1 HAVING sum(files) > 0"
        await world.evaluate()
        return (await world.sql(paying))[2]

    await change_grid(cells, "INSERT INTO accounts (name) VALUES ('bob')")
    world = World(cells)
    await world.create("d", cell=1)
    await world.upload("f", "A", dataset="d", cell=2)
    await world.add_rule("d", "A")
    assert await payers() == [1]
    await backups.take(world, 2)
    await retire(world, "ada", "bob")
    assert await payers() == [2]
    await change_grid(cells, "UPDATE limits SET bytes = 1")
    world = await backups.restore(world)
    assert await payers() == [1]
    await change_grid(world.rigs, "UPDATE limits SET bytes = NULL")
    for rig in world.rigs:
        await evaluator.retry_hopeful(rig.db, Outlooks({}, {}))
    assert await payers() == [2]


async def back_up_long_ago(spread, backups):
    await spread.rig(1).leap(10 * HOUR)  # The backup is that old.
    await backups.take(spread, 1)
    for cell in 0, 2:
        await spread.rig(cell).advance(10 * HOUR)
        await sql(spread.rig(cell), "UPDATE clock_gaps SET wall = moment + (SELECT reading - moment FROM clock)")


async def test_a_home_that_went_back_loses_none_of_its_lifetimes_to_the_outage(cells, backups):
    await (spread := World(cells)).create("d", cell=1)
    await spread.upload("f", "A", dataset="d", cell=2)
    await rule(spread)
    await lifetime(spread)
    await back_up_long_ago(spread, backups)
    home = (await backups.restore(spread)).rig(1)
    [left] = await sql(home, "SELECT expires_at - catalogue_now(), due - catalogue_now() FROM rules, erasures")
    assert all(abs(one - WAIT) < NEARLY for one in left)


async def losses(cells, world, since):
    found = set()
    for old, new in zip(cells, world.rigs, strict=True):
        async with replaced.opened(old.config.database_url) as catalogue:
            for things in newer.lost(new.db, catalogue, Mock(since=since)), differences.lost(new.db, catalogue):
                found |= {(one.kind, one.name, one.detail) async for one in things}
    return found


@pytest.mark.parametrize("age", [-HOUR, HOUR], ids=["young", "old"])
async def test_what_joined_a_collection_in_a_new_part_is_listed_and_the_collection_is_not(cells, backups, age):
    await (world := World(cells)).container("c", cell=0)
    await world.create("d", cell=1)
    await world.upload("f", "A", cell=2)
    for cell in range(3):
        await backups.take(world, cell)
    since = await world.db.read(Tx.now) + age
    for parent, member in "cd", "df":
        await world.attach(parent, member)
    lost = await losses(cells, await backups.restore(world), since)
    assert lost == {("attachment", str(did(parent)), str(did(member))) for parent, member in ("cd", "df")}


@pytest.mark.parametrize("extended", [False, True])
async def test_a_home_keeps_exactly_the_deadlines_that_nobody_has_changed(cells, backups, extended):
    deadlines = "SELECT expires_at, due FROM rules, erasures"
    await (spread := World(cells)).create("d", cell=1)
    await spread.upload("f", "A", dataset="d", cell=2)
    await rule(spread)
    await lifetime(spread)
    [before] = await sql(spread.rig(1), deadlines)
    await back_up_long_ago(spread, backups)
    if extended:
        [(uuid,)] = await sql(spread.rig(1), "SELECT uuid FROM rules")
        await spread.set_lifetime(uuid, 10 * WAIT.total_seconds())
    [after] = await sql((await backups.restore(spread)).rig(1), deadlines)
    assert after[1] == before[1] and (after[0] > before[0] + WAIT if extended else abs(after[0] - before[0]) < NEARLY)


async def test_an_uploads_rule_that_was_stated_since_the_backup_stays_its_owners(cells, backups):
    await (world := World(cells)).create("d")
    uuid = await world.state(replace(world.request("d", "A"), by_upload=True))
    await backups.take(world, 0)
    since = await world.db.read(Tx.now)

    async def restate(tx):
        await rules.count_as_stated(tx, [await rules.take(tx, uuid, world.author)])

    await world.db.run(restate)
    world = await backups.restore(world)
    async with replaced.opened(cells[0].config.database_url) as old:
        await reprieves._prolong_rules(world.db, Mock(since=since), old)
    assert await sql(world.rig(0), "SELECT by_upload FROM rules") == [(False,)]


async def test_a_file_whose_erasure_was_asked_for_after_the_restore_is_not_put_back(cells, backups):
    await (world := World(cells)).create("d")
    await world.upload("f", "A")
    await backups.take(world, 0)
    await world.attach("d", "f")
    world = await backups.restore(world)
    await world.erase("f")
    async with replaced.opened(cells[0].config.database_url) as old:
        same = await successors.of(world.db, old, world.ids["d"], did("d"))
        await refilling.refill(world.db, old, Mock(first_serial=1), same, 1, [did("f")])
    assert not await sql(world.rig(0), "SELECT FROM withdrawn_orders UNION ALL SELECT FROM contents")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k59-mending-closes-healthy-cells")
async def test_a_healthy_cell_stays_open_while_a_torn_crossing_is_mended(cells, backups, monkeypatch):
    anew, closed = lending.anew, []

    async def looking(db):
        closed.append(await db.cell(2).read(mending.closure))
        await anew(db)

    monkeypatch.setattr(lending, "anew", looking)
    await test_a_crossing_that_one_cell_had_committed_when_its_leader_was_lost_is_in_all(cells, backups, first=0)
    assert closed == [None]


@pytest.mark.parametrize("others", [1, 3])
async def test_a_cell_0_that_has_lost_a_change_to_the_grid_shows_though_it_has_made_others(cells, backups, others):
    await change_grid(cells, "UPDATE accounts SET email = 'kept'")
    await backups.take(world := World(cells), 0)
    before = await setbacks.traces(cells[1].db, OF_CELL_0)
    await change_grid(cells, "UPDATE accounts SET email = 'lost'")
    theirs = await setbacks.traces(cells[1].db, OF_CELL_0)
    with mending.opened(backups._taken[0][0]) as first:
        for number in range(others):
            change = partial(Tx.execute, statement=f"UPDATE accounts SET email = 'new {number}'")
            await first.run(partial(grid_changes.whole, work=change))
        assert await first.read(partial(setbacks.lacks, theirs=theirs))
        assert not await first.read(partial(setbacks.lacks, theirs=before))
        with pytest.raises(Conflict, match="cell 0 has lost"):
            await following.catch_up(cells[1].db, first, await first.read(following.revision))
    world = await backups.restore(world)
    assert await world.sql("SELECT DISTINCT email FROM accounts") == [["lost"]] * 3
    assert not await comparison.differences(world.db)
