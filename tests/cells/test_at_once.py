"""Callers race with each other and with all the daemons of three cells, while calls are cut and connections killed.

A seed fixes what each caller asks for, but not the order in which things happen.
"""

import asyncio
import logging
import os
import random
import shutil
from collections import Counter, defaultdict
from contextlib import AsyncExitStack, suppress
from datetime import timedelta
from functools import partial
from urllib.parse import urlsplit
from uuid import UUID

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.cells import comparison, grid_changes
from kestrel.catalogue.policy import subscriptions
from kestrel.daemons import steward
from kestrel.launcher.database.postgres import connected
from kestrel.model.errors import (
    DataIdentifierAlreadyExists,
    DataIdentifierNotFound,
    DuplicateRule,
    KestrelError,
    RuleNotFound,
    ServiceUnavailable,
    UnsupportedOperation,
)
from kestrel.model.rules import Grouping
from kestrel.model.subscriptions import Template
from tests.support import crossings
from tests.support.cells import away, change_grid, running_cells
from tests.support.database import running_server
from tests.support.history import CONTAINERS, DATASETS, STORES, History, set_zone
from tests.support.rig import DAEMONS, eventually
from tests.support.rule_steps import sql
from tests.support.world import World

SEEDS = range(*map(int, os.environ.get("KESTREL_SEEDS", "0 1").split()))
STEPS = int(os.environ.get("KESTREL_STEPS", "80"))
CELLS = int(os.environ.get("KESTREL_CELLS", "3"))
CALLERS, HEIRS = 4, "XY"
KILL = """SELECT pg_terminate_backend(pid) FROM (SELECT pid FROM pg_stat_activity WHERE datname = ANY($1)
    AND backend_type = 'client backend' AND xact_start IS NOT NULL ORDER BY random() LIMIT 1) one"""
OWN = "(SELECT id FROM this_cell) = d.id >> 48"
PARENTS = f"""SELECT jsonb_build_array(d.name, p.name) FROM names d, names p,
    (SELECT child, parent FROM links UNION SELECT file, dataset FROM contents) edge
    WHERE (d.id, p.id) = (child, parent) AND {OWN}"""
RULES = f"""SELECT jsonb_build_array(uuid, d.name, clauses -> 0 -> 'expression', clauses -> 0 -> 'copies')
    FROM rules r JOIN dids d ON d.id = r.did WHERE NOT ended AND {OWN}"""
FILES = """SELECT jsonb_build_array(name, ARRAY(
        SELECT jsonb_build_array(r.uuid, s.name) FROM locks l LEFT JOIN rules r ON r.id = l.rule
            LEFT JOIN stores s ON s.id = l.store WHERE file = f.id AND NOT leaving))
    FROM names f WHERE kind = 'file'"""


@pytest.fixture(scope="module")
def postgres_server(tmp_path_factory):
    """With the connections that the daemons of that many cells would have."""
    with running_server(tmp_path_factory.mktemp("postgres"), durable=False, cells=CELLS) as server:
        yield server
    shutil.rmtree(server.data)


async def insist(act, *arguments):
    """As a client does."""
    for _ in range(10):
        with suppress(ServiceUnavailable):
            return await act(*arguments)
    raise AssertionError(f"{act} keeps failing")


async def upload(world, name, store, data, dataset, cell):
    """Its bytes come at once, unless time passes first."""
    async with world.time_stands:
        await insist(world.upload, name, store, data, dataset, cell)


class Racing(History):
    def upload(self, pick):
        _, *arguments = super().upload(pick)
        return upload, *arguments

    def time(self, pick):
        return pick([(pass_time, cell) for cell in range(3)] + [(drain, pick(STORES[:3]))])


async def pass_time(world, cell):
    """In one cell, so that the clocks part."""
    async with world.time_stands:
        await world.rig(cell).advance(timedelta(days=2))


async def drain(world, store):
    await grid_changes.make(world.db, lambda tx: draining.start(tx, store, "D", move_rules=False, dead=False))
    await asyncio.sleep(2)
    await grid_changes.make(world.db, lambda tx: draining.cancel(tx, store))


