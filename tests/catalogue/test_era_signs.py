"""Word of a take-over crosses a cut through the stores, and nothing else there can stop an API."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import asyncpg
import pytest

from kestrel.catalogue.db import primary, seen_eras
from kestrel.catalogue.db.connections import Pool
from kestrel.catalogue.db.primary import Lookout, Sighting
from kestrel.launcher.processes.ports import free_ports
from kestrel.runner.era_signs import EraSigns, signs_of
from kestrel.storage.tokens import new_signing_key
from tests.support.rig import eventually


@pytest.fixture
async def old_side(rig, tmp_path, monkeypatch):
    """A lookout that hears one primary, and nothing from another node."""
    monkeypatch.setattr(seen_eras, "_folder", tmp_path / "eras")
    url = rig.context.config.database_url.replace("@", f"@127.0.0.1:{free_ports(1)[0]},")
    with closing(Lookout(url, lambda: None)) as lookout:

        async def has_heard_all():
            return lookout._system and lookout._timelines and lookout._silent

        await eventually(has_heard_all)
        yield lookout


def roots(rig):
    return [rig.sites[store.name].root for store in rig.db.grid.stores.values()]


async def is_used(lookout):
    done, waiting = await asyncio.wait([asyncio.create_task(lookout.primary())], timeout=0.1)
    for task in waiting:
        task.cancel()
    return bool(done)


async def test_a_sign_at_any_store_stops_the_old_side_also_after_a_restart(rig, old_side, monkeypatch):
    with monkeypatch.context() as new_side:
        new_side.setattr(primary, "sightings", lambda: [Sighting(old_side._system, 5, True)])
        await EraSigns(rig.context).leave()
    assert all(list(root.glob(".kestrel-era-*")) for root in roots(rig))
    await EraSigns(rig.context).look()
    assert not await is_used(old_side)
    assert seen_eras.latest(old_side._system) == 10


async def test_no_sign_of_another_catalogue_or_key_or_of_its_own_era_stops_it(rig, old_side):
    grid, system = rig.db.grid, old_side._system
    forger = SimpleNamespace(keys=[new_signing_key()])
    altered = {sign.replace("-0-", "-5-") for sign in signs_of(grid, system, 0)}
    for sign in {*signs_of(grid, "1", 5), *signs_of(grid, system, 0), *signs_of(forger, system, 5), *altered}:
        for root in roots(rig):
            (root / sign).mkdir()
    await EraSigns(rig.context).look()
    assert await is_used(old_side) and not seen_eras.latest(system)


async def test_a_whole_group_that_never_took_over_asks_and_tells_the_stores_nothing(rig, monkeypatch):
    monkeypatch.setattr(primary, "sightings", lambda: [Sighting("1", 0, False)])
    signs = EraSigns(SimpleNamespace(db=rig.db, pinger=None))
    await signs.leave()
    await signs.look()
    assert not signs._turns


async def test_a_connection_that_opens_just_as_word_comes_is_not_kept(rig, monkeypatch):
    url = rig.context.config.database_url.replace("@", f"@127.0.0.1:{free_ports(1)[0]},")
    connect, opened = asyncpg.connect, []

    async def just_then(*arguments, **options):
        connection = await connect(*arguments, **options)
        if "connection_class" in options and options["server_settings"]["application_name"].startswith("late"):
            opened.append(connection)
            pool._lookout._enter(2)  # As `hear_of` does.
        return connection

    monkeypatch.setattr(asyncpg, "connect", just_then)
    with closing(pool := Pool(url, "late", 1)), pytest.raises(ConnectionError):
        async with pool.borrow(5):
            pass
    assert opened and all(one.is_closed() for one in opened)
