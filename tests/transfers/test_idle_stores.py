"""A store that dies while it has no work is found out, and readers go elsewhere."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.daemons import mover
from kestrel.decisions.traffic.sightings import Sightings
from kestrel.model.grid import Grid
from kestrel.model.stores import Store
from kestrel.runner import breakers
from kestrel.runner.breakers import IDLE_FOR, IDLE_PINGS, Breakers
from tests.launcher.test_after_restore import GRID
from tests.support.api import Http


@pytest.mark.parametrize("fault", ["down", "hang", "unmounted"])
async def test_an_idle_store_is_found_down_and_well_again(start, monkeypatch, fault):
    monkeypatch.setattr(breakers, "IDLE_FOR", 0.5)
    rig = await start()
    async with rig.running(mover):
        rig.fault("B", fault)
        await rig.until("SELECT array_agg(name) = '{B}' FROM stores WHERE sick_reading_since IS NOT NULL")
        rig.fault("B", "ok")
        await rig.until("SELECT count(sickness) = 0 FROM stores")


@pytest.mark.parametrize("movers", [1, 8, 100])
async def test_a_thousand_idle_stores_share_a_few_pings_a_second_and_each_gets_one(monkeypatch, movers):
    stores = [Store(id_, f"S{id_}", "https://127.0.0.1/", can_read=bool(id_), can_write=False) for id_ in range(1000)]
    now, asked = time.monotonic(), []
    monkeypatch.setattr(breakers, "time", Mock(monotonic=lambda: now))
    pinger = Mock(has_marker=AsyncMock(side_effect=lambda store: asked.append(store.id) or True))
    db = SimpleNamespace(grid=Grid(stores))
    watchers = [Breakers(SimpleNamespace(db=db, sightings=Sightings(n), pinger=pinger)) for n in range(movers)]
    for _ in range(2 * (seconds := int(IDLE_FOR) + 70)):
        now += 0.5
        for number, watcher in enumerate(watchers):
            watcher.watch(range(number, 1000, movers))
        await asyncio.sleep(0)
    assert set(asked) == set(range(1, 1000)) and len(asked) <= IDLE_PINGS * seconds


@pytest.mark.slow
def test_readers_are_not_sent_to_a_dead_store_and_its_replicas_do_not_look_lost(start_cluster, tmp_path):
    cluster = start_cluster(grid=GRID.replace("[stores.A]", "[stores.A]\nattributes.site = 'here'"))
    for name in ("shared", "sole"):
        (tmp_path / name).write_text(name)
        cluster.cli("upload", tmp_path / name, "--to", "A", "--dataset", f"demo:{name}-set")
    cluster.cli("rule", "add", "demo:shared-set", "one copy at B", "--wait")
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM tasks WHERE due < catalogue_now() + '1 min'"))
    cluster.fault("A", "down")
    cluster.wait_until(lambda: {one["name"]: one["state"] for one in cluster.client.get("/v1/stores")}["A"] == "sick")
    roots = {one["name"]: one["url"] for one in cluster.client.get("/v1/stores")}
    http = Http(cluster.url, cluster.ca_file, cluster.client.post("/v1/login/copy")["token"])
    cluster.wait_until(lambda: 'kestrel_store_sick{store="A"} 1' in http("GET", "/metrics").text)

    def look_up(name, headers=None, **options):
        body = {"dids": [{"scope": "demo", "name": name}], "client_location": {"site": "here"}, **options}
        return http("POST", "/replicas/list", body, headers)

    shared = look_up("shared").json()
    assert [one["rse"] for one in shared["pfns"].values()] == ["B"] and shared["rses"]["A"] == []
    assert (
        shared["states"] == {"A": "AVAILABLE", "B": "AVAILABLE"} == look_up("shared", all_states=True).json()["states"]
    )
    metalink = look_up("shared", {"Accept": "application/metalink4+xml"}).text
    assert roots["B"] in metalink and roots["A"] not in metalink
    assert cluster.cli("replica", "urls", "demo:shared", "--site", "here").stdout.startswith(roots["B"])
    assert look_up("sole").json()["rses"]["A"] and look_up("shared", rse_expression="A").json()["rses"]["A"]
    assert cluster.cli("replica", "urls", "demo:sole").stdout.startswith(roots["A"])