async def call(world, steps, luck, answers):
    for what, act in steps:
        running = asyncio.create_task(act(world))
        if not what.startswith("upload") and luck.random() < 0.15:  # Its process dies.
            asyncio.get_running_loop().call_later(luck.uniform(0, 0.15), running.cancel)
        await asyncio.wait([running])
        failure = asyncio.CancelledError() if running.cancelled() else running.exception()
        print(what, "->", repr(failure))
        if not isinstance(failure, KestrelError | asyncio.CancelledError | None):
            raise failure
        answers[type(failure).__name__ if failure else "done"] += 1


async def keep(world, luck, kept):
    """Adds files to datasets under a rule that nobody ends. Others attach them to theirs, and erase those."""
    while True:
        name, dataset = f"kept{len(kept)}", luck.choice(["safe0", "safe1"])
        await upload(world, name, "D", b"physics", dataset, luck.randrange(3))
        kept.append(name)
        with suppress(KestrelError):
            await world.attach(luck.choice(DATASETS), name)
        await asyncio.sleep(0.5)


async def waver(world, luck, fates):
    """Erases spread datasets, and undoes that at about the end of the window. The answer says what must be left."""
    while True:
        dataset, home = f"w{len(fates)}", luck.randrange(3)
        fates[dataset] = None
        with suppress(DataIdentifierAlreadyExists):
            await insist(partial(world.create, dataset, cell=home))
        world.ids[dataset] = await insist(world.id_of, dataset)
        for cell in range(3):
            await upload(world, f"{dataset}-{cell}", "SAFE", b"physics", dataset, cell)
        with suppress(DuplicateRule):
            await insist(world.add_rule, dataset, "D")
        await insist(world.erase, dataset)
        async with world.time_stands:
            for rig in world.rigs:
                await insist(rig.advance, timedelta(days=4))
        await asyncio.sleep(luck.uniform(0, 0.8))
        try:
            await insist(world.undo, dataset)
            fates[dataset] = True
        except (DataIdentifierNotFound, UnsupportedOperation):
            fates[dataset] = False


async def watch(world, rule, kept, answers):
    while True:
        promised = list(kept)
        if (await insist(world.progress, rule)).state == "OK":
            assert not [name for name in promised if "SAFE" not in world.rig(0).on_disk(name)], (
                "the rule is OK too soon"
            )
            answers["OK"] += 1
        await asyncio.sleep(0.05)


async def kill(server, world, luck, answers, callers):
    names = [urlsplit(rig.config.database_url).path[1:] for rig in world.rigs]
    async with connected(server.url()) as own:
        while not all(caller.done() for caller in callers):
            await asyncio.sleep(luck.uniform(0, 0.4))
            answers["killed"] += len(await own.fetch(KILL, names))
            if luck.random() < 0.02:
                async with away(server, luck.choice(world.rigs)):
                    await asyncio.sleep(1.5)


async def faults(world, fates, drained=None):
    """Judged from the rows at the homes and from the stores' folders, with none of the product's own reasoning."""
    parents, found = defaultdict(set), []
    for child, parent in (row for rows in await world.sql(PARENTS) for row in rows):
        parents[child].add(parent)
    rules = [row for rows in await world.sql(RULES) for row in rows]

    def above(name):
        return {name}.union(*map(above, parents[name]))

    for name, locks in (row for rows in await world.sql(FILES) for row in rows):
        has = {store for store, path in world.rig(0).on_disk(name).items() if path.read_bytes() == b"physics"}
        over = {uuid: terms for uuid, subject, *terms in rules if subject in above(name)}
        found += [f"{name} has no copy"] * (not has) + [f"{name} is still at {drained}"] * (drained in has)
        found += [f"{name} is still locked by {uuid}" for uuid, _ in locks if uuid not in over]
        for uuid, (expression, copies) in over.items():
            matching = {world.db.grid.stores[id_].name for id_ in world.db.grid.index.matching(expression)}
            if drained in matching:
                matching.update(HEIRS)
            if len(has & matching & {store for rule, store in locks if rule == uuid}) < copies:
                found.append(f"{uuid} wants {copies} of {name} at {expression}: {has}, {locks}")
    for dataset, stays in fates.items():
        for name in [dataset, *(f"{dataset}-{cell}" for cell in range(3))] * (stays is not None):
            on_disk = world.rig(0).on_disk(name)
            right = name == dataset or ("D" in on_disk if stays else not on_disk)
            if await world.exists(name) != stays or not right:
                found.append(f"{name} should {'stay' if stays else 'go'}, and is at {list(on_disk)}")
    for uuid, *terms in rules:
        with suppress(KeyError, RuleNotFound):  # It has just ended.
            if (progress := await world.progress(UUID(uuid))).state != "OK":
                found.append(f"{uuid} {terms} is {progress}")
    return found


