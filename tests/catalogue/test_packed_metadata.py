"""Files' metadata answers the same in blocks as in rows. Datasets, which are never packed, are the twins."""

import asyncio
import random
from datetime import UTC, datetime, timedelta
from functools import partial

import pytest

from kestrel.api.routes.names.did_metadata import NamedValues, change_many
from kestrel.catalogue.admin import imported
from kestrel.catalogue.admin.imported import Description
from kestrel.catalogue.filling import fills
from kestrel.catalogue.names import descriptions, dids, listings, md5s, metadata, metadata_blocks, packed_search, search
from kestrel.catalogue.names.search import Search
from kestrel.catalogue.restoring import origins
from kestrel.launcher.database.postgres import connected
from kestrel.model.metadata import condition
from tests.catalogue.test_packs import register
from tests.support.rig import did, eventually
from tests.support.rule_steps import sql

COUNT = 90
KEYS = "events", "k", "hidden", "access_cnt"
VALUES = [
    *(1234, 12345, 12345678, 123456789, "123456789012", "1234567890123", "1234$", "1234'a"),
    *(0, 1, 1.0, 1.5, -3, 10, 10**30, 1e-7, True, False, [1], {"a": None}),
    *(
        "1",
        "1.0",
        "1.10",
        "01",
        "1e1",
        "+1.",
        "true",
        "True",
        "",
        "a",
        "ab",
        "a'b\\",
        "a b:*",
        "é",
        "x" * 900,
        "x" * 901,
    ),
]
ASKED = [
    *(one for one in VALUES if not isinstance(one, list | dict)),
    "a*",
    "*b",
    "1*",
    *("1234*", "12345*", "12345678*", "1234567890123*"),
    "0*",
    "a'*",
    "x" * 500 + "*",
    "*",
]
START = datetime(2024, 1, 1, tzinfo=UTC)


@pytest.fixture
async def twins(rig, monkeypatch):
    monkeypatch.setattr(metadata_blocks, "RESTS_AFTER", timedelta(0))
    for n in range(COUNT):
        await rig.start_upload(f"f{n}", "A", b"x")
        await rig.create(f"d{n}")
    return await rig.db.read(lambda tx: dids.find_part(tx, [did(f"{kind}{n}") for kind in "fd" for n in range(COUNT)]))


def put(rig, entry, values):
    return rig.db.run(partial(metadata.put, entry=entry, values=values, author=rig.author))


def describe(rig, theirs):
    return rig.db.run(partial(imported.describe, theirs=theirs, author=rig.author))


async def pack_all(rig):
    while await rig.db.run(metadata_blocks.pack_due):
        pass


async def found(rig, kind, *alternatives):
    wanted = Search(did("f").scope, kind, [[condition(*pair) for pair in one.items()] for one in alternatives])
    return [name[1:] async for page in search.names(rig.db, wanted) for name in page]


async def held(rig, twins, kind):
    ids = [twins[did(f"{kind}{n}")].id for n in range(COUNT)]
    values, dated = (
        await rig.db.read(partial(metadata.of, ids=ids)),
        await rig.db.read(partial(listings.describe, ids=ids)),
    )
    return [(repr(sorted(values[id_].items())), dated[id_].created_in_rucio) for id_ in ids]


async def test_the_index_finds_a_value_by_itself_and_by_each_of_its_starts(rig):
    values = ["12345678901234567"[:n] for n in range(1, 18)] + ["1234$", "1'\\&é:*x", "a12345", "9" * 900]
    missed = """SELECT value, n FROM unnest($1::text[]) value, terms('k', jsonb_build_array(value, 7)) indexed,
        generate_series(1, length(value)) n
        WHERE NOT indexed @@ (asking_for('k', value, false) && asking_for('k', left(value, n), true))
            OR indexed @@ asking_for('k', left(value, n), false) AND n < least(length(value), 400) AND value !~ '\\$'"""
    assert await sql(rig, missed, values) == []


