"""Packed paths and claims answer as loose ones do."""

import asyncio
import random
from datetime import timedelta
from functools import partial
from hashlib import md5

import pytest
from msgspec import structs

from kestrel.catalogue.copies import files, lookups, packer, path_cells, paths, twins
from kestrel.catalogue.copies.path_cells import key_of
from kestrel.catalogue.copies.paths import Claim, Standing
from kestrel.catalogue.lifecycle import adoption
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.decisions.files import transitions
from kestrel.launcher.database.postgres import connected
from kestrel.model.files import Replica, ReplicaState
from tests.catalogue.test_packs import AT_ONCE, SEEDS, during_packing, killed_after_each, register
from tests.support.rig import did
from tests.support.rule_steps import sql

pytestmark = pytest.mark.loose

LOOSE = "SELECT count(*), (SELECT count(*) FROM claimed_paths) FROM replica_notes"


def hashed(name):
    digest = md5(f"t:{name}".encode()).hexdigest()
    return f"t/{digest[:2]}/{digest[2:4]}/{name}"


LAYOUTS = [hashed, str, "site/{}/out/data.root".format, lambda name: f"x/{name}/{name.replace('/', '~')}"]


async def adopt(rig, store, path_of):
    """Many have the same content. Returns their ids."""
    wanted = [
        Existing(Upload(did(name), len(name), sum(name.encode()) % 9 << 28, store, rig.author), path)
        for name, path in path_of.items()
    ]
    assert await rig.db.run(lambda tx: adoption.register(tx, rig.store(store), wanted)) == [True] * len(wanted)
    return [id_ for (id_,) in await sql(rig, "SELECT id FROM unnest($1::text[]) n, did_named('t', n)", list(path_of))]


async def pack(rig, ids, rest=AT_ONCE):
    await sql(rig, "SELECT pack_files($1, 'infinity')", ids)
    await packer.pack_clues(rig.db, rest)


async def all_claims(tx, most):
    found, after = [], path_cells.BEFORE_ALL
    while len(page := await tx.rows(path_cells.SQL.contents_after, *after, most)) == most:
        found += map(tuple, page)
        after = page[-1][:2]
    return [*found, *map(tuple, page)]


async def seen(rig, ids, asked):
    stores = [rig.store(name).id for name in "AB"]

    async def read(tx):
        found = [structs.replace(file, seen_at=None, packed=False) for file in (await files.look(tx, ids)).values()]
        listed = await tx.rows(lookups.SQL.replicas_of, ids)
        named = await tx.rows(lookups.SQL.named, ["t"] * len(found), [file.name for file in found])
        doomed = [
            twins.Doomed(store, "dark", file.bytes, adler32, most=10_000)
            for file, store in zip(found[:4], stores * 2, strict=True)
            for adler32 in (None, file.adler32)
        ]
        return {
            "files": found,
            "listed": sorted((id_, lookups._listed(packed, own, hidden)) for id_, packed, own, hidden, _ in listed),
            "named": sorted((row["id"], lookups._listed(row["replicas"], row["paths"], None)) for row in named),
            "view": await tx.rows("SELECT file, store, path, cached_at FROM replicas ORDER BY 1, 2"),
            "alike": [sorted(file.name for file in each) for each in await paths.alike(tx, asked)],
            "in use": [await paths.in_use(tx, store, asked) for store in stores],
            "twins": await twins.of(tx, doomed),
            "claims": [await all_claims(tx, most) for most in (50, 2000)],
            "adopted": await twins.adopted_at(tx, [*stores, 99]),
        }

    return await rig.db.read(read)


@pytest.mark.parametrize("seed", SEEDS)
async def test_packing_changes_no_answer_through_a_random_history(rig, monkeypatch, seed):
    monkeypatch.setattr(packer, "CLAIMS", 170)
    luck, ids, known = random.Random(seed), {}, []

    async def more(count=60):
        names = sorted({f"{luck.choice(['f', 'a/b/', '1'])}{luck.randrange(10**5)}" for _ in range(count)} - {*ids})
        for store, some in ("A", names), ("B", names[::2]):
            path_of = {name: luck.choice(LAYOUTS)(name) for name in some}
            ids.update(zip(some, await adopt(rig, store, path_of), strict=True))
            known.extend(path_of.values())

    async def change():
        async def work(tx):
            async with files.hold(tx, some) as held:
                for n, file in enumerate(held.values()):
                    if n % 2 and file.replicas:
                        file.change(file.replicas[0], cached_at=None if file.replicas[0].cached_at else file.seen_at)
                    elif len(file.replicas) > 1:
                        file.replicas = file.replicas[1:]

        some = luck.sample(sorted(ids.values()), 60)
        await rig.db.run(work)

    async def free():
        keys = sorted(key_of(rig.store("B").id, path) for path in luck.sample(known, 30))
        before = await rig.db.read(partial(all_claims, most=2000))
        await rig.db.run(partial(path_cells.drop_claims, keys=keys))
        assert await rig.db.read(partial(all_claims, most=2000)) == [one for one in before if one[:2] not in keys]

    await more(300)
    for step in luck.sample([more, change, change, free], 4):
        some = luck.sample(known, 10)
        asked = [*some, *(f"above/{path}" for path in some), "data.root", "out/data.root", "a/out/data.root"]
        asked += ["/".join(path.split("/")[-parts:]) for path in some for parts in (1, 2, 3)]
        before = await seen(rig, sorted(ids.values()), asked)
        assert all(map(any, before.values()))
        await pack(rig, luck.sample(sorted(ids.values()), 250), luck.choice([AT_ONCE, timedelta(days=1)]))
        assert await seen(rig, sorted(ids.values()), asked) == before
        await step()
    assert await sql(rig, "SELECT count(*) > 4 FROM clue_runs") == [(True,)]


