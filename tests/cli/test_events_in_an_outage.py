"""`kestrel events` while a cell is away."""

import asyncio
import json
from contextlib import closing
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from kestrel.api.routes.views.events import Following, read_events
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.views import feed
from kestrel.cli import cli
from kestrel.cli.commands import events
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.events import Event
from tests.support.cells import running_cells
from tests.support.rig import eventually

AWAY = ServiceUnavailable("Cell 2 is not answering.", cell=2)
EVENT = dict.fromkeys(["rule", "store", "actor", "detail", "meta"])
EVENT |= {"id": 1, "at": "2027-01-01T00:00:00Z", "kind": "dataset.created", "did": "demo:meanwhile"}
PAGE = {"events": [EVENT], "cursor": "later", "more": True}


def run(monkeypatch, answers, *options):
    """The result, and the client's patience at each request."""
    patiences = []

    def get(*_, **__):
        patiences.append(client.patience)
        if isinstance(answer := answers[len(patiences) - 1], Exception):
            raise answer
        return answer

    client = SimpleNamespace(get=get, patience=60)
    monkeypatch.setattr(events, "connect", lambda: client)
    return CliRunner().invoke(cli, ["events", *map(str, options)]), patiences


@pytest.mark.parametrize("form", [[], ["--json"]])
@pytest.mark.parametrize("answers", [[PAGE, AWAY], [PAGE | {"awaits_cell": True}]])
def test_what_has_come_is_printed_and_saved(monkeypatch, tmp_path, answers, form):
    (cursor := tmp_path / "cursor").write_text("earlier")
    result, _ = run(monkeypatch, answers, "--cursor-file", cursor, *form)
    assert (result.exit_code, cursor.read_text()) == (75, "later\n")
    assert json.loads(result.stdout) == [EVENT] if form else "demo:meanwhile" in result.stdout


def test_a_follower_without_a_cursor_does_not_begin_later_than_it_seems_to(monkeypatch, tmp_path):
    answers = [ServiceUnavailable("The server did not answer."), AWAY]
    result, patiences = run(monkeypatch, answers, "--follow", "--cursor-file", tmp_path / "cursor")
    assert (result.exit_code, patiences) == (75, [0, 0])
    assert "once that cell answers" in result.stderr and not (tmp_path / "cursor").exists()


async def test_a_page_says_when_only_a_silent_cell_may_have_more(postgres_server, tmp_path):
    async def tell(tx):
        tx.events.append(Event("catalogue.restored"))

    def page(limit):
        call = SimpleNamespace(context=rig, caller=SimpleNamespace(admin=True))
        return read_events(call, Following(after=cursor, limit=limit))

    async def told():
        return "catalogue.restored" in [one.kind for one in (await page(1000)).events]

    async with running_cells(postgres_server, tmp_path, 2) as (rig, _):
        cursor = await feed.now(rig.db)
        await rig.db.run(tell)
        await eventually(told)
        assert not (await page(1000)).awaits_cell
        rig.db.cell(1).pool.note_silence(True)
        assert [(await page(limit)).awaits_cell for limit in (1, 1000)] == [False, True]


@pytest.mark.slow
def test_a_follower_can_begin_while_a_cell_is_away_and_misses_none_of_its_events(start_cluster):
    def details():
        nonlocal cursor
        page = cluster.client.get("/v1/events", after=cursor)
        cursor = page["cursor"]
        seen.extend(event["detail"] for event in page["events"])
        return seen

    async def tell(detail):
        async def work(tx):
            tx.events.append(Event("catalogue.restored", detail=detail))

        with closing(Database(cluster.url_of(1), "test", size=1)) as db:
            await db.run(work)

    def told():
        rows = cluster.sql("SELECT head FROM bulletins", cell=0)
        return rows and rows[0]["head"]

    cluster, seen = start_cluster(grid="[stores.A]", cells=2), []
    asyncio.run(tell("long before"))
    for _ in range(2):
        earlier = told()
        cluster.wait_until(lambda earlier=earlier: told() not in (None, earlier))
    with cluster.held("cell1-steward"):
        asyncio.run(tell("unheard of"))
        with cluster.held("cell1-catalogue"):
            cursor = cluster.client.get("/v1/events", after="now")["cursor"]
    cluster.wait_until(lambda: "unheard of" in details())
    assert "long before" not in seen
