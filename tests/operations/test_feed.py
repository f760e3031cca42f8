"""The feed's order and trimming, with the interleavings forced."""

import asyncio
import random
from datetime import timedelta
from functools import partial
from uuid import uuid4

import asyncpg
import pytest

from kestrel.catalogue.views import feed, history
from kestrel.model.errors import CursorExpired
from kestrel.model.events import Event
from tests.support.rig import eventually

ADD = r"""INSERT INTO event_batches (dids, codes, words, at)
    VALUES ('{NULL}', '\x0001010200', jsonb_build_array('test', NULL, $1::text), catalogue_now() - $2::interval)"""
DAY = timedelta(days=1)


async def tell(rig, detail, age=timedelta()):
    await rig.db.run(lambda tx: tx.execute(ADD, detail, age))


async def read(rig, cursor, limit=1000):
    found, cursor, _ = await feed.read(rig.db, cursor, limit)
    return [one.detail for one in found if one.kind == "test"], cursor


async def read_until(rig, cursor, last):
    """The server's other databases can hold the feed back for a moment too."""
    seen = []

    async def arrived():
        nonlocal cursor
        found, cursor = await read(rig, cursor)
        seen.extend(found)
        return last in seen

    await eventually(arrived)
    return seen, cursor


async def test_an_event_that_commits_late_is_not_skipped(rig, database_url):
    slow = await asyncpg.connect(database_url)
    await slow.execute("BEGIN")
    await slow.execute(ADD, "slow", timedelta())
    await tell(rig, "quick")
    found, cursor = await read(rig, None)
    assert found == []
    await slow.execute("COMMIT")
    await slow.close()
    assert (await read_until(rig, cursor, "quick"))[0] == ["slow", "quick"]


async def test_a_follower_of_racing_writers_sees_each_event_once(rig):
    async def write(writer):
        async def work(tx, n):
            await tx.execute("SELECT pg_current_xact_id(), pg_sleep($1)", random.random() / 100)
            tx.events.append(Event("test", detail=f"{writer}.{n}"))

        for n in range(40):
            await rig.db.run(partial(work, n=n))

    async def write_all():
        await asyncio.gather(*map(write, range(6)))
        await tell(rig, "end")

    (seen, _), _ = await asyncio.gather(read_until(rig, None, "end"), write_all())
    assert sorted(seen) == sorted(["end", *(f"{writer}.{n}" for writer in range(6) for n in range(40))])


@pytest.mark.parametrize("limit", [1, 100, 1000])
async def test_a_large_transactions_events_come_back_whole_and_in_order(rig, limit):
    def event(n):
        did, rule = (10**12 + n % 7, uuid4()) if n % 5 else (None, None)
        return Event("test", did, rule, n % 3 or None, f'"é\\{n}' if n % 11 else None, f"p{n}" if n < 200 else None)

    told = [event(n) for n in range(300)]

    async def work(tx):
        tx.events += told

    await rig.db.run(work, actor="daemon")
    await tell(rig, "end")
    await read_until(rig, None, "end")
    seen, cursor = [], None
    while not seen or seen[-1].detail != "end":
        found, cursor, _ = await feed.read(rig.db, cursor, limit)
        assert 0 < len(found) <= limit
        seen += [one for one in found if one.kind == "test"]
    assert [(one.rule, one.detail, one.actor) for one in seen[:-1]] == [
        (one.rule and one.rule.hex, one.detail, one.actor or "daemon") for one in told
    ]
    assert [one.id for one in seen] == sorted({one.id for one in seen})
    query = "SELECT kind, did, rule, store, detail FROM events_of($1) ORDER BY id"
    own = await rig.db.read(lambda tx: tx.rows(query, 10**12 + 3))
    assert list(map(tuple, own)) == [one[:-1] for one in told if one.did == 10**12 + 3]


async def test_a_cursor_behind_the_trimmed_history_is_refused(rig):
    await rig.db.run(lambda tx: tx.execute("DELETE FROM event_batches"))
    await tell(rig, "first", 3 * DAY)
    _, behind = await read_until(rig, None, "first")
    await tell(rig, "second", 2 * DAY)
    _, level = await read_until(rig, behind, "second")
    await tell(rig, "young")
    await tell(rig, "old, but after a young one", 2 * DAY)
    await read_until(rig, level, "old, but after a young one")
    await rig.db.run(partial(feed.trim, age=DAY))

    kept = ["young", "old, but after a young one"]
    assert (await read(rig, level))[0] == (await read(rig, None))[0] == kept
    with pytest.raises(CursorExpired, match="trimmed") as refusal:
        await read(rig, behind)
    assert (await read(rig, refusal.value.details["oldest"]))[0] == kept


async def test_events_from_a_server_with_later_transaction_ids_are_read_after_a_restore(rig):
    await tell(rig, "before")
    _, cursor = await read_until(rig, None, "before")
    with pytest.raises(CursorExpired):
        await read(rig, cursor.replace("-", "-1000000", 1))
    await rig.db.run(lambda tx: tx.execute("UPDATE event_batches SET tx = '99999999999'"))
    await rig.db.run(feed.renumber, long=True)
    await rig.db.run(feed.restart)
    await tell(rig, "after")
    with pytest.raises(CursorExpired, match="restored"):
        await read(rig, cursor)
    assert (await read_until(rig, None, "after"))[0] == ["before", "after"]


async def test_only_old_and_settled_findings_are_forgotten(rig):
    async def work(tx):
        for state, days in (("repaired", 100), ("repaired", 5), ("lost", 100)):
            await tx.execute(
                "INSERT INTO losses (file, bytes, adler32, store, evidence, outcome, found_at) "
                "VALUES (1, 1, 1, 1, '', $1, catalogue_now() - $2::interval)",
                *(state, days * DAY),
            )
        for state, days in (("deleted", 100), ("deleted", 5), ("held", 100)):
            await tx.execute(
                "INSERT INTO dark_files (key, first_dump, second_dump, last_dump, store, path, state, changed_at) "
                "VALUES (gen_random_uuid(), 1, 2, 2, 1, '', $1, catalogue_now() - $2::interval)",
                *(state, days * DAY),
            )

    async def left(tx):
        return await tx.column(
            "SELECT outcome::text || date_trunc('day', catalogue_now() - found_at) FROM losses "
            "UNION ALL SELECT state::text || date_trunc('day', catalogue_now() - changed_at) FROM dark_files ORDER BY 1"
        )

    await rig.db.run(work)
    await history.forget_findings(rig.db, DAY)
    assert await rig.db.run(left, long=True) == ["deleted5 days", "held100 days", "lost100 days", "repaired5 days"]


@pytest.mark.parametrize("first", ["now", "start"])
def test_a_follower_that_is_started_again_goes_on_from_its_file(cluster, tmp_path, first):
    def created():
        options = "--after", first, "--cursor-file", tmp_path / "cursor", "--kind", "dataset.created,container.created"
        return [event["did"] for event in cluster.json("events", *options)]

    cluster.client.create_dataset(f"demo:before-{first}")
    cluster.wait_until(lambda: f"demo:before-{first}" in str(cluster.json("events")))
    created()
    cluster.client.create_dataset(f"demo:between-{first}")
    cluster.wait_until(lambda: f"demo:between-{first}" in str(cluster.json("events")))
    assert created() == [f"demo:between-{first}"]
