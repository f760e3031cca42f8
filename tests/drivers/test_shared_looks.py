"""Checks share a look at the marker, but never one that began before they asked."""

import asyncio
from types import SimpleNamespace

from kestrel.model.stores import Store, StoreKind
from kestrel.storage.webdav.mounts import Mounts

STORE = Store(1, "A", "https://a.example/", kind=StoreKind.STANDIN, marker=".kestrel-1")


async def test_a_look_serves_those_who_came_while_it_gathered_and_no_later_one(monkeypatch):
    gathering, gathered, looking, answered = (asyncio.Event() for _ in range(4))
    log, sleep = [], asyncio.sleep

    async def pause(_):
        gathering.set()
        await gathered.wait()

    async def look(_):
        log.append("look")
        looking.set()
        await answered.wait()

    async def check(name):
        async with mounts.shown(STORE):
            log.append(name)

    monkeypatch.setattr(asyncio, "sleep", pause)
    mounts = Mounts(SimpleNamespace(gathering=lambda: 1), look)
    async with asyncio.timeout(30), asyncio.TaskGroup() as checks:
        checks.create_task(check("first"))
        await gathering.wait()
        second = checks.create_task(check("second"))
        await sleep(0)
        gathered.set()
        await looking.wait()
        gathered.clear()
        checks.create_task(check("late"))
        await sleep(0)
        answered.set()
        await second
        gathered.set()
    assert log == ["look", "first", "second", "look", "late"]
