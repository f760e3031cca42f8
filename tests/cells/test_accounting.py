"""Usage and traffic by day, and the reads of datasets, through the API of three cells."""

import asyncio
import os
from collections import defaultdict
from contextlib import AsyncExitStack
from datetime import UTC, datetime, timedelta
from functools import partial

import pytest

from kestrel.api.reads import spool
from kestrel.api.reads.read_notes import ReadNotes
from kestrel.catalogue.accounting import counting, reports
from kestrel.catalogue.db import seen_eras
from kestrel.catalogue.db.outbox import Outbox
from kestrel.catalogue.names import reads
from kestrel.catalogue.queues import traffic
from kestrel.catalogue.queues.traffic import Totals
from kestrel.model.accounting import last_days
from kestrel.model.cells import home_of
from kestrel.model.errors import ServiceUnavailable
from tests.cells.spread import FILES, uncommitted
from tests.cells.test_views import metrics
from tests.support.cells import away
from tests.support.rig import eventually
from tests.support.rule_steps import sql

KINDS = "store", "account", "scope"
DAY = timedelta(days=1)


async def count(*rigs):
    for rig in rigs:
        for kind in KINDS:
            await counting.count(rig.db, kind)


async def pass_days(world, days=1):
    for rig in world.rigs:
        await rig.leap(days * DAY)


def steps(figures):
    """Without repeats, of which a midnight during the test makes one more."""
    return [one for n, one in enumerate(figures) if not n or one != figures[n - 1]]


def latest(report):
    return {one["name"]: (one["files"][-1], one["bytes"][-1]) for one in report["series"]}


def sums(report):
    return [(one["name"], sum(one["files"]), sum(one["bytes"]), sum(one["failed"])) for one in report["series"]]


async def test_a_day_on_which_a_cell_was_down_is_no_drop(api, spread):
    await count(*spread.rigs)
    await pass_days(spread)
    await spread.upload("second", "B", b"x" * 100, dataset="d", cell=1)
    await count(*spread.rigs[:2])
    await pass_days(spread, 3)
    await spread.upload("third", "B", b"x" * 1000, dataset="d", cell=2)
    await count(*spread.rigs)
    for kind in KINDS:
        report = await api.get("/v1/usage", by=kind)
        assert steps(report["total"]["bytes"]) == [21, 121, 1121] and report["total"]["bytes"].count(121) >= 3
        assert abs(datetime.fromisoformat(report["counted_at"]) - datetime.now(UTC)) < timedelta(minutes=30)
    assert latest(await api.get("/v1/usage")) == {"A": (3, 21), "B": (2, 1100)}
    assert latest(await api.get("/v1/usage", by="scope", store="B")) == {"t": (2, 1100)}
    assert latest(await api.get("/v1/usage", by="account", name="ada")) == {"ada": (5, 1121)}
    largest = await api.get("/v1/usage", limit=1)
    assert list(latest(largest)) == ["B"] and largest["more"] and largest["total"]["bytes"][-1] == 1121
    assert steps([one["used"] for one in await api.get("/rses/B/usage/history")]) == [1100, 100, 0]
    assert steps([one["bytes"] for one in await api.get("/accounts/ada/usage/history/B")]) == [0, 100, 1100]


async def test_a_scope_counts_a_file_in_several_of_its_datasets_once(api, spread, monkeypatch):
    monkeypatch.setattr(counting, "PAGE", 1)
    for name in "ghi":
        await spread.upload(name, "B", bytes(100), dataset="d", cell=1)
    for dataset in "second", "third":
        await spread.create(dataset, cell=2)
        await spread.attach(dataset, *FILES, *"ghi")
    await spread.evaluate()
    await count(*spread.rigs)
    assert latest(await api.get("/v1/usage", by="scope")) == {"t": (6, 321)}


def test_long_activities_are_counted_apart():
    first, second = (traffic.label_of("x" * 200 + last) for last in "ab")
    assert first != second and len(first) == traffic.LONGEST_ACTIVITY and traffic.label_of(first) == first


async def test_what_is_emptied_keeps_its_days_until_they_are_trimmed(spread):
    async def report():
        return await reports.usage(spread.db, "scope", last_days(datetime.now(UTC).date(), 2000, 1), 10)

    await count(*spread.rigs)
    await pass_days(spread)
    await spread.detach("d", *FILES)
    await count(*spread.rigs)
    assert steps((await report()).series[0].bytes) == [21, 0]
    for rig in spread.rigs:
        await rig.db.run(counting.trim)
    assert steps((await report()).total.bytes) == [21, 0]
    await spread.rig(1).advance(731 * DAY)
    await spread.rig(1).db.run(counting.trim)
    assert not await sql(spread.rig(1), "SELECT FROM usage_spans WHERE kind = 'scope'")
    assert steps((await report()).total.bytes) == [0]  # Not the other cells' 14.


