"""A look-up tries first the cell in which a like name was found."""

from tests.support.cells import away
from tests.support.rule_steps import sql


async def look_up(api, name):
    return {one["name"] for one in await api("POST", "/replicas/list", {"dids": [{"scope": "t", "name": name}]})}


async def test_a_file_beside_one_that_was_found_needs_no_directory(world, api):
    for name in ("f1", "f2"):
        await world.upload(name, "A", cell=1)
    assert await look_up(api, "f1") == {"f1"}
    await sql(world.rig(0), "ALTER TABLE directory RENAME TO unasked")
    assert await look_up(api, "f2") == {"f2"}
    await sql(world.rig(0), "ALTER TABLE unasked RENAME TO directory")


async def test_a_wrong_guess_changes_no_answer(world, api, postgres_server):
    await world.create("f3", cell=2)
    for name, cell in (("f1", 1), ("f2", 2)):
        await world.upload(name, "A", dataset="f3", cell=cell)
    assert await look_up(api, "f1") == {"f1"}
    assert await look_up(api, "f3") == {"f1", "f2"}
    async with away(postgres_server, world.rig(1)):
        assert await look_up(api, "f2") == {"f2"}
