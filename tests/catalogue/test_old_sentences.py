"""A subscription keeps only its sentence, so an upgrade must keep that sentence's meaning."""

import json
from datetime import UTC, datetime, timedelta

import msgspec
import psycopg

from kestrel.catalogue.db import migrate
from kestrel.model.grid import Grid
from kestrel.model.sentences import parse_sentence
from kestrel.model.stores import Store
from kestrel.model.subscriptions import Template

GRID = Grid(
    [Store(n, f"S{n}", "", n % 2 == 1, {"site": site}) for n, site in enumerate(["geneva"] * 2 + ["chicago"] * 2)]
)
INDEX = GRID.index
AS_IN_THE_FIRST_RELEASE = {
    "two copies on tape, one at Geneva, one at Chicago": [(2, {1, 3}), (1, {0, 1}), (1, {2, 3})],
    "One on tape at Geneva and another at Chicago, for a year": [(1, {1}), (1, {2, 3})],
    "keep 2 on tape;and keep a copy anywhere.": [(2, {1, 3}), (1, {0, 1, 2, 3})],
    "two on disk, at different sites": [(2, {0, 2})],
}


async def migrated(url, monkeypatch, written_at, sentences, site="stanford"):
    """Sentences that were stored when that was the last migration."""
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
        connection.execute(
            "INSERT INTO stores (name, url, tape, attributes) VALUES ('S9', '', false, %s)",
            [json.dumps({"site": site})],
        )
        await migrate.migrate(url)
        first, *rules = connection.execute("SELECT rules FROM subscriptions").fetchone()[0]
    assert first == other
    return msgspec.convert(rules, list[Template])


async def reworded(*arguments, **options):
    return [rule.sentence for rule in await migrated(*arguments, **options)]


async def upgraded(*arguments):
    clauses = (rule.meaning(GRID, datetime.now(UTC))[0].clauses for rule in await migrated(*arguments))
    return [[(one.copies, INDEX.matching(one.expression)) for one in some] for some in clauses]


async def test_a_sentence_of_the_first_release_asks_for_what_it_did(database_url, monkeypatch):
    found = await upgraded(database_url, monkeypatch, "0007", AS_IN_THE_FIRST_RELEASE)
    assert found == list(AS_IN_THE_FIRST_RELEASE.values())


async def test_a_sentence_of_the_second_release_does_too(database_url, monkeypatch):
    found = await upgraded(database_url, monkeypatch, "0067", ["two copies on tape, one at Geneva, one at Chicago"])
    assert found == [[(1, {1}), (1, {3})]]


async def test_a_lifetime_of_the_first_release_is_for_all_clauses_wherever_it_stands(database_url, monkeypatch):
    days = {
        "one at Geneva for 30 days, one at Chicago": 30,
        "one at Geneva, one at Chicago for 1.5d.": 1.5,
        "one at Geneva; keep for a year; and one at Chicago": 365,
        "Keep for two Weeks, one at Geneva and keep another at Chicago.": 14,
        "one at Geneva and for another day plus one at Chicago": 1,
        "one at Geneva, one at Chicago, for 2 months": 60,
        "for 24h, another at Geneva, one at Chicago": 1,
        "one at Geneva, one at Chicago": None,
    }
    for text, length in zip(await reworded(database_url, monkeypatch, "0007", days), days.values(), strict=True):
        sentence = parse_sentence(text, INDEX)
        assert [INDEX.matching(one.expression) for one in sentence.clauses] == [{0, 1}, {2, 3}]
        assert (sentence.lifetime, sentence.clause_lifetimes) == (length and timedelta(days=length), None), text


async def test_words_in_the_name_of_a_place_do_not_become_a_lifetime(database_url, monkeypatch):
    said = ["one at home for a day, one on tape"]
    found = await reworded(database_url, monkeypatch, "0007", said, site="Home-for-a-day")
    assert found == ["one at home for a day, plus one anywhere on tape"]


async def test_a_lifetime_of_the_second_release_stays_with_its_clause(database_url, monkeypatch):
    said = ["one at Geneva for 30 days, one at Chicago"]
    assert await reworded(database_url, monkeypatch, "0067", said) == said


async def test_an_or_of_the_first_release_still_binds_before_other_conditions(database_url, monkeypatch):
    meant = {
        "one on tape at Geneva or disk": [(1, {1})],
        "one on tape at Geneva\N{NO-BREAK SPACE}or\N{NO-BREAK SPACE}disk": [(1, {1})],
        "one on disk at Chicago OR on tape, one at S0 or Chicago on disk": [(1, {2}), (1, {0, 2})],
        "two on tape at Geneva or Chicago": [(2, {1, 3})],
    }
    assert await upgraded(database_url, monkeypatch, "0007", meant) == list(meant.values())


async def test_an_or_of_the_second_release_still_starts_an_alternative(database_url, monkeypatch):
    assert await upgraded(database_url, monkeypatch, "0067", ["one on tape at Geneva or disk"]) == [[(1, {0, 1, 2})]]
