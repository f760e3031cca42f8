"""Nothing serves while only some cells are migrated, so an upgrade does all of them or none."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from kestrel.catalogue.db import migrate, releases
from kestrel.launcher.database.postgres import connected
from tests.support.cells import away
from tests.support.rig import eventually

LATER = "9901_later"


@pytest.fixture
async def urls(cells, monkeypatch, tmp_path):
    (later := tmp_path / f"{LATER}.sql").write_text("ALTER TABLE rules ADD later int")
    for rig in cells:
        rig.db.close()
    monkeypatch.setattr(migrate, "MIGRATIONS", [*migrate.MIGRATIONS, later])
    return [rig.config.database_url for rig in cells]


@asynccontextmanager
async def long_query(url):
    async with connected(url) as connection, connection.transaction():
        await connection.execute("TABLE rules")
        yield


@pytest.mark.parametrize("obstacle", [migrate.held_off, long_query], ids=["backup", "long query"])
async def test_no_cell_is_migrated_while_one_cannot_be(urls, monkeypatch, obstacle):
    async with obstacle(urls[2]):
        with monkeypatch.context() as patch, pytest.raises(migrate.KeptWaiting, match="Nothing was changed"):
            patch.setattr(releases, "CLEAR_WITHIN", 1)
            await asyncio.wait_for(releases.expand(urls[0]), 30)
        assert [await migrate.needed(url) for url in urls] == [[LATER]] * 3
    assert await releases.expand(urls[0]) == [LATER]
    assert [await migrate.needed(url) for url in urls] == [[]] * 3


async def test_a_cell_that_is_lost_after_the_first_has_committed_is_waited_for(
    urls, cells, postgres_server, monkeypatch
):
    said, real, outage = [], migrate.migrate, away(postgres_server, cells[2])

    async def then_lose_one(url, **options):
        applied = await real(url, **options)
        if url == urls[0]:
            await outage.__aenter__()
        return applied

    async def has_said():
        return said or expanding.done()

    monkeypatch.setattr(migrate, "migrate", then_lose_one)
    expanding = asyncio.create_task(releases.expand(urls[0], said.append))
    await eventually(has_said)
    await outage.__aexit__(None, None, None)
    assert await expanding == [LATER] and "Cell 0 is migrated" in said[0]
    assert [await migrate.needed(url) for url in urls] == [[]] * 3