@pytest.mark.parametrize("seed", range(3))
async def test_files_answer_as_their_twins_after_any_history(rig, twins, monkeypatch, seed):
    luck = random.Random(seed)

    def some():
        return {key: luck.choice([*VALUES, *[None] * 5]) for key in luck.sample(KEYS, 2)}

    def filters():
        relations = "", "", ".ne", ".gt", ".gte", ".lt", ".lte"
        return {
            key + luck.choice(relations): luck.choice(ASKED)
            for key in luck.choices(["k", "hidden"], k=luck.choice([1, 1, 2]))
        }

    theirs = [{} for _ in range(COUNT)]
    for _ in range(6):
        chosen = luck.sample(range(COUNT), 50)
        for n in chosen:
            theirs[n] |= some()
        refused = [
            await describe(rig, {did(f"{kind}{n}"): Description(theirs[n], START + timedelta(n)) for n in chosen})
            for kind in "fd"
        ]
        assert sorted((one.did.replace(":f", ":d"), one.key, one.reason) for one in refused[0]) == sorted(
            (one.did, one.key, one.reason) for one in refused[1]
        )
        for n in luck.choices(range(COUNT), k=25):
            values = some() if luck.random() < 0.7 else theirs[n]
            for kind in "fd":
                await put(rig, twins[did(f"{kind}{n}")], values)
        if luck.random() < 0.5:
            await pack_all(rig)
        assert await held(rig, twins, "f") == await held(rig, twins, "d")
    assert await sql(rig, "SELECT FROM metadata_blocks")
    assert not await sql(rig, "SELECT FROM metadata_between(0, 1000) GROUP BY did, key HAVING count(*) > 1")
    matched = 0
    for number in range(150):
        monkeypatch.setattr(packed_search, "FEW", 100 * (number % 2))
        monkeypatch.setattr(packed_search, "SECONDS_A_BLOCK", 5)
        wanted = [filters() for _ in range(luck.choice([1, 1, 2]))]
        names = await found(rig, "dataset", *wanted)
        assert await found(rig, "file", *wanted) == names, wanted
        matched += bool(names)
    assert matched > 60
    for wanted in {"created_after": "2024-02-01"}, {"events.gt": 1}, {"hidden": True}, {"hidden": False}:
        assert await found(rig, "file", wanted) == await found(rig, "dataset", wanted) != []


async def test_probing_that_takes_too_long_gives_way_to_the_blocks(rig, twins, monkeypatch):
    await describe(rig, {did(f"f{n}"): Description({"k": n % 45}, None) for n in range(COUNT)})
    monkeypatch.setattr(packed_search, "FEW", 0)
    probe = packed_search.probe
    monkeypatch.setattr(
        packed_search, "probe", lambda one, test, given: f"pg_sleep(30) IS NULL AND {probe(one, test, given)}"
    )
    monkeypatch.setattr(packed_search, "SECONDS_A_BLOCK", 0.01)
    monkeypatch.setattr(search, "PAGE", 1)
    assert await found(rig, "file", {"k": 7}) == ["52", "7"]


async def test_a_change_and_the_packer_take_turns(rig, twins):
    async def waits():
        return await sql(rig, "SELECT FROM pg_locks WHERE classid = 141 AND NOT granted")

    async def slowly(tx):
        await metadata.put(tx, entry, {"k": "new"}, rig.author)
        packing = asyncio.create_task(pack_all(rig))
        await eventually(waits, 2.5)
        return [packing]

    await put(rig, entry := twins[did("f0")], {"k": "old"})
    await (await rig.db.run(slowly))[0]
    assert await sql(rig, "SELECT key, value FROM metadata_of($1)", entry.id) == [("k", "new")]
    assert not await sql(rig, "SELECT FROM metadata")


