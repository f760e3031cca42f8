"""The status, the overview, the feed and history, through the API of three cells."""

from datetime import timedelta
from functools import partial

from kestrel.catalogue.views import feed
from kestrel.model.events import Event
from tests.cells.spread import FILES, half_committed
from tests.support.cells import away
from tests.support.rig import eventually
from tests.support.rule_steps import sql


async def metrics(api):
    lines = (await api.text("GET", "/metrics")).splitlines()
    return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line[0] != "#")}


async def note(rig, *details):
    async def work(tx):
        tx.events += [Event("deletion.resumed", detail=detail) for detail in details]

    await rig.db.run(work)


async def follow(api, cursor, wanted, limit=1000):
    """Until it has that many notes. Any open transaction of the server holds the feed back."""
    seen = []

    async def complete():
        nonlocal cursor
        while True:
            page = await api.get("/v1/events", after=cursor, limit=limit)
            assert len(page["events"]) <= limit
            seen.extend(one for one in page["events"] if one["kind"] == "deletion.resumed")
            cursor = page["cursor"]
            if not page["more"]:
                return len(seen) >= wanted

    await eventually(complete)
    assert len({one["id"] for one in seen}) == len(seen)
    return [one["detail"] for one in seen], cursor


async def test_what_is_spread_counts_once(api, spread):
    id_ = (await api.state("c", "B"))["id"]
    for cell in 0, 1:  # Not at the rule's home.
        await sql(spread.rig(cell), "UPDATE stores SET sick_writing_since = catalogue_now() WHERE name = 'B'")
    await spread.evaluate()
    status = await api.get("/v1/status")
    assert status["stores"] == await api.get("/v1/stores")
    assert [(one["files"], one["state"]) for one in status["stores"]] == [(3, "ok"), (0, "sick"), (0, "ok")]
    assert (status["stuck_rules"], {one["job"]: one["files"] for one in status["queues"]}["copy"]) == (1, 3)
    assert [(one["store"], one["rules"]) for one in (await api.get("/v1/overview/problems"))["stuck"]] == [("B", 1)]
    for query in {}, {"state": "active"}, {"state": "stuck", "store": "B"}, {"id": id_}, {"did": "t:c"}:
        page = await api.get("/v1/overview/rules", **query)
        assert [(one["id"], one["stuck"], one["replicating"]) for one in page["rules"]] == [(id_, 2, 1)]
    assert sorted(one["name"] for one in (await api.get(f"/rules/{id_}/analysis"))["transfers"]) == ["f0", "f1"]
    for limit in 1, 5:
        found = await api.get("/v1/overview/datasets", limit=limit)
        assert [(one["did"], one["files"]) for one in found] == [("t:c", None), ("t:d", 3)][:limit]
    shown = await metrics(api)
    assert (shown["kestrel_rules_stuck"], shown['kestrel_cell_queue_files{cell="2",queue="copy"}']) == (1, 1)


async def test_the_status_names_a_silent_cell_and_shows_no_totals(api, spread, postgres_server):
    async with away(postgres_server, spread.rig(2)):
        status, shown = await api.get("/v1/status"), await metrics(api)
    assert "Cell 2" in [case["subject"] for case in status["problems"][0]["cases"]]
    assert (status["queues"], status["stuck_rules"], status["stores"][0]["files"]) == (None, None, None)
    assert (shown["kestrel_catalogue_up"], shown['kestrel_cell_up{cell="2"}']) == (1, 0)
    assert not [name for name in shown if name.startswith(("kestrel_held", "kestrel_queue", "kestrel_store_used"))]
    assert all(count for name, count in shown.items() if name.startswith("kestrel_problems"))


async def test_the_status_shows_crossings(api, spread):
    status = await half_committed(spread.add_rule("d", "A"), partial(api.get, "/v1/status"))
    assert status["cells"][0]["prepared"] == 1
    await api.state("d", "B")

    async def counted():
        return [bool(one["crossings_per_second"]) for one in (await api.get("/v1/status"))["cells"]] == [0, 1, 0]

    await eventually(counted)


async def test_pages_of_the_newest_rules_go_through_all_cells_by_age(api, spread):
    stated = [(await api.state(name, store))["id"] for store in "AB" for name in ("f2", "f0", "c", "f1", "d")]
    listed, before = [], None
    while before or not listed:
        page = await api.get("/v1/overview/rules", limit=3, before=before)
        listed, before = listed + [one["id"] for one in page["rules"]], page["next"]
    assert listed == stated[::-1]


