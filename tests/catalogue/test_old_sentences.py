"""A subscription keeps only its sentence, so an upgrade must keep that sentence's meaning."""

import json

import psycopg

from kestrel.catalogue.db import migrate
from kestrel.model.expressions import StoreIndex
from kestrel.model.sentences import parse_sentence
from kestrel.model.stores import Store

INDEX = StoreIndex(
    [Store(n, f"S{n}", "", n % 2 == 1, {"site": site}) for n, site in enumerate(["geneva"] * 2 + ["chicago"] * 2)]
)
AS_IN_THE_FIRST_RELEASE = {
    "two copies on tape, one at Geneva, one at Chicago": [(2, {1, 3}), (1, {0, 1}), (1, {2, 3})],
    "One on tape at Geneva and another at Chicago, for a year": [(1, {1}), (1, {2, 3})],
    "keep 2 on tape;and keep a copy anywhere.": [(2, {1, 3}), (1, {0, 1, 2, 3})],
    "two on disk, at different sites": [(2, {0, 2})],
}


async def upgraded(url, monkeypatch, written_at, sentences):
    """The clauses of sentences that were stored when that was the last migration."""
    with monkeypatch.context() as patch:
        patch.setattr(migrate, "MIGRATIONS", [one for one in migrate.MIGRATIONS if one.name[:4] <= written_at])
        await migrate.migrate(url)
    other = {"copies": 1, "rse_expression": "S0"}
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(
            """WITH owner AS (INSERT INTO accounts (name) VALUES ('ada') RETURNING id)
            INSERT INTO subscriptions (account, name, filter, rules, priority)
            SELECT id, 's', '{}', %s, 3 FROM owner""",
            [json.dumps([other, *({"sentence": one} for one in sentences)])],
        )
        await migrate.migrate(url)
        first, *rules = connection.execute("SELECT rules FROM subscriptions").fetchone()[0]
    assert first == other
    clauses = (parse_sentence(rule["sentence"], INDEX).clauses for rule in rules)
    return [[(one.copies, INDEX.matching(one.expression)) for one in some] for some in clauses]


async def test_a_sentence_of_the_first_release_asks_for_what_it_did(database_url, monkeypatch):
    found = await upgraded(database_url, monkeypatch, "0007", AS_IN_THE_FIRST_RELEASE)
    assert found == list(AS_IN_THE_FIRST_RELEASE.values())


async def test_a_sentence_of_the_second_release_does_too(database_url, monkeypatch):
    found = await upgraded(database_url, monkeypatch, "0067", ["two copies on tape, one at Geneva, one at Chicago"])
    assert found == [[(1, {1}), (1, {3})]]
