from kestrel.catalogue.db import migrate
from kestrel.launcher.database.postgres import connected


async def test_a_silent_cells_last_tally_outlasts_the_upgrade(database_url, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(migrate, "MIGRATIONS", [one for one in migrate.MIGRATIONS if one.name < "2021"])
        await migrate.migrate(database_url)
    async with connected(database_url) as connection:
        # Of a store, what it has and what it awaits came in two rows.
        await connection.execute("SELECT exchange_tallies(1, '[[7, 10, 9, 0, 2], [7, 0, 0, 5, 0]]')")
        await connection.execute("SELECT exchange_tallies(2, '[[7, 1, 1, 0, 1], [8, 3, 3, 0, 1]]')")
    await migrate.migrate(database_url)
    async with connected(database_url) as connection:
        sums = await connection.fetchrow("SELECT * FROM exchange_tallies((2, '{7}', '{2}', '{2}', '{0}', '{1}'))")
    assert list(sums)[1:] == [[7], [12], [11], [5], [3]]
