"""Between an upgrade's first migrations and its last, the processes of two releases share one catalogue."""

import re
from pathlib import Path

import asyncpg
import pytest

import kestrel
from kestrel.catalogue.copies import packer
from kestrel.catalogue.db import migrate
from kestrel.catalogue.lifecycle import early_paths
from kestrel.launcher.database.postgres import connected
from kestrel.model.names import own_name
from tests.catalogue.test_packs import loose, register
from tests.support.released import RELEASES, released_source
from tests.support.rig import did
from tests.support.rule_steps import sql

pytestmark = pytest.mark.loose


async def shapes(url, package):
    """What each named statement takes and gives. Templates and fragments cannot be prepared, and are left out."""
    found = {}
    async with connected(url) as connection:
        for path in package.rglob("*.sql"):
            _, *parts = re.split(r"^-- name: (\w+)\n", path.read_text(), flags=re.MULTILINE)
            for name, text in zip(parts[::2], parts[1::2], strict=True):
                try:
                    statement = await connection.prepare(text)
                except asyncpg.PostgresError:
                    continue
                takes = [one.name for one in statement.get_parameters()]
                gives = [(one.name, one.type.name) for one in statement.get_attributes()]
                found[f"{path.relative_to(package)}: {name}"] = takes, gives
    assert len(found) > 900
    return found


async def test_both_releases_statements_fit_the_schema_between(database_url, tmp_path, monkeypatch):
    old, new = released_source(tmp_path, RELEASES[-1]) / "kestrel", Path(kestrel.__file__).parent
    released = {path.name: path.read_text() for path in (old / "catalogue/migrations").glob("[0-9]*")}
    own = [path for path in migrate.MIGRATIONS if path.name in released]
    assert [path.name for path in own if path.read_text() != released[path.name]] == [] and len(own) == len(released)
    with monkeypatch.context() as patch:
        patch.setattr(migrate, "MIGRATIONS", own)
        await migrate.migrate(database_url)
    before = await shapes(database_url, old)
    await migrate.migrate(database_url, finalising=False)
    between = await shapes(database_url, old)
    assert [name for name, shape in before.items() if between.get(name) != shape] == []
    between = await shapes(database_url, new)
    assert await migrate.migrate(database_url)
    assert [name for name, shape in (await shapes(database_url, new)).items() if between.get(name) != shape] == []


@pytest.mark.parametrize("final", [False, True])
async def test_new_forms_are_stored_only_once_the_upgrade_is_final(rig, final):
    if not final:
        await sql(rig, "DELETE FROM migrations WHERE name = $1", migrate.MIGRATIONS[-1].stem)
    await rig.set("files.pack_after", "0s")
    await rig.create("d")
    await register(rig, ["adopted"], "d")
    await rig.upload("uploaded", "A")
    await rig.evaluate()
    early = await rig.db.run(lambda tx: early_paths.reserve(tx, did("early"), rig.store("A"), rig.author))
    drawn = [one.incarnation for name in ("adopted", "uploaded") for one in (await rig.file(name)).replicas]
    assert {incarnation < 0 for incarnation in [*drawn, own_name(early).incarnation]} == {final}
    await packer.Packer(rig.db, packer.pack_idle).pack_if_due()
    assert (await loose(rig))[2] == (0 if final else 1)
