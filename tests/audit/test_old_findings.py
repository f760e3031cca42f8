"""What version 0.2 had found stands on less evidence than is now asked for."""

import psycopg

from kestrel.catalogue.db import migrate


async def test_the_migration_refuses_a_dump_of_the_year_one_and_doubts_what_nobody_approved(database_url, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr(migrate, "MIGRATIONS", [one for one in migrate.MIGRATIONS if one.name < "0068"])
        await migrate.migrate(database_url)
    with psycopg.connect(database_url, autocommit=True) as old:
        old.execute("""
            INSERT INTO stores (name, url) VALUES ('A', 'https://a/');
            INSERT INTO dumps (store, name, sender, state, earliest, latest)
            VALUES (1, 'odd', 'root', 'judging', '-infinity', '-infinity'),
                (1, 'fine', 'root', 'waiting', now(), now());
            INSERT INTO dark_files (store, key, path, first_dump, second_dump, last_dump, state, approved_at)
            VALUES (1, md5('a')::uuid, 'a', 1, 2, 2, 'condemned', NULL),
                (1, md5('b')::uuid, 'b', 1, 2, 2, 'condemned', now())
        """)
        await migrate.migrate(database_url)
        assert old.execute("SELECT state FROM dumps ORDER BY id").fetchall() == [("refused",), ("waiting",)]
        dark = old.execute("SELECT state, one_list FROM dark_files ORDER BY path").fetchall()
        assert dark == [("confirmed", True), ("condemned", False)]