@pytest.fixture
async def adopted(rig):
    return await adopt(rig, "A", {f"f{n}": hashed(f"f{n}") for n in range(5)})


async def test_paths_that_follow_from_names_have_one_form(rig, adopted):
    await pack(rig, adopted)
    assert await sql(rig, LOOSE) == [(0, 0)]
    assert await sql(rig, "SELECT DISTINCT unnest(forms) FROM path_blocks") == [("t/\x04/\x01",)]


async def test_a_path_in_a_datasets_folder_is_packed_and_goes_with_its_replica(rig):
    async def change(tx, gone):
        async with files.hold(tx, [id_]) as held:
            if gone:
                held[id_].replicas = held[id_].replicas[:1]
            else:
                transitions.begin(held[id_], rig.store("B").id, ReplicaState.AVAILABLE, folder="d.1")

    [id_] = await register(rig, ["a/b"])
    await rig.db.run(partial(change, gone=False))
    before = (await rig.file("a/b")).replicas
    await pack(rig, [id_])
    assert await sql(rig, "SELECT count(*) FROM replica_notes WHERE path IS NOT NULL") == [(0,)]
    assert (await rig.file("a/b")).replicas == before
    assert "/d.1/" in before[1].path
    await rig.db.run(partial(change, gone=True))
    await pack(rig, [id_])
    assert await sql(rig, "TABLE path_blocks") == []


async def test_a_path_that_looks_like_a_form_stays_as_it_is(rig, adopted):
    await sql(rig, "UPDATE replica_notes SET path = E'x/\\x01' WHERE file = $1", adopted[0])
    await pack(rig, adopted)
    assert (await rig.file("f0")).replicas[0].path == "x/\x01"


async def test_a_path_is_not_free_while_its_claim_is_being_packed_or_once_its_replica_has_gone(rig, adopted):
    async def claim(tx):
        return await tx.for_all(paths.SQL.claim, [(store, hashed("f3"), None)])

    async def doom(tx):
        async with files.hold(tx, adopted[3:4]) as held:
            file = held[adopted[3]]
            file.change(file.replicas[0], state=ReplicaState.DELETING)
            file.replicas += (Replica(7, rig.store("B").id, ReplicaState.AVAILABLE, file.seen_at),)

    async def forget(tx):
        async with files.hold(tx, adopted[3:4]) as held:
            held[adopted[3]].replicas = tuple(held[adopted[3]].available)

    store = rig.store("A").id
    assert await during_packing(rig, adopted, rig.db.run(claim)) == []
    await rig.db.run(doom)
    await rig.db.run(forget)
    await pack(rig, adopted)
    standings = await rig.db.run(lambda tx: paths.claim(tx, store, [Claim(hashed(f"f{n}")) for n in (2, 3, 9)]))
    assert list(standings.values()) == [Standing.IN_USE, Standing.SPENT, Standing.WON]


@pytest.mark.parametrize("ask", [path_cells._claimed, path_cells._claimed_long_ago])
async def test_another_cell_finds_a_claim_that_is_being_packed(rig, adopted, ask):
    keys = [key_of(rig.store("A").id, hashed(name)) for name in ("f3", "free")]
    assert await during_packing(rig, adopted, rig.db.run(partial(ask, keys=keys))) == {keys[0]}


async def test_a_claim_that_is_being_packed_is_dropped(rig, adopted):
    key = key_of(rig.store("A").id, hashed("f3"))
    await during_packing(rig, adopted, rig.db.run(partial(path_cells.drop_claims, keys=[key])))
    assert await sql(rig, "SELECT FROM claims_on($1)", [key.path]) == []


async def test_the_packer_does_not_wait_for_a_claim(rig, adopted):
    async with connected(rig.config.database_url) as other, other.transaction():
        await other.execute("SELECT FROM claimed_paths WHERE file = $1 FOR SHARE", adopted[0])
        await asyncio.wait_for(pack(rig, adopted), 10)
    assert await sql(rig, LOOSE) == [(0, 1)]


async def test_a_packer_that_is_killed_after_any_write_loses_no_path(rig, adopted):
    now = partial(seen, rig, adopted, [hashed("f1"), "f2"])
    await pack(rig, adopted[:2])
    before = await now()
    steps = ["DELETE ON replica_notes", "DELETE ON claimed_paths", "INSERT ON loose_clues", "INSERT ON path_blocks"]
    async for step in killed_after_each(rig, steps, "SELECT pack_files($1, 'infinity')", adopted):
        assert await now() == before, step
    await sql(rig, "SELECT pack_files($1, 'infinity')", adopted)
    steps = ["DELETE ON clue_runs", "DELETE ON loose_clues", "INSERT ON clue_runs"]
    async for step in killed_after_each(rig, steps, "SELECT pack_clues('claim', 0, 0, 100, 1)"):
        assert await now() == before, step
