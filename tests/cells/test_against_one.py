"""Random histories give the same answers on three cells, with random births, as on one. Also if crossings are cut."""

import asyncio
import os
import random
from collections import Counter, defaultdict
from uuid import UUID

import pytest

from kestrel.model.errors import KestrelError
from tests.support import crossings
from tests.support.cells import running_cells
from tests.support.history import STORES, History, set_zone
from tests.support.operating import Operating, operated, plain
from tests.support.world import World

SEEDS = range(*map(int, os.environ.get("KESTREL_SEEDS", "0 4").split()))
FILES = """SELECT jsonb_build_array(name,
    ARRAY(SELECT d.name FROM contents JOIN dids d ON d.id = dataset WHERE file = f.id ORDER BY 1),
    ARRAY(SELECT jsonb_build_array(r.uuid, l.store) FROM locks l LEFT JOIN rules r ON r.id = l.rule
          WHERE file = f.id AND NOT leaving))
    FROM dids f WHERE kind = 'file'"""
OWN = "(SELECT id FROM this_cell) = d.id >> 48"
NAMES = f"""SELECT jsonb_build_array(name, state, c.open, e.stage, e.cause,
    ARRAY(SELECT p.name FROM links JOIN dids p ON p.id = parent WHERE child = d.id ORDER BY 1))
    FROM dids d LEFT JOIN collections c USING (id) LEFT JOIN erasures e ON e.did = d.id WHERE {OWN}"""
RULES = f"""SELECT jsonb_build_array(uuid, d.name, grouping, clauses -> 0 -> 'expression', clauses -> 0 -> 'copies',
    erases, expires_at IS NULL) FROM rules r JOIN dids d ON d.id = r.did WHERE NOT ended AND {OWN}"""
LOCKS = """SELECT jsonb_build_array(f.name, d.name, r.clauses -> 0 -> 'expression', greatest(l.store, 0), l.leaving)
    FROM locks l JOIN dids f ON f.id = l.file JOIN rules r ON r.id = l.rule JOIN dids d ON d.id = r.did"""
LEAVING = "SELECT to_jsonb(r.uuid) FROM locks l JOIN rules r ON r.id = l.rule WHERE l.leaving"
OF_RULES = "name", "account", "rse_expression", "copies", "locks_ok_cnt", "bytes"
VIEWS = "/v1/quotas", "/v1/erasures", "/v1/lost", "/v1/held?account=ada"


async def answer(act, world):
    try:
        await act(world)
    except KestrelError as refusal:
        return type(refusal).__name__
    return "done"


async def seen(world, had_choice):
    """All that does not depend on luck. Where a rule has a choice of stores, that is their number.

    Luck also decides which old copies such a rule keeps locked while it moves. `had_choice` gathers those rules.
    """
    await world.evaluate()
    rules = {uuid: rest for rows in await world.sql(RULES) for uuid, *rest in rows}
    view = {name: rest for rows in await world.sql(NAMES) for name, *rest in rows}
    together = defaultdict(set)
    for name, datasets, locks in (row for rows in await world.sql(FILES) for row in rows):
        view[name, "datasets"] = datasets
        for uuid in {uuid for uuid, _ in locks}:
            stores = frozenset(store for rule, store in locks if rule == uuid)
            _, grouping, expression, copies, *_ = rules[uuid]
            matching = world.db.grid.index.matching(expression)
            assert stores <= set(matching), f"{name} is locked outside {expression}"
            several = grouping == "DATASET" and len(datasets) > 1
            assert len(stores) >= copies if several else len(stores) == copies, f"{name} under {uuid}"
            view[name, uuid] = True
            if grouping != "NONE" and not several:
                together[uuid, grouping == "ALL" or tuple(datasets) or name].add(stores)
    assert not [unit for unit, choices in together.items() if len(choices) > 1], "these are split between stores"
    had_choice.update(uuid for uuid, terms in rules.items() if len(terms[2]) > 1)
    old = Counter(uuid for rows in await world.sql(LEAVING) for uuid in rows if uuid in had_choice)
    for uuid, terms in rules.items():
        progress = await world.progress(UUID(uuid))
        counts = progress.state, progress.ok - old[uuid], progress.replicating
        view[uuid] = terms, counts if len(terms[2]) == 1 else None
    return view


