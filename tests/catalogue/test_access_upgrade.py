"""What 0.4 stored of people keeps its meaning, and access that should have ended there ends."""

from contextlib import closing

import psycopg

from kestrel.catalogue.admin import enrolment
from kestrel.catalogue.db import migrate
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.people import access, accounts
from tests.catalogue.test_enrolment import MEI, signs_in_as
from tests.support.database import fresh_database

ANA, RAJ, WEI = (
    MEI._replace(identity=f"SUB={name}, ISS=https://127.0.0.1", name=name) for name in ("ana", "raj", "wei")
)
SECOND = enrolment._names(MEI)[1]
STORED = f"""
INSERT INTO settings VALUES ('oidc.issuer', 'https://127.0.0.1');
INSERT INTO accounts (name, kind, status, admin) VALUES ('ops', 'user', 'active', true),
    ('higgs', 'group', 'active', false), ('ana', 'user', 'suspended', false), ('mei', 'user', 'active', false),
    ('{SECOND}', 'user', 'active', false), ('wei', 'user', 'suspended', false),
    ('{enrolment._names(WEI)[1]}', 'user', 'active', false);
INSERT INTO identities (name) VALUES ('{ANA.identity}'), ('{MEI.identity}'), ('SUB=1, ISS=https://127.0.0.1'),
    ('SUB=1, ISS=https://127.0.0.1/dropped'), ('{WEI.identity}');
INSERT INTO memberships (identity, account, by_group)
VALUES (1, 3, true), (1, 1, false), (2, 5, true), (3, 1, false), (4, 1, false), (5, 7, true);
INSERT INTO departures VALUES ('{RAJ.identity}', 2, now()), ('SUB=another wei, ISS=https://127.0.0.1', 6, now());
INSERT INTO tokens (digest, account, identity, minter, minter_account, admins, expires_at)
SELECT name::bytea, account, identity, minter, minter_account, admins::int[], now() + '1h' FROM (VALUES
    ('signed in', 1, 3, NULL, NULL, NULL), ('minted', 2, NULL, 3, 1, '{{1}}'), ('retired', 1, 1, NULL, NULL, NULL),
    ('minted under 0.1', 2, NULL, NULL, NULL, NULL), ('of a dropped issuer', 2, NULL, 4, 1, '{{1}}')
) t (name, account, identity, minter, minter_account, admins);
"""


async def test_an_upgrade_ends_only_the_access_that_had_outlived_its_right(postgres_server, monkeypatch):
    with fresh_database(postgres_server) as url, psycopg.connect(url, autocommit=True) as catalogue:
        with monkeypatch.context() as released:
            released.setattr(migrate, "MIGRATIONS", [one for one in migrate.MIGRATIONS if one.name < "1241"])
            await migrate.migrate(url)
        catalogue.execute(STORED)
        await migrate.migrate(url)
        assert {digest for (digest,) in catalogue.execute("SELECT digest FROM tokens")} == {b"signed in", b"minted"}

        async def work(tx):
            assert [await signs_in_as(tx, one, "higgs") for one in (ANA, RAJ, MEI, WEI)] == [
                None,
                None,
                "higgs",
                "higgs",
            ]
            await accounts.change(tx, "mei", status="suspended")
            assert await signs_in_as(tx, MEI) is None

        with closing(Database(url)) as db:
            await db.run(work)


OF_0_5 = """
INSERT INTO settings VALUES ('oidc.issuer', 'https://127.0.0.1');
INSERT INTO accounts (name, kind) SELECT unnest('{entered,revoked,suspended,dropped}'::text[]), 'user';
INSERT INTO identities (name)
SELECT 'SUB=' || name || ', ISS=https://127.0.0.1' || CASE name WHEN 'dropped' THEN '/2' ELSE '' END FROM accounts;
INSERT INTO memberships (identity, account, alone)
SELECT i.id, a.id, true FROM identities i JOIN accounts a ON i.name ^@ ('SUB=' || a.name || ',');
INSERT INTO revocations VALUES ('SUB=entered, ISS=https://127.0.0.1', now(), 'entered', false),
    ('', now(), 'revoked', true), ('ISS=https://127.0.0.1', now(), '', false),
    ('ISS=https://127.0.0.1/2', now(), '', false);
UPDATE accounts SET status = 'suspended' WHERE name = 'suspended';
"""


async def test_an_upgrade_takes_for_lifted_only_the_revocations_that_kept_nobody_out(postgres_server, monkeypatch):
    with fresh_database(postgres_server) as url, psycopg.connect(url, autocommit=True) as catalogue:
        with monkeypatch.context() as released:
            released.setattr(migrate, "MIGRATIONS", [one for one in migrate.MIGRATIONS if one.name < "2021"])
            await migrate.migrate(url)
        catalogue.execute(OF_0_5)
        await migrate.migrate(url)

        async def let_in(tx):
            await accounts.change(tx, "suspended", status="active")
            logins = [
                await access.find_login(tx, name, None) for name in await tx.column("SELECT name FROM identities")
            ]
            return {one.caller.account for one in logins if not one.refusal(access.Dates(issued=1e12))}

        with closing(Database(url)) as db:
            assert await db.run(let_in) == {"entered"}
