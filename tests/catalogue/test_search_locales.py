"""Searches in a database that an operator made, with another encoding or order than Kestrel's own."""

from unittest.mock import AsyncMock, patch

import psycopg
import pytest

from kestrel.catalogue.db import migrate
from kestrel.catalogue.names import search
from kestrel.model.metadata import Condition
from tests.catalogue.test_packs import register
from tests.support import packing

MADE = {"latin1": "ENCODING 'LATIN1' LOCALE 'C'", "english": "LOCALE_PROVIDER icu ICU_LOCALE 'en'"}


@pytest.fixture(params=MADE)
async def database_url(database_url, postgres_server, request):
    with psycopg.connect(database_url, autocommit=True) as admin:
        name = f"{admin.info.dbname}_other"
        admin.execute(f"CREATE DATABASE {name} TEMPLATE template0 {MADE[request.param]}")
    with patch.object(migrate, "_check_server", AsyncMock()):  # Earlier releases took any encoding.
        await migrate.migrate(url := postgres_server.url(name))
    return url


async def test_files_are_found_by_the_start_of_their_names(rig):
    async def found(start):
        wanted = search.Search("t", "file", [[Condition("name", "=", f"{start}*")]])
        return sorted([name async for page in search.names(rig.db, wanted) for name in page])

    names = sorted(f"{start}{n}" for start in ("a", "A", "a_", "a.", "az", "b") for n in range(20))
    await register(rig, names)
    for share in 0, 0.5, 1:
        await packing.pack_some(rig.db, share)
        for start in "", "a", "A", "a_", "az", "b1":
            assert await found(start) == [name for name in names if name.startswith(start)]