async def cut(act, world, step):
    """Ends the work after that step of its first crossing that gets so far. Returns its answer if none did."""

    async def die():
        running.cancel()
        await asyncio.sleep(60)

    with crossings.after(step, die):
        await asyncio.wait([running := asyncio.create_task(answer(act, world))])
    if not running.cancelled():
        return running.result()
    await crossings.settle([rig.db for rig in world.rigs])
    assert not await world.differences(), f"after a cut when {step}"
    return None


@pytest.mark.parametrize("cutting", [False, True], ids=["whole", "cut"])
@pytest.mark.parametrize("seed", SEEDS)
async def test_three_cells_answer_as_one(postgres_server, tmp_path, seed, cutting):
    stores, luck, done = dict.fromkeys(STORES, {}), random.Random(seed), Counter()  # noqa: RUF024
    for name in "13":
        (tmp_path / name).mkdir()
    async with (
        running_cells(postgres_server, tmp_path / "1", 1, stores) as alone,
        running_cells(postgres_server, tmp_path / "3", 3, stores) as several,
    ):
        one, three, had_choice = World(alone), World(several), set()
        for world in (one, three):
            await set_zone(world, "CD")
        for _, (what, act) in zip(range(80), History(seed + 1000 * cutting), strict=False):
            expected = await answer(act, one)
            print(what, "->", expected)
            if not cutting or what.startswith(("time", "zone")):
                assert await answer(act, three) == expected, what
            elif got := await cut(act, three, step := luck.choice(list(crossings.STEPS))):
                assert got == expected, what
            else:
                done["cut"] += 1
                again = await answer(act, three)
                assert again == expected or step in crossings.DECIDED, what
            assert await seen(three, had_choice) == await seen(one, had_choice), what
            done[expected] += 1
        assert not await three.breaches() and not await one.breaches()
        assert done["done"] > 25 and (done["cut"] or not cutting)
        assert any(await three.sql("SELECT 1 FROM parts"))


async def outcome(act, world):
    try:
        said = await act(world)
    except KestrelError as refusal:
        return type(refusal).__name__
    return said if isinstance(said, tuple | list) else None


async def shown(world, history):
    await world.evaluate()
    paths = [*VIEWS, *(f"/v1/stores/{store}/rebalance" for store in {store for store, _ in history.movable_at})]
    view = {path: await world.answer("GET", path) for path in paths}
    _, rules = await world.call("GET", "/rules/")  # No mover drops old tasks, which could make one seem stuck.
    view["rules"] = plain([{key: rule[key] for key in OF_RULES} | {"met": rule["state"] == "OK"} for rule in rules])
    return view | {"locks": sorted(row for rows in await world.sql(LOCKS) for row in rows)}


GOES_BACK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="reworded-rule-leaves-its-heir")


@pytest.mark.parametrize(
    "seed",
    [*sorted({*SEEDS} - {202, 335}), *(pytest.param(one, marks=[GOES_BACK, pytest.mark.known]) for one in (202, 335))],
)
async def test_so_they_do_through_outages_and_the_operators_changes(postgres_server, tmp_path, seed):
    stores, history = dict.fromkeys(STORES, {}), Operating(seed)  # noqa: RUF024
    for name in "13":
        (tmp_path / name).mkdir()
    async with (
        running_cells(postgres_server, tmp_path / "1", 1, stores) as alone,
        running_cells(postgres_server, tmp_path / "3", 3, stores) as several,
        operated(alone, tmp_path / "1/api") as one,
        operated(several, tmp_path / "3/api") as three,
    ):
        for _, (what, act) in zip(range(70), history, strict=False):
            print(what, "->", expected := await outcome(act, one))
            assert await outcome(act, three) == expected, what
            ours, theirs = await asyncio.gather(shown(three, history), shown(one, history))
            for key, value in reversed(theirs.items()):
                assert ours[key] == value, f"{key} after {what}"
        assert not await three.breaches() and not await one.breaches()
