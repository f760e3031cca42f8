"""Packing changes no answer. `pytest --packed` shows the same for all other tests."""

import asyncio
import os
import random
from datetime import timedelta
from functools import partial
from hashlib import md5
from uuid import UUID

import asyncpg
import pytest
from msgspec import structs

from kestrel.catalogue.copies import files, packer
from kestrel.catalogue.filling import indexes
from kestrel.catalogue.lifecycle import upload_steps, uploads
from kestrel.catalogue.names import dids, metadata, search
from kestrel.daemons import expirer
from kestrel.decisions.uploads import attempts
from kestrel.launcher.database.postgres import connected
from kestrel.model.errors import KestrelError
from kestrel.model.files import DidState
from kestrel.model.metadata import Condition
from kestrel.model.stores import Seal
from tests.support import packing
from tests.support.rig import did, eventually
from tests.support.rule_steps import sql

pytestmark = pytest.mark.loose

SEEDS = range(*map(int, os.environ.get("KESTREL_SEEDS", "0 2").split()))
AT_ONCE = timedelta()
LOOSE = """SELECT (SELECT count(*) FROM dids WHERE kind = 'file'), count(*), (SELECT count(*) FROM contents)
    FROM file_states"""
WHOLE = [f"SELECT * FROM {view} ORDER BY 1, 2" for view in ("all_dids", "all_states", "all_contents", "former_parents")]
LIVE = "state IN ('provisional', 'registered')"
END = 2**63 - 1
# Each door, and the same in plain SQL. `a` is a row of random arguments. The doors to pages must also keep their order.
DOORS = {
    "SELECT * FROM did(a.id)": "SELECT * FROM d WHERE id = a.id",
    "SELECT * FROM dids_of(a.ids) ORDER BY 1": "SELECT * FROM d WHERE id = ANY(a.ids) ORDER BY 1",
    "SELECT * FROM live_dids(a.ids) ORDER BY 1": f"SELECT * FROM d WHERE id = ANY(a.ids) AND {LIVE} ORDER BY 1",
    "SELECT * FROM dids_between(a.id, a.last) ORDER BY 1": """SELECT * FROM d WHERE id BETWEEN a.id AND a.last
        ORDER BY 1""",
    "SELECT * FROM did_named('t', a.name)": "SELECT * FROM d WHERE name = a.name",
    "SELECT * FROM live_named('t', a.name)": f"SELECT * FROM d WHERE name = a.name AND {LIVE}",
    "SELECT * FROM looked_up('t', a.name)": f"""SELECT kind, id, bytes, adler32, md5, guid, noted, replicas, datasets
        FROM d LEFT JOIN s ON file = id WHERE name = a.name AND {LIVE}""",
    "SELECT * FROM ids_with_guid(a.guid) ORDER BY 1": "SELECT id FROM d WHERE guid = a.guid ORDER BY 1",
    "SELECT * FROM page_of_ids(a.id, a.last, a.most)": """SELECT id FROM d WHERE id BETWEEN a.id AND a.last
        ORDER BY 1 LIMIT a.most""",
    "SELECT * FROM erased_between(a.id, a.last) ORDER BY 1": """SELECT id FROM d WHERE id BETWEEN a.id AND a.last
        AND state = 'erased' ORDER BY 1""",
    "TABLE all_erased ORDER BY 1": "SELECT id FROM d WHERE state = 'erased' ORDER BY 1",
    "SELECT * FROM last_ids(a.id, a.last, a.most)": """SELECT id FROM d WHERE id BETWEEN a.id AND a.last
        ORDER BY 1 DESC LIMIT a.most""",
    "SELECT * FROM page_of_births(a.id, a.since, a.most)": f"""SELECT id FROM d
        WHERE id > a.id AND created_at > a.since AND {LIVE} ORDER BY 1 LIMIT a.most""",
    "SELECT * FROM page_of_names('t', a.name, a.most)": """SELECT id, name, kind FROM d WHERE name > a.name
        ORDER BY name LIMIT a.most""",
    "SELECT * FROM owned_files(a.owner) ORDER BY 1": """SELECT id FROM d
        WHERE owner = a.owner AND kind = 'file' AND state = 'registered' ORDER BY 1""",
    "SELECT * FROM page_of_owned(a.owner, a.id, a.most)": """SELECT id FROM d
        WHERE owner = a.owner AND kind = 'file' AND state = 'registered' AND id > a.id ORDER BY 1 LIMIT a.most""",
    "SELECT count_of_files(a.last), last_file()": """SELECT least(a.last, count(*) FILTER (WHERE state = 'registered')),
        max(id) FROM d WHERE kind = 'file'""",
    "SELECT * FROM state_of(a.id)": "SELECT * FROM s WHERE file = a.id",
    "SELECT * FROM states_of(a.ids) ORDER BY 1": "SELECT * FROM s WHERE file = ANY(a.ids) ORDER BY 1",
    "SELECT * FROM states_between(a.id, a.last) ORDER BY 1": """SELECT * FROM s WHERE file BETWEEN a.id AND a.last
        ORDER BY 1""",
    "SELECT * FROM page_of_files(a.id, a.most)": "SELECT file FROM s WHERE file > a.id ORDER BY 1 LIMIT a.most",
    f"SELECT file FROM page_of_shared(a.id, {END}) JOIN s USING (file) WHERE length(datasets) > 8 ORDER BY 1": """
        SELECT file FROM s WHERE file > a.id AND length(datasets) > 8 ORDER BY 1""",
    "SELECT * FROM page_of_arrivals(a.id, a.since, a.most)": f"""SELECT file FROM s JOIN d ON id = file
        WHERE file >= a.id AND {LIVE} AND EXISTS (SELECT FROM unpacked_replicas(replicas) WHERE verified_at > a.since)
        ORDER BY 1 LIMIT a.most""",
    "SELECT * FROM datasets_of(a.id)": "SELECT dataset FROM c WHERE file = a.id ORDER BY 1",
    "SELECT * FROM membership(a.id, a.dataset)": "SELECT joined_at FROM c WHERE (file, dataset) = (a.id, a.dataset)",
    "SELECT * FROM members(a.dataset) ORDER BY 1": "SELECT file FROM c WHERE dataset = a.dataset ORDER BY 1",
    "SELECT * FROM members_between(a.dataset, a.id, a.last) ORDER BY 1": """SELECT file FROM c
        WHERE dataset = a.dataset AND file BETWEEN a.id AND a.last ORDER BY 1""",
    "SELECT * FROM page_of_members(a.dataset, a.id, a.most, a.last)": """SELECT file FROM c
        WHERE dataset = a.dataset AND file BETWEEN a.id AND a.last ORDER BY 1 LIMIT a.most""",
    "SELECT * FROM members_before(a.dataset, a.id, a.most)": """SELECT file FROM c
        WHERE dataset = a.dataset AND file < a.id ORDER BY 1 DESC LIMIT a.most""",
    "SELECT * FROM page_of_contents(a.dataset, a.id, a.since, a.most)": """SELECT dataset, file
        FROM c JOIN d ON id = file WHERE (dataset, file) > (a.dataset, a.id) AND created_at > a.since
        ORDER BY 1, 2 LIMIT a.most""",
    "SELECT * FROM contents_between(a.id, a.last) ORDER BY 1, 2": """SELECT file, dataset FROM c
        WHERE file BETWEEN a.id AND a.last ORDER BY 1, 2""",
}
PLAIN = """CREATE TEMP TABLE d ON COMMIT DROP AS TABLE all_dids; CREATE TEMP TABLE s ON COMMIT DROP AS TABLE all_states;
    CREATE TEMP TABLE c ON COMMIT DROP AS TABLE all_contents;
    CREATE INDEX ON d (id); CREATE INDEX ON s (file);
    SELECT setseed({});
    CREATE TEMP TABLE arguments ON COMMIT DROP AS
    SELECT id + random(-1, 1) AS id, id + random(0, 900) AS last, guid, created_at AS since,
        name || repeat('x', random(0, 3) / 3) AS name, (ARRAY[1, 3, 40, 700])[random(1, 4)] AS most,
        random(1, 2) AS owner, random(1, 3)::bigint AS dataset,
        ARRAY(SELECT id + random(-99, 99) FROM generate_series(1, 50)) AS ids
    FROM (SELECT * FROM d WHERE kind = 'file' ORDER BY random() LIMIT 8) picked"""


