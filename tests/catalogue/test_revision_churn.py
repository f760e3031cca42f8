"""Rules are revised, stores relabelled and erasures undone, while daemon processes are killed and paused at random."""

import asyncio
import contextlib
import random
import time
from functools import partial

import pytest

from kestrel.catalogue.erasure import erasures
from kestrel.model.errors import Conflict, InvalidRSEExpression, NotFound
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.catalogue.test_churn import DATASETS, FILES, LIMIT, WATCH, Daemons, inspect
from tests.support.rig import did
from tests.support.rule_steps import change_store, revising, sql

WHERE = ["A", "B|C", "*", "good", "good"]
REPLACED = "SELECT FROM events WHERE kind = 'rule.replaced'"


async def meddle(rig, chance, until):
    while time.monotonic() < until:
        await asyncio.sleep(chance.uniform(0, 0.1))
        dataset, draw = chance.choice(DATASETS), chance.random()
        where, copies, grouping = chance.choice(WHERE), chance.choice([1, 1, 2]), chance.choice(list(Grouping))
        stated = await sql(rig, "SELECT uuid FROM rules WHERE NOT ended ORDER BY id")
        with contextlib.suppress(Conflict, NotFound, InvalidRSEExpression):
            if len(stated) < 4:
                await rig.add_rule(chance.choice([dataset, "top"]), where, copies, grouping=grouping)
            elif draw < 0.4:
                await rig.db.run(revising(chance.choice(stated)[0], where, copies, grouping=grouping))
            elif draw < 0.55:
                await change_store(rig, chance.choice("ABC"), attributes={"good": chance.choice(["true", "false"])})
            elif draw < 0.65:
                for step in (erasures.erase, erasures.undo):
                    await rig.db.run(partial(step, did=did(dataset), author=rig.author))
            else:
                parent, child = chance.choice([(dataset, chance.choice(list(FILES))), ("top", dataset)])
                await chance.choice([rig.attach, rig.attach, rig.detach])(parent, child)


@pytest.mark.parametrize(
    ("seed", "seconds"), [(1, 12), *(pytest.param(seed, 45, marks=pytest.mark.slow) for seed in (2, 3, 4))]
)
async def test_failure_20_counters_and_limits_hold_through_revisions_and_crashes(rig, tmp_path, seed, seconds):
    await rig.set("upload.keep", "0s")
    await rig.set_quota("*", LIMIT)
    await change_store(rig, "A", attributes={"good": "true"})
    await rig.create("top", DidKind.CONTAINER)
    for name in DATASETS:
        await rig.create(name)
    for name, data in FILES.items():
        await rig.upload(name, "A", data)
    for statement in WATCH:
        await sql(rig, statement)
    clients = [random.Random(f"{seed}/{client}") for client in range(3)]

    async def churn(until):
        await asyncio.gather(inspect(rig, until), *(meddle(rig, chance, until) for chance in clients))

    with (tmp_path / "daemons.log").open("w") as log, contextlib.closing(Daemons(rig.config, log)) as daemons:
        await rig.until_state(await rig.add_rule("f0", "B"))
        until = time.monotonic() + seconds
        await asyncio.gather(daemons.torment(random.Random(seed), until), churn(until))
        while not await sql(rig, REPLACED):  # On a busy machine, an evaluator may hardly start before it is killed.
            await churn(time.monotonic() + 1)
        await rig.set_quota("*", None)
        for store in "ABC":
            await change_store(rig, store, attributes={"good": str(store != "A").lower()})
        for (rule,) in await sql(rig, "SELECT uuid FROM rules WHERE NOT ended"):
            await rig.until_state(rule)
        await rig.until_idle()

    locks = "SELECT clauses -> 0 ->> 'expression', store, leaving FROM locks JOIN rules ON id = rule"
    for expression, store, leaving in await sql(rig, locks):
        assert store in rig.db.grid.index.matching(expression) and not leaving
    assert await sql(rig, "SELECT what FROM breaches") == []
    assert '"level": "error"' not in (tmp_path / "daemons.log").read_text()
