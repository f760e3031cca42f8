"""Text that a release stored is read as it was then, even if it is refused when typed today."""

from contextlib import closing
from datetime import timedelta
from pathlib import Path

import msgspec
import psycopg
import pytest

from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.database import Database
from kestrel.launcher.database import founding
from kestrel.launcher.database.contents import Contents, Founding
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.options import Options, sort_settings
from kestrel.launcher.processes.standins import Standin, Table
from kestrel.model.errors import InvalidObject
from kestrel.model.grid import Grid
from kestrel.model.grid_file import GridFile, StoreEntry, parse_grid_file
from kestrel.model.settings import API_TOKEN_LIFE, AUDIT_GRACE, SCRUB_EVERY, SETTINGS

DAYS = timedelta(days=3.5)
# By a default of each kind, the odd values that 0.1 and 0.2 took for it.
ONCE_ACCEPTED = {
    timedelta: ["0s", "0ms", "3.500d", " 1.000 Weeks ", "999.999y", "1000y"],
    int: ["1", "999999999"],
    bool: ["TRUE", "False"],
    float: ["0%", "100%", "99.999%"],
}


@pytest.mark.parametrize("setting", SETTINGS.values(), ids=SETTINGS)
def test_every_setting_reads_what_it_once_accepted(setting):
    is_size = setting.default.endswith("B")
    texts = ["0B", "1.000TB", "9EB"] if is_size else ONCE_ACCEPTED.get(type(Grid()[setting]), [setting.default])
    for text in texts:
        assert type(Grid(settings={setting.key: text})[setting]) is type(Grid()[setting])


async def started(url, first):
    await founding.fill(url, Founding(root_password="secret", contents=first), Contents())
    with closing(Database(url, "test", size=1)) as database:

        async def grid(tx):
            return tx.grid

        return await database.read(grid)


async def test_a_catalogue_opens_with_such_settings(database_url, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(migrate, "MIGRATIONS", [one for one in migrate.MIGRATIONS if one.name[:4] <= "0067"])
        await migrate.migrate(database_url)
    with psycopg.connect(database_url, autocommit=True) as connection:
        connection.execute(
            "INSERT INTO settings VALUES ('audit.grace', '3.500d'), ('scrub.every', '3.500d'), ('api.token_life', '0s')"
        )
    grid = await started(database_url, Contents())
    assert (grid[AUDIT_GRACE], grid[SCRUB_EVERY], grid[API_TOKEN_LIFE]) == (DAYS, DAYS, timedelta())


async def test_an_old_plan_founds_a_catalogue(database_url):
    stated = GridFile({"A": StoreEntry("https://127.0.0.1:1/a/", settling="3.500d")}, {}, {"scrub.every": "3.500d"})
    grid = await started(database_url, Contents(grid=stated, settings={"audit.grace": "3.500d"}))
    assert grid[AUDIT_GRACE] == grid[SCRUB_EVERY] == grid.store_named("A").settling == DAYS


def test_the_launcher_reads_its_old_options():
    options = Options(dict.fromkeys(keys := ("backup.keep", "backup.every", "catalogue.failover_after"), "3.500d"))
    assert {options[key] for key in keys} == {DAYS}
    standin = Standin("T", 1, True, msgspec.convert({"archive_delay": "3.500d"}, Table))
    assert standin.spec(Directory(Path()), options).tape.archive_delay == DAYS.total_seconds()


@pytest.mark.parametrize("key", ["audit.grace", "scrub.every", "backup.keep"])
def test_typing_such_a_duration_is_still_refused(key):
    with pytest.raises(InvalidObject, match=f"{key}.*thousands"):
        sort_settings({key: "3.500d"})


@pytest.mark.parametrize("line", ['[settings]\naudit.grace = "3.500d"', '[settings]\napi.token_life = "0s"'])
def test_so_is_a_grid_file_with_one(line):
    with pytest.raises(InvalidObject, match=r"thousands|sign in"):
        parse_grid_file(line.encode())


def test_and_one_with_such_a_settling():
    with pytest.raises(InvalidObject, match="thousands"):
        parse_grid_file(b'[stores.A]\nsettling = "1.000d"')