def guid_of(name):
    """Some files have none, and many share one."""
    return None if name.endswith("7") else UUID(md5(name[: 4 if name.endswith("3") else None].encode()).hexdigest())


async def register(rig, names, dataset=None):
    """Returns their ids."""

    def upload(name):
        digest = None if name.endswith("5") else md5(name.encode()).digest()
        adler32 = random.Random(name).choice([0, 1, 2**31, 2**32 - 1])
        return uploads.Upload(
            did(name), len(name), adler32, "A", rig.author, dataset and did(dataset), digest, guid_of(name)
        )

    async def as_moved(tx):
        async with files.hold(tx, [file.id for file, _ in opened]) as held:
            for file, replica in opened:
                now = held[file.id].still(replica)
                held[file.id].change(now, attempt=structs.replace(now.attempt, seal=Seal.MOVE))

    opened = await rig.db.run(lambda tx: uploads.start(tx, list(map(upload, names))))
    await rig.db.run(as_moved)
    steps = [upload_steps.Step(file.id, one, attempts.Verified(one.attempt.final)) for file, one in opened]
    await rig.db.run(lambda tx: upload_steps.advance(tx, steps))
    return [file.id for file, _ in opened]


async def end(rig, ids):
    async def work(tx):
        async with files.hold(tx, ids) as held:
            for file in held.values():
                file.state, file.datasets, file.locks, file.replicas = DidState.ERASED, frozenset(), frozenset(), ()

    await rig.db.run(work)


