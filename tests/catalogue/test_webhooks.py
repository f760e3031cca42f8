"""A webhook gets each event, in order, whatever befalls its receiver, its sender or the feed."""

import asyncio
import json
import socket
import threading
from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.views import feed, history, webhooks
from kestrel.model.errors import Duplicate, InvalidObject
from kestrel.model.events import Event
from kestrel.model.webhooks import SIGNATURE, Webhook
from kestrel.net import client
from kestrel.runner import webhooks as sending
from tests.support.receiver import receiving

SECRET = "a-secret-of-some-length"


@pytest.fixture
def receiver():
    with receiving() as server:
        yield server


async def add(rig, url, kinds=("dump",), secret=SECRET, **options):
    return await rig.db.run(lambda tx: webhooks.add(tx, url, list(kinds), secret, **options))


async def happen(rig, *details, kind="dump.judged"):
    async def work(tx):
        tx.events += [Event(kind, detail=str(detail)) for detail in details]

    await rig.db.run(work)
    ended = "SELECT max(tx) < pg_snapshot_xmin(pg_current_snapshot()) FROM event_batches"
    while not await rig.db.read(lambda tx: tx.value(ended)):  # Other tests share the server.
        pass


async def send(rig):
    sender = sending.Sender(rig.context)
    await rig.db.run(lambda tx: tx.execute("UPDATE webhooks SET due = DEFAULT"))
    for id_ in await rig.db.peek(partial(webhooks.claim, worker=rig.context.worker)):
        await sender.send(id_)
    await sender.close()


def details(receiver):
    return [one["detail"] for one in receiver.taken]


@pytest.mark.parametrize("status", [302, 404, 500])
async def test_a_backlog_goes_on_from_the_body_that_was_refused(rig, receiver, status):
    await happen(rig, "earlier")
    await add(rig, receiver.url)
    await happen(rig, *range(2500))
    await happen(rig, "dump.judged", kind="key.added")
    receiver.answer = lambda: status if len(receiver.requests) == 2 else 200
    await send(rig)
    [standing] = await rig.db.read(webhooks.standing)
    assert len(receiver.requests) == 2 and str(status) in standing.error
    await send(rig)
    assert details(receiver) == list(map(str, range(2500)))
    assert all(len(body) <= sending.LARGEST_BODY and json.loads(body) for _, body in receiver.requests)
    [standing] = await rig.db.read(webhooks.standing)
    assert (standing.error, standing.behind_seconds) == (None, 0)


@pytest.mark.parametrize("change", ["url", "secret", "kinds", "removal"])
async def test_a_change_holds_from_the_next_request_of_a_backlog(rig, receiver, change):
    id_, loop = await add(rig, receiver.url), asyncio.get_running_loop()
    await happen(rig, *range(999))
    with receiving() as other:
        new = {"url": other.url, "secret": SECRET.upper(), "kinds": ["key"]}
        work = partial(webhooks.change, **{change: new[change]}) if change in new else webhooks.remove

        def answer():
            if len(receiver.requests) == 1:
                asyncio.run_coroutine_threadsafe(rig.db.run(partial(work, id_=id_)), loop).result()
            return 200

        receiver.answer = answer
        await send(rig)
    old = Webhook(id_, receiver.url, [], SECRET)
    assert sum(headers[SIGNATURE] == old.signature(body) for headers, body in receiver.requests) == 1
    assert (details(receiver) + details(other) == list(map(str, range(999)))) == (change in ("url", "secret"))


async def test_a_receiver_that_hangs_has_failed(rig, receiver, monkeypatch):
    monkeypatch.setattr(sending, "TIMEOUT", 0.1)
    await add(rig, receiver.url)
    await happen(rig, 1)
    ended = threading.Event()
    receiver.answer = lambda: ended.wait() and 500
    await send(rig)
    ended.set()
    assert (await rig.db.read(webhooks.standing))[0].error


async def test_the_past_is_sent_if_that_is_asked_for(rig, receiver):
    await happen(rig, "earlier")
    await add(rig, receiver.url, from_start=True)
    await send(rig)
    assert details(receiver) == ["earlier"]


