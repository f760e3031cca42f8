"""Events that an earlier release wrote a row each."""

import psycopg

from kestrel.catalogue.db import migrate

EARLIER = """INSERT INTO events (tx, at, did, rule, store, kind, actor, detail)
    SELECT (CASE WHEN n < 100 THEN 10 + n % 3 ELSE 20 END)::text::xid8, now() - (n / 450) * interval '1 day',
        nullif(n % 40, 0), CASE WHEN n % 9 > 0 THEN gen_random_uuid() END, nullif(n % 200, 0),
        'kind.' || n, 'person ' || n, CASE WHEN n % 7 > 0 THEN '"é\\' || n END
    FROM generate_series(1, 500) n"""
COLUMNS = "SELECT tx, id, at, did, rule, store, kind, actor, detail FROM"


async def test_the_migration_keeps_every_event_with_its_id_and_its_place_in_the_feed(database_url, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(migrate, "MIGRATIONS", [one for one in migrate.MIGRATIONS if one.name < "0044"])
        await migrate.migrate(database_url)
    with psycopg.connect(database_url, autocommit=True) as admin:
        admin.execute(EARLIER)
        before = admin.execute(f"{COLUMNS} events ORDER BY tx, id").fetchall()
        await migrate.migrate(database_url)
        assert admin.execute(f"{COLUMNS} events ORDER BY tx, last_id, id").fetchall() == before
        own = admin.execute(f"{COLUMNS} events_of(33) ORDER BY tx, id").fetchall()
        assert own == [event for event in before if event[3] == 33]
        assert len(own) == 12
        admin.execute(
            "INSERT INTO event_batches (dids, codes, words) "
            "VALUES (array_fill(1, '{128}'), decode(repeat('00', 640), 'hex'), '[null]')"
        )
        assert admin.execute("SELECT count(DISTINCT id) FROM events").fetchone() == (len(before) + 128,)