async def everything(rig):
    return await rig.db.read(lambda tx: _all_rows(tx, WHOLE))


async def _all_rows(tx, statements):
    return [list(map(tuple, await tx.rows(statement))) for statement in statements]


async def loose(rig):
    """Names, states and memberships."""
    return tuple(await rig.db.read(lambda tx: tx.row(LOOSE)))


async def wrong_doors(rig, salt):
    async def compare(tx):
        await tx.connection.execute(PLAIN.format(salt))
        return [
            door
            for door, plain in DOORS.items()
            if await tx.connection.fetchval(
                f"""SELECT bool_or(ARRAY(SELECT ROW(x.*)::text FROM ({door}) x)
                    <> ARRAY(SELECT ROW(x.*)::text FROM ({plain}) x)) FROM arguments a"""
            )
        ]

    return await rig.db.run(compare)


@pytest.mark.parametrize("seed", SEEDS)
async def test_each_door_gives_what_plain_tables_would_through_a_random_history(rig, seed):
    """With enough files that packs and runs are cut, and names that fall between those that are packed."""
    luck, ids, members = random.Random(seed), {}, {name: set() for name in ("d1", "d2", "d3")}
    for name in members:
        await rig.create(name)
    await sql(rig, "INSERT INTO accounts (name) VALUES ('bob')")

    async def upload(count=60):
        names = sorted({f"{luck.choice('fgh')}{luck.randrange(10**6)}" for _ in range(count)} - ids.keys())
        luck.shuffle(names)
        ids.update(zip(names, await register(rig, names, dataset := luck.choice(["d1", "d1", "d2"])), strict=True))
        members[dataset].update(names)

    async def attach():
        names = set(luck.sample(sorted(ids), 40)) - members[dataset := luck.choice(sorted(members))]
        await rig.attach(dataset, *sorted(names))
        members[dataset] |= names

    async def detach():
        dataset = luck.choice([name for name in members if members[name]])
        names = luck.sample(sorted(members[dataset]), min(len(members[dataset]), 30))
        await rig.detach(dataset, *names)
        members[dataset] -= {*names}

    async def rule():
        await rig.add_rule(luck.choice(sorted(members)), luck.choice("AB"), comment=str(len(ids)))

    async def hand_over():
        async def give(tx):
            async with files.hold(tx, some) as held:
                for file in held.values():
                    file.owner = heir
                await tx.execute("SELECT give_files($1, $2, 7)", some, heir)

        some, heir = luck.sample(sorted(ids.values()), 50), luck.choice([1, 2])
        await rig.db.run(give)

    async def erase():
        names = luck.sample(sorted(ids), 60)
        await end(rig, [ids[name] for name in names])
        for name in names:
            del ids[name]
            for some in members.values():
                some.discard(name)

    await upload(800)
    for step in luck.sample([upload, upload, attach, detach, rule, hand_over, erase] * 2, 10):
        before = await everything(rig)
        await packing.pack_some(rig.db, luck.choice([0.3, 0.6, 1]), luck.getrandbits(30))
        assert await everything(rig) == before
        try:
            await step()
        except KestrelError:
            assert step is rule  # It has that one already.
        await rig.evaluate()
        assert await wrong_doors(rig, luck.random()) == [], step.__name__
        listed = await sql(rig, "SELECT d.name, f.name FROM all_contents, did(dataset) d, did(file) f")
        assert {*listed} == {(dataset, name) for dataset, names in members.items() for name in names}
    [(packs, runs)] = await sql(
        rig, "SELECT (SELECT count(*) FROM packs), count(*) FROM file_runs WHERE list = 'owned'"
    )
    assert packs > 15 and runs > 1


