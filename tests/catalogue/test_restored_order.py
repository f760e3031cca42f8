"""A dump of a database that sorts in English is loaded into one that sorts by bytes, as every restore does."""

from contextlib import closing
from datetime import timedelta
from functools import partial
from unittest.mock import AsyncMock

import psycopg
import pytest

from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.names import dids, metadata, metadata_blocks, search
from kestrel.launcher.restoring import backup, restore
from kestrel.model.metadata import Condition
from tests.catalogue.test_packs import register
from tests.support import packing
from tests.support.database import fresh_database
from tests.support.rig import did

WORDS = "AOD", "data", "HITS", "log"
FILES = "SELECT d::text, f::text FROM all_dids d JOIN all_states f ON file = id ORDER BY id"


@pytest.fixture
async def database_url(database_url, postgres_server):
    with psycopg.connect(database_url, autocommit=True) as admin:
        name = f"{admin.info.dbname}_english"
        admin.execute(f"CREATE DATABASE {name} TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en'")
    await migrate.migrate(url := postgres_server.url(name))
    return url


@pytest.mark.loose
@pytest.mark.parametrize("later", [False, True])
async def test_packed_files_are_found_by_name_and_by_metadata(rig, postgres_server, tmp_path, monkeypatch, later):
    monkeypatch.setattr(metadata_blocks, "RESTS_AFTER", timedelta(0))
    names = [f"{word}.{n}" for n in range(40) for word in WORDS]
    words = dict(zip(await register(rig, names), (name.split(".")[0] for name in names), strict=True))
    values = {id_: {"stream": f'"{word}"'} for id_, word in words.items()}
    await rig.db.run(partial(metadata.put_unseen, values=values, author=rig.author))
    await rig.db.run(metadata_blocks.pack_due)
    await packing.pack_some(rig.db, 1)
    before = await rig.db.read(lambda tx: tx.rows(FILES))
    await backup.back_up(rig.config.database_url, folder := tmp_path / "backup", live=False)
    with fresh_database(postgres_server) as url, closing(Database(url)) as db:
        if later:  # It is only compared with.
            assert await restore._load_later(folder, url, AsyncMock(), None) is None
        else:
            await restore._load(folder, url, AsyncMock())
        await db.refresh_grid()
        assert await db.read(lambda tx: tx.value("SELECT count(*) FROM packs")) > 1
        assert await db.read(lambda tx: tx.rows(FILES)) == before
        assert await db.read(lambda tx: tx.rows("SELECT * FROM faults_of_packs(0, 1000)")) == []
        assert len(await db.read(lambda tx: dids.find_part(tx, map(did, names)))) == len(names)
        for word in WORDS:
            for relation, meets in (">=", str.__ge__), ("<=", str.__le__):
                wanted = search.Search("t", "file", [[Condition("stream", relation, word)]])
                found = {name async for page in search.names(db, wanted) for name in page}
                assert found == {name for name in names if meets(name.split(".")[0], word)}
