"""A restore's comparison passes over the ranges of ids that agree, and lists what it would without that."""

import random
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.migrate import migrate
from kestrel.catalogue.names import metadata_blocks
from kestrel.catalogue.restoring import differences, digests, replaced
from kestrel.launcher.database.postgres import connected, with_database

# Each hundredth id is a dataset, and the next ten are its files.
FILL = """INSERT INTO accounts (name) VALUES ('root');
INSERT INTO dids (id, owner, kind, state, scope, name)
SELECT id, 1, CASE id % 100 WHEN 0 THEN 'dataset' ELSE 'file' END::did_kind, 'registered', 's', 'n' || id
FROM generate_series(100, 9999) id WHERE id % 100 <= 10;
INSERT INTO collections SELECT id, id % 200 = 0 FROM dids WHERE kind = 'dataset';
INSERT INTO contents SELECT id, id / 100 * 100 FROM dids WHERE kind = 'file';
INSERT INTO links SELECT id - 100, id FROM collections WHERE id % 300 = 0;
INSERT INTO metadata SELECT id, 'k', to_jsonb(id % 7) FROM dids;
UPDATE dids SET state = 'provisional', bytes = 1 WHERE id IN (110, 4110, 9910)"""
CHANGES = [
    "UPDATE collections SET open = NOT open WHERE id = {dataset}",
    "DELETE FROM contents WHERE file = {dataset} + 1",
    "INSERT INTO contents VALUES (102, {dataset}) ON CONFLICT DO NOTHING",
    "INSERT INTO links VALUES ({dataset}, 9900) ON CONFLICT DO NOTHING",
    "DELETE FROM links WHERE child = {dataset} / 300 * 300",
    "UPDATE metadata SET value = '\"new\"' WHERE did IN ({dataset}, {dataset} + 3)",
    "DELETE FROM metadata WHERE did = {dataset} + 4",
    "UPDATE dids SET state = 'erased' WHERE id = {dataset} + 5",
    "UPDATE dids SET state = 'registered' WHERE state = 'provisional'",
    "UPDATE collections SET open = false WHERE id IN (200, 4200, 9800)",
]
SWAP = "UPDATE dids SET name = 'x' WHERE id = 101; UPDATE dids SET name = 'n101' WHERE id = 9001"


async def everything(self, statement):
    return digests.Ranges(range(1 + (10_000 >> digests.BITS)))


@pytest.mark.parametrize("seed", range(3))
async def test_it_lists_the_same_and_reads_less(postgres_server, database_url, monkeypatch, seed):
    luck, name, rows = random.Random(seed), urlsplit(database_url).path[1:], []
    await migrate(database_url)
    async with connected(database_url) as connection:
        await connection.execute(FILL)
    async with connected(postgres_server.url()) as admin:
        await admin.execute(f"CREATE DATABASE {name}_b TEMPLATE {name}")
    async with connected(later := with_database(database_url, f"{name}_b")) as connection:
        for change in CHANGES:
            await connection.execute(change.format(dataset=100 * luck.randrange(3, 99)))
        await connection.execute(SWAP if seed == 2 else "SELECT")
    for url in database_url, later:
        with closing(Database(url)) as db:
            await db.run(lambda tx: metadata_blocks.pack(tx, range(5000 + luck.randrange(200))))

    async def counted(*arguments):
        async for page in pages(*arguments):
            rows[-1] += len(page)
            yield page

    async def losses():
        rows.append(0)
        with closing(Database(database_url)) as db:
            async with replaced.opened(later) as old:
                await old.bring_up_to_date()
                return sorted([one async for one in differences.lost(db, old)])

    pages = differences._pages
    monkeypatch.setattr(differences, "_pages", counted)
    monkeypatch.setattr(differences, "PAGE", 7)
    monkeypatch.setattr(digests, "BITS", 8)
    quick = await losses()
    monkeypatch.setattr(digests.Digests, "differing", everything)
    assert quick == await losses()
    assert {one.kind for one in quick} >= {"attachment", "detachment", "metadata", "metadata removal", "erasure"}
    for kind, ids in ("file", (110, 4110, 9910)), ("closing", (200, 4200, 9800)):
        assert {one.name for one in quick if one.kind == kind} >= {f"s:n{id_}" for id_ in ids}
    assert seed == 2 or rows[0] < rows[1] / 5


async def test_requests_campaigns_and_exceptions_since_the_backup_are_listed(postgres_server, database_url):
    await migrate(database_url)
    async with connected(database_url) as connection:
        await connection.execute(f"{FILL}; INSERT INTO campaigns VALUES ('old', 1, 'cold'), ('same', 1, 'cold')")
    async with connected(postgres_server.url()) as admin:
        await admin.execute(f"CREATE DATABASE {(name := urlsplit(database_url).path[1:])}_b TEMPLATE {name}")
    async with connected(later := with_database(database_url, f"{name}_b")) as connection:
        await connection.execute("""
            UPDATE campaigns SET undone = true WHERE name = 'old'; INSERT INTO campaigns VALUES ('new', 1, 'colder');
            INSERT INTO rule_requests VALUES (gen_random_uuid(), 100, 1, md5('')::uuid, '{"terms": {"clauses": []}}');
            INSERT INTO lifetime_exceptions (id, did, account, reason, until)
            VALUES (gen_random_uuid(), 100, 1, '', '2099-01-01 UTC')""")
    with closing(Database(database_url)) as db:
        async with replaced.opened(later) as old:
            await old.bring_up_to_date()
            assert [(one.kind, one.detail) async for one in differences.lost(db, old)] == [
                ("campaign", "colder"),
                ("campaign undo", "cold"),
                ("lifetime exception", "waiting, until 2099-01-01"),
                ("rule request", "[]"),
            ]