async def test_days_before_the_last_upgraded_cell_counted_are_left_out(api, spread):
    await sql(spread.rig(2), "UPDATE usage_counts SET from_empty = false")
    await count(*spread.rigs[:2])
    refusal = await api.refusal("GET", "/v1/usage", headers={})
    assert refusal.status_code == 503 and "in cell 2" in refusal.text
    await pass_days(spread, 2)
    await count(*spread.rigs)
    assert steps((await api.get("/v1/usage"))["total"]["bytes"]) == [21]


async def test_counting_in_pages_misses_nothing(api, world, monkeypatch):
    monkeypatch.setattr(counting, "PAGE", 1)
    monkeypatch.setattr(counting, "REST", 0)
    for n, store in enumerate("ABCAB"):
        await world.create(f"d{n}")
        await world.upload(f"f{n}", store, b"x" * 2**n, dataset=f"d{n}")
        await world.upload(f"lone{n}", store, b"x" * 32 * 2**n)
        for name in f"f{n}", f"lone{n}":
            await api.state(name, store)
    await api.state("lone0", "A|A")
    await world.evaluate()
    await count(*world.rigs)
    assert latest(await api.get("/v1/usage", by="scope")) == {"t": (10, 1023)}
    assert latest(await api.get("/v1/usage", by="account")) == {"ada": (11, 1023 + 32)}
    assert latest(await api.get("/v1/usage")) == {"A": (4, 9 * 33), "B": (4, 18 * 33), "C": (2, 4 * 33)}


async def carry(world):
    async def note(tx, carried):
        traffic.note(tx, carried)

    a, b, c = (world.rig(0).store(name).id for name in "ABC")
    for rig in world.rigs:
        carried = {
            (a, b, "Export"): Totals(1, 100),
            (a, c, "Export"): Totals(1, 10, 2),
            (a, b, 'a > "b"'): Totals(2, 5),
        }
        await rig.db.run(partial(note, carried=carried))
        await rig.db.run(traffic.fold)


async def test_traffic_adds_up_by_link_and_by_activity(api, world):
    await carry(world)
    report = partial(api.get, "/v1/usage/traffic")
    assert sums(await report()) == [("A > B", 9, 315, 0), ("A > C", 3, 30, 6)]
    assert sums(await report(by="activity")) == [("Export", 6, 330, 6), ('a > "b"', 6, 15, 0)]
    assert sums(await report(by="activity", source="A", destination="C")) == [("Export", 3, 30, 6)]
    assert sums(await report(activity='a > "b"')) == [("A > B", 6, 15, 0)]
    assert sums(await report(source="B")) == []
    worst = await report(order="failed", limit=1)
    assert sums(worst) == [("A > C", 3, 30, 6)] and worst["more"] and sum(worst["total"]["bytes"]) == 345
    wanted = {
        'kestrel_link_failed_copies_today{destination="C",source="A"}': 6,
        'kestrel_activity_copied_bytes_today{activity="Export"}': 330,
    }

    async def shown():
        if not (await report(days=1))["series"]:  # Midnight has passed.
            await carry(world)
        return wanted.items() <= (await metrics(api)).items()

    await eventually(shown)


async def test_a_silent_cell_gives_no_figure(api, spread, postgres_server):
    await count(*spread.rigs)
    await carry(spread)
    async with away(postgres_server, spread.rig(2)):

        async def noticed():
            return (await metrics(api)).get('kestrel_cell_up{cell="2"}') == 0

        await eventually(noticed)
        assert not [name for name in await metrics(api) if "_today" in name]
        for path in "/v1/usage", "/v1/usage/traffic", "/v1/usage/reads", "/rses/A/usage/history":
            refusal = await api.refusal("GET", path, headers={})
            assert refusal.status_code == 503 and "ell 2" in refusal.text


async def add_up_reads(world):
    for rig in world.rigs * 3:
        await rig.db.run(reads.fold)
        await reads.exchange(rig.db)


async def test_reads_in_every_cell_reach_the_datasets_home(api, spread):
    await spread.create("other", cell=2)
    await spread.create("unread", cell=0)
    await spread.attach("other", FILES[0])

    def named(*names, **more):
        return {"dids": [{"scope": "t", "name": name} for name in names], **more}

    async def counted(wanted):
        await add_up_reads(spread)
        found = [(one["did"], one["reads"]) for one in await api.get("/v1/usage/reads")]
        assert all(count <= dict(wanted)[name] for name, count in found)
        return found == wanted

    await api("POST", "/replicas/list", named("d", all_states=True))  # It only inspects.
    await api("POST", "/replicas/list", named("d", rse_expression="B"))  # It finds nothing to read.
    await api("POST", "/replicas/list", named(FILES[2]))
    await api("POST", "/replicas/list", named("c"))
    await api("POST", "/v1/downloads", {"dids": [f"t:{FILES[0]}"]})
    await eventually(partial(counted, [("t:d", 5), ("t:other", 2)]))
    assert await api.get("/v1/usage/reads", scope="t") == await api.get("/v1/usage/reads")
    read = await api.get("/v1/collections/t/d/reads")
    assert read["reads"] == (await api.get("/dids/t/d/meta"))["access_cnt"] == 5
    assert abs(datetime.fromisoformat(read["read_at"]) - datetime.now(UTC)) < timedelta(minutes=30)
    lately = (datetime.now(UTC) - timedelta(minutes=30)).isoformat()
    for condition, found in (
        ({"access_cnt.gt": 2}, ["d"]),
        ({"access_cnt": 0}, ["unread"]),
        ({"accessed_at.gt": lately}, ["d", "other"]),
        ({"accessed_at.lt": lately}, []),
    ):
        assert (await api.get("/dids/t/dids/search", filters=str([condition])) or []) == found