@pytest.fixture
async def resting(rig):
    """The ids of f00 to f69, which are loose and in the dataset `d`."""
    await rig.create("d")
    ids = await register(rig, [f"f{n:02}" for n in range(70)], "d")
    await rig.evaluate()
    return ids


async def test_the_expirer_packs_what_has_rested_and_packs_it_again_after_a_rule(rig, resting):
    assert await packer.pack_idle(rig.db, timedelta(hours=1)) == 0
    await rig.advance(timedelta(hours=2))
    await register(rig, ["young"], "d")
    assert await packer.pack_idle(rig.db, timedelta(hours=1)) == 70
    assert await loose(rig) == (1, 1, 1)
    await rig.add_rule("d", "A")
    await rig.evaluate()
    assert await loose(rig) == (1, 71, 1)  # The names and memberships stay packed.
    await rig.set("files.pack_after", "0s")

    async def all_packed():
        return await loose(rig) == (0, 0, 0)

    async with rig.running(expirer):
        await eventually(all_packed)
    assert len((await rig.file("f07")).locks) == 1


@pytest.mark.parametrize("was_packed", [False, True])
async def test_an_erased_file_keeps_no_row_and_its_name_stays_taken(rig, resting, was_packed):
    if was_packed:
        await packer.pack_idle(rig.db, AT_ONCE)
    await end(rig, resting[3:5])
    await packer.pack_idle(rig.db, AT_ONCE)
    assert await loose(rig) == (0, 0, 0)
    assert await sql(rig, "SELECT state::text, guid, md5 FROM did_named('t', 'f03')") == [("erased", None, None)]
    [refusal] = await rig.db.run(lambda tx: uploads.start(tx, [uploads.Upload(did("f03"), 1, 1, "A", rig.author)]))
    assert "erased" in str(refusal)
    await sql(rig, "SELECT loosen($1)", resting[2:4])
    assert await sql(rig, "TABLE all_erased ORDER BY 1") == [(id_,) for id_ in sorted(resting[3:5])]
    assert not await rig.breaches()


async def test_a_file_that_waits_for_a_copy_or_for_its_rules_reservation_stays_loose(rig, resting):
    await rig.add_rule("d", "B")
    assert await packing.pack_some(rig.db) == 0
    await rig.evaluate()
    assert await packer.pack_idle(rig.db, AT_ONCE) == 0


async def test_indexes_that_packing_has_emptied_shrink(rig, monkeypatch):
    async def sizes():
        named = "SELECT relname, pg_relation_size(oid) FROM pg_class WHERE relname ^@ 'dids_name'"
        return dict(await sql(rig, named))

    monkeypatch.setattr(indexes, "WORTH_SHRINKING", 30_000)
    await register(rig, [f"{n:0200}" for n in range(300)])
    async with connected(rig.config.database_url) as own:
        await own.execute("VACUUM dids")
        full = await sizes()
        with pytest.raises(asyncpg.UniqueViolationError):  # It leaves what a rebuild that was cut off does.
            await own.execute("CREATE UNIQUE INDEX CONCURRENTLY dids_name_ccnew ON dids (scope)")
        await own.execute("VACUUM dids")
        await indexes.shrink(rig.db, packer.LOOSE_TABLES)
        assert (await sizes())["dids_name"] == full["dids_name"]
        await packer.pack_idle(rig.db, AT_ONCE)
        await own.execute("VACUUM (ANALYZE) dids")
    await indexes.shrink(rig.db, packer.LOOSE_TABLES)
    assert await sizes() == {"dids_name": 8192}


