"""Random histories give the same answers where files are packed after each transaction as where none ever is."""

import asyncio
import os

import pytest

from tests.cells.test_against_one import answer, outcome, seen, shown
from tests.support import packing
from tests.support.cells import running_cells
from tests.support.history import STORES, History, set_zone
from tests.support.operating import Operating, operated
from tests.support.world import World

pytestmark = pytest.mark.loose

SEEDS = range(*map(int, os.environ.get("KESTREL_SEEDS", "0 1").split()))


@pytest.fixture(params=[1, 3])
async def twins(request, postgres_server, tmp_path):
    """The rigs of the loose catalogue, and those of the packed one."""
    stores = {name: {} for name in STORES}
    for name in "loose", "packed":
        (tmp_path / name).mkdir()
    async with (
        running_cells(postgres_server, tmp_path / "loose", request.param, stores) as loose,
        running_cells(postgres_server, tmp_path / "packed", request.param, stores) as packed,
    ):
        with (
            packing.after_each_transaction(only=lambda db: any(db is rig.db for rig in packed)),
            packing.seeing_all(),
        ):
            yield loose, packed
        assert not await World(packed).breaches()
        assert any(await World(packed).sql("SELECT pack FROM packs"))
        assert not any(await World(loose).sql("SELECT pack FROM packs"))


@pytest.mark.parametrize("seed", SEEDS)
async def test_users_histories(twins, seed):
    (loose, packed), had_choice = map(World, twins), set()
    for world in loose, packed:
        await set_zone(world, "CD")
    for _, (what, act) in zip(range(80), History(seed), strict=False):
        assert await answer(act, packed) == await answer(act, loose), what
        assert await seen(packed, had_choice) == await seen(loose, had_choice), what


@pytest.mark.parametrize("seed", SEEDS)
async def test_operators_histories(twins, tmp_path, seed):
    history = Operating(seed)
    async with (
        operated(twins[0], tmp_path / "loose/api") as loose,
        operated(twins[1], tmp_path / "packed/api") as packed,
    ):
        for _, (what, act) in zip(range(70), history, strict=False):
            assert await outcome(act, packed) == await outcome(act, loose), what
            ours, theirs = await asyncio.gather(shown(packed, history), shown(loose, history))
            assert ours == theirs, what
