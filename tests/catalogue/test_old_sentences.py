"""The upgrade gives each stored sentence the meaning that its release's own code gives it."""

import json
import random
import subprocess
import sys
from datetime import UTC, datetime, timedelta

import msgspec
import psycopg
import pytest

from kestrel.catalogue.db import migrate
from kestrel.model.errors import InvalidObject
from kestrel.model.grid import Grid
from kestrel.model.subscriptions import Reading, Template
from tests.support.released import RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, released_source
from tests.unit.test_sentence_meanings import MEANINGS, REFUSED, STORES

RELEASES = {"0.1": (RELEASE_0_1, "0007"), "0.2": (RELEASE_0_2, "0067"), "0.3": (RELEASE_0_3, "0410")}
GRID, NOW = Grid(STORES), datetime(2020, 1, 1, tzinfo=UTC)
AS_RELEASED = """
import inspect, json, sys
from datetime import UTC, datetime
from kestrel.model.errors import KestrelError
from kestrel.model.expressions import StoreIndex
from kestrel.model.sentences import parse_sentence
from kestrel.model.stores import Store

stores, texts = json.load(sys.stdin)
index, found = StoreIndex(Store(*one) for one in stores), {}
now = [datetime(2020, 1, 1, tzinfo=UTC)] * ("now" in inspect.signature(parse_sentence).parameters)
for text in texts:
    try:
        sentence = parse_sentence(text, index, *now)
    except KestrelError:
        continue
    lifetimes = getattr(sentence, "clause_lifetimes", None) or [None] * len(sentence.clauses)
    found[text] = not sentence.erases and [
        [one.copies, sorted(index.matching(one.expression)), one.distinct_sites and getattr(one, "apart_by", "site"),
         str(own or sentence.lifetime)] for one, own in zip(sentence.clauses, lifetimes)]
print(json.dumps({text: meant for text, meant in found.items() if meant}))
"""
CHOSEN = [
    "one copy at CERN for 1.000 days",
    "archive to CERN",
    "two copies on tape, one at CERN, one at Lyon",
    "one on tape at CERN or disk",
    "one on tape at CERN\N{NO-BREAK SPACE}or\N{NO-BREAK SPACE}disk",
    "one at CERN for 30 days, one at Lyon",
    "one at CERN; keep for a year; and one at Lyon",
    "one at CERN and for another day plus one at Lyon",
    "for 24h, another at CERN, one at Lyon",
]


def made_up(count):
    luck = random.Random(7)
    counts = "one|one copy|two|2 copies|three replicas|a copy|another|keep one|at least one|one tape copy|twelve"
    places = "disk|tape|CERN|Lyon|the FNAL|Asia|Europe|North America|CERN_TAPE|Lyon disk|tier 1|tier=0|tier<2"
    leads = "on|on|at|in|or|or in|but not on|outside|not in|with"
    others = "anywhere|at different sites|, at different sites|in different continents|for 30 days|for a year|for 1.5d"
    others += "|forever|until 2090-01-31|for two Weeks"
    joints = ", |, | and |, and | plus |; |. |: |;"
    ends = "|||.|, for 30 days| for 2 years|; keep for 1.000 days| and keep the data until 2091-01-01T12:00:00Z"

    def pick(words):
        return luck.choice(words.split("|"))

    def clause():
        words = (f"{pick(leads)} {pick(places)}" if luck.random() < 0.8 else pick(others) for _ in range(3))
        return " ".join([pick(counts), *list(words)[: luck.choice([0, 1, 1, 1, 2, 2, 3])]])

    return [clause() + "".join(pick(joints) + clause() for _ in range(n % 3)) + pick(ends) for n in range(count)]