@pytest.mark.parametrize("seed", SEEDS)
async def test_racing_callers_and_daemons_lose_nothing(postgres_server, tmp_path, caplog, seed):
    luck, answers, kept, fates = random.Random(seed), Counter(), [], {}
    stores = {name: {} for name in [*STORES, *HEIRS, "SAFE"]}
    async with running_cells(postgres_server, tmp_path, CELLS, stores) as rigs, AsyncExitStack() as daemons:
        world, history = World(rigs), iter(Racing(seed))
        world.time_stands = asyncio.Lock()
        for cell, rig in enumerate(rigs):  # Ids that agree in their low bits share gates, which would hide races.
            await sql(rig, "SELECT setval('dids_id_seq', nextval('dids_id_seq') + $1)", 10_000 * cell)
        await set_zone(world, "CD")
        for _ in DATASETS + CONTAINERS:
            await next(history)[1](world)
        await world.container("safe", cell=1)
        for name, cell in ("safe0", 0), ("safe1", 2):
            await world.create(name, cell=cell)
            await world.attach("safe", name)
        rule = await world.add_rule("safe", "SAFE", grouping=luck.choice(list(Grouping)))
        copy = [Template(copies=1, rse_expression="B|C")]
        await change_grid(rigs, lambda tx: subscriptions.add(tx, 1, "d", filter={"pattern": "d[01]"}, rules=copy))
        for rig in rigs:
            await daemons.enter_async_context(rig.running(*DAEMONS, steward))

        steps = (step for _, step in zip(range(STEPS), history, strict=False))
        async with asyncio.TaskGroup() as group:
            beside = [
                group.create_task(keep(world, luck, kept)),
                group.create_task(waver(world, luck, fates)),
                group.create_task(watch(world, rule, kept, answers)),
            ]
            callers = [group.create_task(call(world, steps, luck, answers)) for _ in range(CALLERS)]
            await kill(postgres_server, world, luck, answers, callers)
            for task in beside:
                task.cancel()
        print(answers, len(kept), fates)

        await grid_changes.make(world.db, end_drains)
        await until_right(world, timedelta(minutes=11), fates)
        await grid_changes.make(world.db, lambda tx: draining.start(tx, "A", "X|Y", move_rules=True, dead=False))
        await until_right(world, timedelta(days=1), fates, "A")  # A drain waits for undo windows.
        assert all("SAFE" in rigs[0].on_disk(name) for name in kept)
        assert all([await world.exists(name) for name in kept])
        await eventually(partial(nothing_left, rigs))
        assert not await world.breaches() and not await comparison.differences(world.db)
    assert not [record.getMessage() for record in caplog.records if record.levelno >= logging.ERROR]
    assert answers["done"] > STEPS / 4 and answers["killed"] and kept


async def until_right(world, stride, *expected):
    for _ in range(40):
        await world.advance(stride)
        await asyncio.sleep(1)
        if not (wrong := await faults(world, *expected)):
            return
    pytest.fail("\n".join(wrong))


async def end_drains(tx):
    for store in tx.grid.stores.values():
        if store.draining:
            await draining.cancel(tx, store.name)


async def nothing_left(rigs):
    return await crossings.left([rig.db for rig in rigs]) == (0, 0)
