"""Reports, losses and write-offs, through the API of three cells."""

from datetime import timedelta

from tests.cells.spread import FILES

DIDS = [f"t:{name}" for name in FILES]
DECLARE = "POST", "/v1/audit/A/declare-lost"


async def test_a_whole_store_is_declared_lost_and_written_off(spread, api):
    await spread.rig(2).leap(timedelta(days=100))
    page = await api(*DECLARE, {"reason": "fire", "after": 0})
    await spread.upload("newer", "A", cell=2)
    sole = page["sole_copies"]
    while page["next"] is not None:
        page = await api(*DECLARE, {"reason": "fire", "after": page["next"], "before": page["before"]})
        sole += page["sole_copies"]
    assert [one["did"] for one in sole] == DIDS
    for path in "/v1/lost", "/v1/audit/A/losses":
        assert [one["did"] for one in await api.get(path)] == DIDS
    assert (await api.get("/v1/audit", store="A"))[0]["losses"] == {"lost": 3}
    outcomes = await api("POST", "/v1/lost/write-off", {"dids": ["t:f2", "t:newer", "t:f0", "t:d", "t:none", "t:f1"]})
    assert [one["did"] for one in outcomes if one["error"]] == ["t:newer", "t:d", "t:none"]
    assert not await api.get("/v1/lost")


async def test_names_and_paths_of_any_cells_are_declared_lost(spread, api):
    file = await spread.file("f2")
    names = ["t:f1", f"/site/{file.path(file.available[0])}", "t:d"]
    declared = await api(*DECLARE, {"reason": "fire", "names": names})
    assert (declared["replicas"], declared["unknown"]) == (2, ["t:d"])
    assert [one["did"] for one in await api.get("/v1/lost")] == DIDS[1:]


async def test_reports_reach_each_files_cell(spread, api):
    noted = await api("POST", "/v1/suspects", {"replicas": [{"did": one, "store": "A"} for one in ("t:none", *DIDS)]})
    assert [bool(one["error"]) for one in noted] == [True, False, False, False]
    assert sorted(one["name"] for one in await api.get("/replicas/suspicious")) == list(FILES)
    named = [{"scope": "t", "name": name} for name in ("f2", "none", "f1")]
    [refused] = await api("POST", "/replicas/bad/dids", {"rse": "A", "dids": named})
    assert refused.startswith("t:none")
    assert [bool((await spread.file(name)).available) for name in FILES] == [True, False, False]


async def test_replicas_of_several_cells_are_released_all_or_none(spread, api):
    async def released():
        return list(map(len, await spread.sql("SELECT id FROM events WHERE kind = 'replica.released'")))

    unwanted = "POST", "/replicas/tombstone", {"replicas": [{"scope": "t", "name": n, "rse": "A"} for n in FILES[1:]]}
    await spread.upload("f1", "B")
    assert "last copy of t:f2" in (await api.refusal(*unwanted)).text
    assert await released() == [0, 0, 0]
    await spread.upload("f2", "B")
    await api(*unwanted)
    assert await released() == [0, 1, 1]