async def test_traffic_is_that_of_all_cells(api, world):
    add = """INSERT INTO link_totals (bucket, source, destination, files, bytes, failed, error)
        VALUES (date_bin('10s', catalogue_now() - interval '1 min', 'epoch'), 1, 2, 2, 10, $1, 'It broke.')"""
    for cell, rig in enumerate(world.rigs):
        await sql(rig, add, cell)
    traffic = await api.get("/v1/overview/traffic")
    for figures in "points", "links", "errors":
        assert [sum(one[name] for one in traffic[figures]) for name in ("files", "failed")] == [6, 3]


async def test_the_feed_gives_each_cells_events_once_and_in_order(api, world):
    cursor = (await api.get("/v1/events", after="now"))["cursor"]
    noted = [f"{cell}-{number}" for cell in range(3) for number in range(3 * cell + 1)]
    for cell, rig in enumerate(world.rigs):
        await note(rig, *(one for one in noted if one[0] == str(cell)))
    for limit in 1, 2, 1000:
        seen, _ = await follow(api, cursor, len(noted), limit)
        assert sorted(seen, key=lambda one: one[0]) == noted


async def test_a_cursor_of_one_cell_goes_on_and_reads_later_cells_from_their_start(api, world):
    await note(world.rig(0), "read")
    _, cursor = await follow(api, "start", 1)
    await note(world.rig(1), "in a new cell")
    await note(world.rig(0), "unread")
    assert sorted((await follow(api, cursor.partition("_")[0], 2))[0]) == ["in a new cell", "unread"]
    for other, status in (cursor + "_", 400), (cursor.replace("_2.", "_1."), 400), (cursor.replace("_2.", "_3."), 410):
        assert (await api.refusal("GET", "/v1/events", after=other)).status_code == status


async def test_a_reader_is_told_of_events_that_one_cell_has_trimmed(api, world):
    await note(world.rig(0), "read")
    _, cursor = await follow(api, "start", 1)
    await note(world.rig(1), "trimmed")

    async def trimmed():
        await world.rig(1).db.run(partial(feed.trim, age=timedelta()))
        return not await sql(world.rig(1), "SELECT 1 FROM event_batches")

    await eventually(trimmed)
    await note(world.rig(1), "kept")
    for old in cursor, cursor.partition("_")[0]:
        refusal = await api.refusal("GET", "/v1/events", after=old)
        assert refusal.status_code == 410
        assert (await follow(api, refusal.json()["details"]["oldest"], 1))[0] == ["kept"]


async def test_the_feed_goes_on_without_a_silent_cell_and_loses_none_of_its_events(api, world, postgres_server):
    cursor = (await api.get("/v1/events", after="now"))["cursor"]
    await note(world.rig(2), "late")
    await note(world.rig(0), "prompt")
    await follow(api, cursor, 2)
    async with away(postgres_server, world.rig(2)):
        assert "cell_silent" in await api.problems()
        page = await api.get("/v1/events", after=cursor, kind="deletion")
        assert ([one["detail"] for one in page["events"]], page["more"]) == (["prompt"], True)
        for after in page["cursor"], "now", "start":
            assert (await api.refusal("GET", "/v1/events", headers={}, after=after)).status_code == 503

    async def back():
        return "cell_silent" not in await api.problems()

    await eventually(back)
    assert (await follow(api, page["cursor"], 1))[0] == ["late"]


async def test_history_has_what_happened_in_other_cells(api, spread):
    await spread.remove_rule(earlier := await spread.add_rule("c", "B"))
    await spread.upload("g", "A", dataset="d", cell=0)
    during = [await spread.add_rule(name, "A") for name in "cd"]
    await spread.detach("d", "g")
    later = await spread.add_rule("c", "C")

    async def rules_of(name):
        return [one["rule"] for one in await api.get(f"/v1/history/t/{name}") if one["kind"] == "rule.added"]

    assert await rules_of("g") == [id_.hex for id_ in during]
    assert await rules_of("f1") == [id_.hex for id_ in (earlier, *during, later)]
    found = await api.get("/v1/history/t/c")
    assert len({one["id"] for one in found}) == len(found)
    assert {one["did"] for one in found} == {f"t:{name}" for name in ("c", "d", *FILES)}


async def test_stores_are_listed_without_totals_while_a_cell_is_silent(api, spread, postgres_server):
    """`kestrel store set`, `register` and `download --site` begin with that list."""
    async with away(postgres_server, spread.rig(2)):
        assert "cell_silent" in await api.problems()
        assert [(one["name"], one["files"]) for one in await api.get("/v1/stores")] == [(name, None) for name in "ABC"]


async def test_event_ids_fit_a_javascript_number_even_after_a_restore(api, world):
    for rig in world.rigs:
        await note(rig, "before")
        await rig.db.run(feed.restart)
        await note(rig, "after")
    await follow(api, "start", 6)
    assert max(one["id"] for one in (await api.get("/v1/events"))["events"]) < 2**53