async def test_no_event_is_trimmed_before_it_is_sent(rig, receiver):
    await add(rig, receiver.url)
    await happen(rig, 1)
    await rig.advance(timedelta(days=2))
    for _ in range(2):
        await rig.db.run(lambda tx: feed.trim(tx, timedelta(days=1)))
        await send(rig)
    assert details(receiver) == ["1"]
    assert not await rig.db.read(lambda tx: tx.rows("SELECT FROM event_batches"))


async def test_its_place_holds_in_a_backup_from_a_server_with_later_transactions(rig, receiver):
    await add(rig, receiver.url)
    await happen(rig, "sent")
    await send(rig)
    await happen(rig, "waiting")
    for table, column in ("event_batches", "tx"), ("webhooks", "after_tx"):
        later = f"UPDATE {table} SET {column} = ({column}::text::bigint + 1000000000)::text::xid8"
        await rig.db.run(lambda tx, later=later: tx.execute(later))
    await rig.db.run(feed.renumber)
    await rig.db.run(feed.restart)
    await happen(rig, "new")
    await send(rig)
    assert details(receiver) == ["sent", "waiting", "new"]


async def test_bad_input_is_refused_without_being_quoted(rig):
    good = "https://127.0.0.1:1/token"
    bad = [
        "token",
        "ftp://a/token",
        "http://a.invalid/token",
        "https://u:token@a/",
        f"{good}\r\nA: b",
        "https://a:99999",
    ]
    for arguments in *([url] for url in bad), [good, ["rule.done"]], [good, [], "token"]:
        with pytest.raises(InvalidObject) as refusal:
            await add(rig, *arguments)
        assert "token" not in refusal.value.message
    assert await add(rig, good) == await add(rig, good)
    assert (await rig.db.read(webhooks.standing))[0].url == "https://127.0.0.1:1/..."
    with pytest.raises(Duplicate):
        await add(rig, good, secret=SECRET[1:])


async def test_a_receiver_that_takes_no_connection_has_failed(rig, monkeypatch):
    monkeypatch.setattr(client, "_CONNECT_TIMEOUT", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as mute:
        await add(rig, f"https://127.0.0.1:{mute.getsockname()[1]}/")
        await happen(rig, 1)
        await send(rig)
    assert "not reached" in (await rig.db.read(webhooks.standing))[0].error


async def test_one_large_event_fits_a_body(rig, receiver):
    await add(rig, receiver.url)
    await happen(rig, '"é' * 40_000, "next")
    await send(rig)
    assert max(len(body) for _, body in receiver.requests) <= sending.LARGEST_BODY
    assert [text[:4] for text in details(receiver)] == ['"é"é', "next"]


async def test_asking_for_the_past_is_no_repeat_of_an_add_without_it(rig, receiver):
    await add(rig, receiver.url)
    with pytest.raises(Duplicate, match="without the past"):
        await add(rig, receiver.url, from_start=True)
    assert len({await add(rig, f"{receiver.url}x", from_start=True) for _ in range(2)}) == 1


@pytest.mark.parametrize("kind", ["dump", "dump.judged"])
async def test_a_webhook_that_is_behind_keeps_only_its_own_kinds_from_being_trimmed(rig, receiver, kind):
    async def left():
        while await rig.db.read(lambda tx: feed.begins_old(tx, timedelta(days=1))):
            await rig.db.run(lambda tx: feed.trim(tx, timedelta(days=1)))
        return await rig.db.read(lambda tx: tx.column("SELECT detail FROM events ORDER BY id"))

    await add(rig, receiver.url, [kind])
    for n in range(4):
        await happen(rig, n, kind="key.added" if n % 2 else "dump.judged")
    await rig.advance(timedelta(days=2))
    assert await left() == ["0", "2"]
    await send(rig)
    assert (details(receiver), await left()) == (["0", "2"], [])


@pytest.mark.parametrize("cell", [32, 33, 1000])
async def test_ids_stay_apart_for_a_receiver_that_reads_numbers_as_doubles(rig, receiver, monkeypatch, cell):
    first = history._ids_from(cell)
    monkeypatch.setattr(history, "_ids_from", lambda _: first)
    await add(rig, receiver.url)
    await happen(rig, *range(10))
    await send(rig)
    assert len({one["id"] for _, body in receiver.requests for one in json.loads(body, parse_int=float)}) == 10