@pytest.mark.parametrize(("seconds", "sizes"), [(0, [32, 16, 8, 8, 6]), (600, [32, 38])])
async def test_batches_follow_the_time_that_they_take(rig, resting, monkeypatch, seconds, sizes):
    async def counting(tx, ids, rest):
        seen.append(len(ids))
        return await real(tx, ids, rest)

    seen, real = [], packer.pack
    for name, value in {"FIRST_BATCH": 32, "LEAST_BATCH": 8, "BATCH_SECONDS": seconds, "pack": counting}.items():
        monkeypatch.setattr(packer, name, value)
    assert await packer.pack_idle(rig.db, AT_ONCE) == 70
    assert seen == sizes


async def test_a_held_file_is_passed_over(rig, resting):
    async def change_one(tx):
        async with files.hold(tx, resting[:1]) as held:
            assert await packer.pack_idle(rig.db, AT_ONCE) == 69
            [replica] = held[resting[0]].replicas
            held[resting[0]].change(replica, read_at=held[resting[0]].seen_at)

    await rig.db.run(change_one)
    assert await loose(rig) == (1, 1, 1)


async def until_one_waits(connection):
    waiting = "SELECT 1 FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY(pg_blocking_pids(pid))"
    await eventually(partial(connection.fetchval, waiting))


async def during(rig, work, statement, *arguments):
    """The work begins once the packer has written everything, and waits for it."""
    async with connected(rig.config.database_url) as packers:
        async with packers.transaction():
            assert await packers.fetchval(statement, *arguments)
            working = asyncio.ensure_future(work)
            await until_one_waits(packers)
        return await working


def during_packing(rig, ids, work):
    return during(rig, work, "SELECT pack_files($1, 'infinity') = cardinality($1::bigint[])", ids)


async def test_a_name_is_not_free_while_its_file_is_being_packed_or_afterwards(rig, resting):
    twin = uploads.Upload(did("f03"), 1, 1, "A", rig.author)
    born = rig.db.run(lambda tx: tx.rows(uploads.SQL.register, ["t"], ["f03"], [1], [1], [1], [None], [None]))
    assert await during_packing(rig, resting, born) == []
    [refusal] = await rig.db.run(lambda tx: uploads.start(tx, [twin]))
    assert isinstance(refusal, KestrelError)
    with pytest.raises(KestrelError, match="is taken"):
        await rig.create("f03")
    assert await sql(rig, "SELECT id FROM all_dids WHERE name = 'f03'") == [(resting[3],)]


async def test_a_file_leaves_a_run_that_the_packer_is_rewriting(rig, resting):
    await rig.db.run(partial(packer.pack, ids=resting[:35], rest=AT_ONCE))
    await during_packing(rig, resting[35:], rig.detach("d", "f03"))
    assert await sql(rig, "SELECT count(*) FROM members((SELECT id FROM did_named('t', 'd')))") == [(69,)]
    assert await sql(rig, "SELECT child, joined_at IS NOT NULL FROM former_parents") == [(resting[3], True)]


async def test_the_packer_gets_its_turn_after_a_file_has_left_a_run(rig, resting):
    await rig.db.run(partial(packer.pack, ids=resting[:35], rest=AT_ONCE))
    leaving = "SELECT loosen($1) IS NOT NULL"
    assert await during(rig, packer.pack_idle(rig.db, AT_ONCE), leaving, resting[:1]) == 35


async def test_a_guid_is_given_to_a_file_that_is_being_packed(rig, resting):
    guid = UUID(int=7)
    await during_packing(rig, resting, sql(rig, "SELECT give_guids($1, $2)", [resting[7], resting[8]], [guid, guid]))
    assert await sql(rig, "SELECT * FROM ids_with_guid($1)", guid) == [(resting[7],)]


STEPS = [f"DELETE ON {table}" for table in ("dids", "file_states", "contents", "file_runs")] + [
    f"INSERT ON {table}" for table in ("file_runs", "packs", "pack_states", "pack_places")
]
DIE = """CREATE FUNCTION die() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(60); RETURN NULL; END $$"""