async def upgraded(url, monkeypatch, release, templates, **columns):
    """What is stored after an upgrade from a catalogue of that release with such a subscription."""
    with monkeypatch.context() as patch:
        patch.setattr(
            migrate, "MIGRATIONS", [one for one in migrate.MIGRATIONS if one.name[:4] <= RELEASES[release][1]]
        )
        await migrate.migrate(url)
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(
            """WITH owner AS (INSERT INTO accounts (name) VALUES ('ada') RETURNING id)
            INSERT INTO subscriptions (account, name, filter, rules, priority)
            SELECT id, 's', '{}', %s, 3 FROM owner""",
            [json.dumps(templates)],
        )
        for name, value in columns.items():
            connection.execute(f"UPDATE subscriptions SET {name} = %s", [json.dumps(value)])
        connection.cursor().executemany(
            "INSERT INTO stores (name, url, tape, attributes) VALUES (%s, '', %s, %s)",
            [(one.name, one.tape, json.dumps(one.attributes)) for one in STORES],
        )
        await migrate.migrate(url)
        rules, readings = connection.execute("SELECT rules, readings FROM subscriptions").fetchone()
    return list(zip(msgspec.convert(rules, list[Template]), msgspec.convert(readings, list[Reading]), strict=True))


def meant(reading):
    def lifetime(end):
        return str(end - NOW if isinstance(end, datetime) else end and timedelta(seconds=end))

    return [
        [one.copies, sorted(GRID.index.matching(one.expression)), one.distinct_sites and one.apart_by, lifetime(end)]
        for one, end in zip(reading.clauses, reading.ends, strict=True)
    ]


@pytest.mark.parametrize("release", RELEASES)
async def test_every_sentence_that_a_release_took_means_what_it_did(database_url, monkeypatch, tmp_path, release):
    stores = [(one.id, one.name, "", one.tape, one.attributes) for one in STORES]
    asked = json.dumps([stores, [*CHOSEN, *MEANINGS, *REFUSED, *made_up(6000)]])
    environment = {"PYTHONPATH": str(released_source(tmp_path, RELEASES[release][0]))}
    taken = json.loads(
        subprocess.check_output([sys.executable, "-c", AS_RELEASED], input=asked.encode(), env=environment)
    )
    assert len(taken) > 500
    stored = await upgraded(database_url, monkeypatch, release, [{"sentence": text} for text in taken])
    found = {text: meant(reading) for text, (_, reading) in zip(taken, stored, strict=True)}
    wrong = [f"{text}: {found[text]}, not {taken[text]}" for text in taken if found[text] != taken[text]]
    assert not wrong, "\n".join(wrong)


async def test_a_rule_keeps_the_digest_by_which_its_matches_know_it(database_url, monkeypatch):
    templates = [
        Template("one copy at Lyon\N{NO-BREAK SPACE}or on tape", locked=True, comment='é\n"'),
        Template(copies="*", rse_expression="tier=1", lifetime=3600.0, grouping="NONE", priority=5, activity="x"),
        Template(copies=2, rse_expression="*", lifetime=1e10, weight="tier", purge_replicas=True),
        Template(copies=1, rse_expression="*", source_replica_expression="CERN_DISK|(LYON_DISK)"),
    ]
    digests = [one.read(GRID, NOW).digest for one in templates]
    stored = msgspec.to_builtins(templates)
    stored[0]["or_binds_first"] = True
    found = await upgraded(database_url, monkeypatch, "0.3", stored, former_digests={digests[3]: 42})
    assert [template for template, _ in found] == templates
    assert [reading.digest for _, reading in found] == [*digests[:3], 42]
    undated = [msgspec.structs.replace(reading, as_of=None) for _, reading in found]
    assert [template.read(GRID, NOW, found) for template in templates] == undated


async def test_a_sentence_that_names_a_removed_store_is_read_or_else_reported(database_url, monkeypatch):
    gone = [{"id": 99, "name": "OSLO_DISK", "url": "", "tape": False, "attributes": {"site": "Oslo"}}]
    said = [{"sentence": "one at Oslo or Tokyo"}, {"sentence": "one at Lima or Tokyo"}]
    known, unknown = await upgraded(database_url, monkeypatch, "0.3", said, former_stores=gone)
    assert meant(known[1]) == [[1, [6], False, "None"]]
    with pytest.raises(InvalidObject, match="Give it again"):
        unknown[0].meaning(unknown[1], GRID, NOW)