async def test_slips_are_refused_and_do_not_read_as_no_usage(api, spread):
    await count(*spread.rigs)
    for path, query, status in (
        ("/v1/usage", {"name": "AA"}, 404),
        ("/v1/usage", {"by": "account", "name": "adda"}, 404),
        ("/v1/usage", {"by": "scope", "store": "AA"}, 404),
        ("/v1/usage", {"by": "site"}, 400),
        ("/v1/usage", {"days": 0}, 400),
        ("/v1/usage", {"days": 3000, "limit": 3000}, 413),
        ("/v1/usage/traffic", {"source": "AA"}, 404),
        ("/v1/usage/reads", {"scope": "tt"}, 404),
        ("/dids/t/dids/search", {"filters": "[{'accessed_at.lt': 'soon'}]"}, 400),
    ):
        assert (await api.refusal("GET", path, **query)).status_code == status, (path, query)


@pytest.mark.parametrize("commits", [False, True])
async def test_figures_count_once_after_an_outage(cells, commits):
    async def write(tx, counts):
        await tx.execute("INSERT INTO read_batches (datasets, reads) VALUES ($1, $2)", [*counts], [*counts.values()])

    db, box = cells[0].db, Outbox(partial(defaultdict, int), write)

    class Failing:
        async def run(self, work):
            if commits:
                await db.run(work)
            raise ServiceUnavailable("The answer was lost.")

    box.gathered[7] += 1
    with pytest.raises(ServiceUnavailable):
        await box.send(Failing())
    box.gathered[7] += 10
    await box.send(db)
    await db.run(reads.fold)
    assert (await db.read(partial(reads.of, ids=[7])))[0].reads == 11


async def test_a_read_counts_though_its_api_process_is_killed(api, spread):
    """Each is in the catalogue by the time of its answer."""

    async def noted():
        return sum(rows[0] or 0 for rows in await spread.sql("SELECT sum(n) FROM read_batches, unnest(reads) n"))

    file, dataset = ({"scope": "t", "name": name} for name in (FILES[1], "d"))
    for path, body, more in (
        ("/replicas/list", {"dids": [file]}, 1),
        ("/replicas/list", {"dids": [file], "all_states": True, "signature_lifetime": 60}, 1),
        ("/replicas/list", {"dids": [dataset]}, 3),
        ("/v1/downloads", {"dids": [f"t:{FILES[1]}"]}, 1),
        ("/v1/downloads", {"dids": ["t:d"]}, 3),
    ):
        before = await noted()
        await api("POST", path, body)
        assert await noted() == before + more, body


@pytest.mark.parametrize("fault", ["commit is slow", "cells are silent", "disk is full too", "restored"])
async def test_reads_that_no_cell_takes_at_once_count_once(spread, monkeypatch, tmp_path, fault):
    folder = tmp_path / "machine"
    monkeypatch.setattr(seen_eras, "_folder", folder / "eras")
    if fault != "disk is full too":
        folder.mkdir()
    [dataset] = (await spread.sql("SELECT id FROM dids WHERE name = 'd'"))[1]
    notes = ReadNotes(spread.rig(0).context)
    async with AsyncExitStack() as trouble:
        for rig in spread.rigs:
            if fault == "commit is slow":  # It goes through later.
                await trouble.enter_async_context(uncommitted(rig.db, lambda tx: tx.execute("LOCK read_batches")))
            else:
                trouble.callback((pool := spread.db.cell(rig.db.grid.cell).pool).note_silence, False)
                pool.note_silence(True)
        for _ in range(5):
            await notes.note([(dataset.to_bytes(8), 1)] * 2)
    if fault == "restored":
        monkeypatch.setattr(spool, "era_of", lambda grid: "later")
    heirs = [notes] if fault == "disk is full too" else [ReadNotes(spread.rig(0).context) for _ in range(2)]
    await asyncio.gather(*(heir.deliver() for heir in heirs))
    await asyncio.gather(*notes._late.values())
    await add_up_reads(spread)
    [found] = await spread.db.cell(home_of(dataset)).read(partial(reads.of, ids=[dataset]))
    assert found.reads == (0 if fault == "restored" else 10) and not list(folder.glob("reads/*"))


async def test_the_draft_of_a_note_whose_process_was_killed_is_cleared_away(spread, monkeypatch, tmp_path):
    monkeypatch.setattr(seen_eras, "_folder", tmp_path / "eras")
    (folder := tmp_path / "reads").mkdir()
    for name in "draft.1", "draft.2":
        (folder / name).touch()
    os.utime(folder / "draft.1", (0, 0))
    await spool.empty(spread.db)
    assert [path.name for path in folder.iterdir()] == ["draft.2"]