async def killed_after_each(rig, steps, statement, *arguments):
    await sql(rig, DIE)
    for step in steps:
        await sql(rig, f"CREATE TRIGGER die AFTER {step} EXECUTE FUNCTION die()")
        async with connected(rig.config.database_url) as packers:
            with pytest.raises((asyncpg.AdminShutdownError, asyncpg.ConnectionDoesNotExistError)):
                await packers.execute(statement, *arguments)
        await sql(rig, f"DROP TRIGGER die ON {step.split()[-1]}")
        yield step
    await sql(rig, "DROP FUNCTION die")


async def test_a_packer_that_is_killed_after_any_write_changes_nothing(rig, resting):
    await rig.db.run(partial(packer.pack, ids=resting[::2], rest=AT_ONCE))
    before = await everything(rig)
    async for step in killed_after_each(rig, STEPS, "SELECT pack_files($1, 'infinity')", resting):
        assert (await everything(rig), await loose(rig)) == (before, (35, 35, 35)), step
    assert await packer.pack_idle(rig.db, AT_ONCE) == 35
    assert await everything(rig) == before


@pytest.mark.parametrize("most_fetched", [search.MOST_FETCHED, 5])
async def test_searches_find_the_same(rig, resting, monkeypatch, most_fetched):
    monkeypatch.setattr(search, "PAGE", 7)
    monkeypatch.setattr(search, "MOST_FETCHED", most_fetched)
    await register(rig, ["alone", "f5", "zz"])

    async def describe(tx):
        entries = await dids.find(tx, names := [did(f"f{n:02}") for n in range(0, 70, 2)])
        for n, name in enumerate(names):
            await metadata.put(tx, entries[name], {"run": n % 3, "rare": n}, rig.author)

    def one(text):
        return [Condition(*part.split()) for part in text.split(", ") if part]

    async def found():
        return [[name async for page in search.names(rig.db, each) for name in page] for each in searches]

    await rig.db.run(describe)
    await end(rig, [resting[4], resting[31]])
    wanted = ["", "name = f3*", "name = *1", "name = f33", "name > f60", "name <> f*", "run = 1", "rare < 3, run = 0"]
    wanted += ["run = 2, name = f5*", f"guid = {guid_of('f12')}", "bytes = 3, adler32 = 00000001", "account = ada"]
    searches = [search.Search("t", kind, [one(text)]) for text in wanted for kind in ("file", "all")]
    searches += [search.Search("t", "file", [one(text)], True) for text in ("name = d", "name = *l*", "run = 1")]
    searches.append(search.Search("t", "all", [one("name = f0*"), one("run = 0"), one("name = zz")]))
    before = await found()
    assert all(before)
    for share in 0.5, 1:
        await packing.pack_some(rig.db, share)
        assert await found() == before
    await sql(rig, "SELECT loosen($1)", resting[::3])
    assert await found() == before


@pytest.mark.parametrize(
    "damage",
    [
        "UPDATE packs SET last_name = 'f' WHERE last_name = 'f69'",
        "DELETE FROM file_runs WHERE list = 'owned'",
        "DELETE FROM file_runs WHERE list = 'members'",
        "UPDATE file_runs SET subject = 99 WHERE list = 'owned'",
        "INSERT INTO file_runs SELECT 99, up_to, list, files, joined FROM file_runs WHERE list = 'members'",
        "DELETE FROM pack_places",
        "DELETE FROM pack_states",
    ],
)
async def test_the_check_finds_damage_to_packs(rig, resting, damage):
    await packer.pack_idle(rig.db, AT_ONCE)
    tables = "packs", "pack_states", "pack_places", "file_runs"
    saving = "CREATE TEMP TABLE saved_{0} AS TABLE {0}; ALTER TABLE saved_{0} DROP ballast;"
    async with connected(rig.config.database_url) as own:
        await own.execute("".join(map(saving.format, tables)) + damage)
        assert await rig.breaches()
        await own.execute("".join(f"DELETE FROM {name}; INSERT INTO {name} TABLE saved_{name};" for name in tables))


ASK = "SELECT ask_directory($1, array_fill('t'::text, ARRAY[$3::int]), array_fill('x'::text, ARRAY[$3]), $2)"