async def test_an_earlier_releases_rows_are_packed_and_an_erased_files_go(rig, twins):
    ids = [entry.id for entry in twins.values()]
    await sql(rig, "INSERT INTO metadata SELECT id, 'k', to_jsonb(id) FROM unnest($1::bigint[]) id", ids)
    records = "SELECT id, $2, jsonb_build_object('k', id | 1, 'gone', 1) FROM unnest($1::bigint[]) id"
    await sql(rig, f"INSERT INTO imported_dids {records}", ids, START)
    await sql(rig, "INSERT INTO unchecked_md5s VALUES (63)")

    async def everything(tx):
        unchecked = [await md5s.is_unchecked(tx, id_) for id_ in (61, 63)]
        return (
            await metadata.of(tx, ids),
            await metadata_blocks.taken(tx, ids),
            await listings.describe(tx, ids),
            unchecked,
        )

    before = await rig.db.read(everything)
    await sql(rig, "SELECT fill_later('packing metadata', 'metadata')")
    await fills.finish(rig.db)
    assert await rig.db.read(everything) == before
    assert await sql(rig, "SELECT count(*) FROM metadata UNION ALL SELECT count(*) FROM unchecked_md5s") == [
        (COUNT,),
        (0,),
    ]
    files = [twins[did(f"f{n}")].id for n in range(COUNT)]
    await rig.db.run(partial(metadata_blocks.forget, files=files[1:]))
    assert await sql(rig, "SELECT vals FROM metadata_blocks") == [([files[0]],)]


async def test_a_restored_catalogue_knows_which_packed_values_it_began_with(rig, twins):
    await describe(rig, {did(f"{kind}{n}"): Description({"k": "a = b"}, None) for kind in "fd" for n in (0, 1)})
    for _ in range(2):
        await rig.db.run(partial(origins.record, had_clock=True), long=True)
    details = 'k = "a = b"', "k = 1", "other = 1"
    for kind in "fd":
        asked = [
            (what, str(did(f"{kind}{n}")), "", detail)
            for what in ("metadata", "metadata removal")
            for n in (0, 2)
            for detail in details
        ]
        own = await rig.db.read(lambda tx, asked=asked: tx.for_all(origins.SQL.own, asked))
        assert sorted(map(tuple, own)) == sorted(asked[1:8])


async def test_a_bulk_change_locks_blocks_in_their_order_and_not_in_that_of_names(rig, monkeypatch):
    """While it waits for the first block, it must not have the second."""

    async def waits():
        return await sql(
            rig, "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'"
        )

    def change(value):
        changes = [NamedValues("t", name, {"k": value}) for name in "az"]
        return rig.db.run(partial(change_many, changes=changes, author=rig.author))

    monkeypatch.setattr(metadata_blocks, "RESTS_AFTER", timedelta(0))
    [first], _, [last] = [await register(rig, names) for names in (["z"], [f"m{n}" for n in range(64)], ["a"])]
    await change("old")
    await pack_all(rig)
    lock = "SELECT count(*) FROM (SELECT FROM metadata_blocks WHERE block = $1 FOR UPDATE SKIP LOCKED) free"
    async with connected(rig.config.database_url) as other, other.transaction():
        assert await other.fetchval(lock, first >> metadata_blocks.BITS) == 1
        changing = asyncio.create_task(change("new"))
        await eventually(waits)
        free = await other.fetchval(lock, last >> metadata_blocks.BITS)
    await changing
    assert free == 1 and await sql(rig, "SELECT value FROM metadata") == [("new",)] * 2


async def test_a_registration_brings_back_no_key_that_was_packed_when_it_was_removed(rig, twins):
    def fill_in(**meta):
        wanted = {did("f0"): descriptions.stated(meta)}
        return rig.db.run(partial(descriptions.fill_in, wanted=wanted, author=rig.author))

    await fill_in(packed=1, kept=1)
    await pack_all(rig)
    assert not await sql(rig, "SELECT FROM metadata")
    await fill_in(loose=1)
    await put(rig, file := twins[did("f0")], dict.fromkeys(["packed", "loose", "new"]))
    await fill_in(packed=2, loose=2, kept=2, new=2)
    assert await rig.db.read(partial(metadata.of, ids=[file.id])) == {file.id: {"kept": 1, "new": 2}}
