"""A search by length or bytes reads few collections, and misses none."""

import pytest

from kestrel.catalogue.filling import fills
from kestrel.catalogue.names import search, sizes
from kestrel.model.files import DidKind
from kestrel.model.metadata import Condition
from tests.support.rule_steps import sql


async def found(rig, key, relation, value):
    wanted = search.Search("t", "collection", [[Condition(key, relation, str(value))]])
    return "".join([name async for page in search.names(rig.db, wanted) for name in page])


async def candidates(rig, comparison):
    statement = f"SELECT name FROM collection_dids WHERE id IN ({sizes.candidates('length', comparison)}) ORDER BY 1"
    return "".join(name for (name,) in await sql(rig, statement, "t"))


@pytest.mark.parametrize("filling", [False, True])
async def test_a_change_is_found_before_and_after_it_is_folded(rig, filling):
    await rig.create("c", DidKind.CONTAINER)
    for name in "def":
        await rig.create(name)
    await rig.attach("c", "d")
    for name, dataset in "xd", "yd", "ze":
        await rig.upload(name, "A", dataset=dataset)
    if filling:
        await sql(rig, "DELETE FROM resized")
        await sql(rig, "SELECT fill_later($1, 'collections')", sizes.FILL)
    for _ in range(2):
        assert [await found(rig, "length", *each) for each in (("=", 0), (">", 1), ("<>", 2))] == ["f", "cd", "ef"]
        assert await found(rig, "bytes", "<=", 7.5) == "ef"
        await fills.finish(rig.db)
        await rig.db.run(sizes.fold)
    assert await candidates(rig, "= 1") == "ce"

    await rig.detach("d", "x")
    await rig.attach("f", "x")
    for _ in range(2):
        assert await found(rig, "length", "=", 1) == "cdef"
        await rig.db.run(sizes.fold)
    assert await candidates(rig, "> 1") == "c"