async def ask(rig, wishes):
    await sql(rig, "INSERT INTO starts SELECT id, id, NULL FROM this_start ON CONFLICT DO NOTHING")  # All vouch for it.
    [(cells,)] = await sql(rig, ASK, list(wishes), list(wishes.values()), len(wishes))
    return dict(zip(wishes, cells, strict=True))


async def test_the_first_claim_stands_however_the_directory_is_packed(rig, monkeypatch):
    monkeypatch.setattr(packer, "CLAIMS", 250)
    luck, first = random.Random(0), {}
    keys = [-(2**63), END, *(luck.getrandbits(64) - 2**63 for _ in range(2000))]
    for rest in timedelta(days=1), timedelta(days=1), AT_ONCE, timedelta(days=1), AT_ONCE:
        wishes = {key: luck.randrange(1, 9) for key in {*luck.sample(keys, 700), *keys[:2]}}
        first = wishes | first
        assert await ask(rig, wishes) == {key: first[key] for key in wishes}
        await packer.pack_claims(rig.db, rest)
        assert await ask(rig, dict.fromkeys(keys)) == {key: first.get(key) for key in keys}
    assert await sql(rig, "SELECT count(*), (SELECT count(*) > 5 FROM directory_runs) FROM directory") == [(0, True)]


async def test_many_loose_claims_are_read_only_once_the_runs_would_gain_enough(rig, monkeypatch):
    async def left_of(keys):
        await ask(rig, dict.fromkeys(keys, 1))
        await sql(rig, "ANALYZE directory, directory_runs")
        await packer.pack_claims(rig.db, timedelta(days=1))
        return (await sql(rig, "SELECT count(*) FROM directory"))[0][0]

    monkeypatch.setattr(packer, "QUICKLY_READ", 0)
    assert await left_of(range(0, 120_000, 100)) == 0  # They make four runs.
    assert await left_of(range(1, 64)) == 63
    assert await left_of([119_001]) == 0


async def test_a_claim_that_waits_for_the_packer_does_not_win(rig):
    await ask(rig, {5: 1})
    assert await during(rig, ask(rig, {5: 2}), "SELECT pack_claims(0, 10, 1) IS NULL") == {5: 1}
    assert await sql(rig, "TABLE all_claims") == [(5, 1)]


async def test_a_page_of_newer_memberships_reads_no_packed_file_beyond_its_end(rig, resting):
    """A restore asks for many pages, and each would else go through all the files at rest."""

    async def counted(tx):
        probes = "SELECT idx_scan + seq_scan FROM pg_stat_xact_user_tables WHERE relname = 'packs'"
        before = await tx.value(probes)
        page = await tx.column("SELECT file FROM page_of_contents($1, $2, $3, 3)", dataset, max(resting), since)
        return page, await tx.value(probes) - before

    await rig.create("later")
    await register(rig, [f"g{n:02}" for n in range(70)], "later")
    await rig.evaluate()
    assert await packer.pack_idle(rig.db, AT_ONCE) == 140
    [(dataset, since)] = await sql(rig, "SELECT id, catalogue_now() FROM did_named('t', 'd')")
    newer = await register(rig, list("wxyz"), "d")
    page, probes = await rig.db.run(counted)
    assert page == sorted(newer)[:3]
    assert probes < 10


@pytest.mark.parametrize("view", ["all_dids", "all_states"])
async def test_a_view_does_not_compare_each_packed_file_with_each_loose_one(rig, resting, view):
    await packer.pack_idle(rig.db, AT_ONCE)
    await sql(rig, "ANALYZE")
    assert "Anti Join" not in str(await sql(rig, f"EXPLAIN TABLE {view}"))


async def test_a_recursive_search_lists_the_members_once_while_nothing_is_packed(rig, resting):
    statement = search._Statement(search.Search("t", "file", [[Condition("name", "=", "d")]], True), rig.db.grid)
    entries = """SELECT sum(pg_stat_get_xact_tuples_returned(indexrelid)) FROM pg_index
        WHERE indrelid = 'contents'::regclass"""

    async def counted(tx):
        before = await tx.value(entries)
        return len(await tx.rows(statement.text, "", "", *statement.arguments)), await tx.value(entries) - before

    assert await rig.db.read(counted) == (70, 70)
