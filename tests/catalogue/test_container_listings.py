"""A listing of a container has every file that stays beneath it, once."""

import pytest

from kestrel.catalogue.copies import lookups
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.model.files import DidKind
from tests.support.rig import did


@pytest.fixture
async def top(rig, monkeypatch):
    """Tiny pages and windows, so that each boundary is crossed."""
    for name, size in (("PAGE", 1), ("WINDOW", 2), ("_WINDOW_A_DATASET", 2)):
        monkeypatch.setattr(lookups, name, size, raising=False)
    await rig.create("top", DidKind.CONTAINER)
    for dataset, names in (("d1", "a"), ("d2", "bcdefghijk"), ("d3", "z")):
        await rig.create(dataset)
        await rig.attach("top", dataset)
        for name in names:
            await rig.upload(name, "A", dataset=dataset)


async def listing(rig, *names):
    [found] = await rig.db.read(lambda tx: lookups.by_name(tx, [[did(name) for name in names]]))
    async for _, page in lookups.pages(rig.db, found, with_replicas=False):
        for file in page:
            yield file


@pytest.mark.parametrize(("moved", "source", "destination"), [("z", "d3", "d1"), ("a", "d1", "d3"), ("z", "d3", "new")])
async def test_a_file_that_moves_between_datasets_is_listed_once(rig, top, moved, source, destination):
    listed = []
    async for file in listing(rig, "top"):
        listed.append(file.name)
        if file.name == "b":
            await rig.create("new")
            await rig.attach("top", "new")
            await rig.attach(destination, moved)
            await rig.detach(source, moved)
    assert sorted(listed) == list("abcdefghijkz")


async def test_each_file_names_the_collections_asked_for_that_hold_it(rig, top):
    await rig.attach("d3", "a", "k")
    listed = [(file.name, sorted(one.name for one in file.parents)) async for file in listing(rig, "top", "d3", "k")]
    assert sorted(listed) == [(name, ["d3", "top"] if name in "akz" else ["top"]) for name in "abcdefghijkz"]


async def test_a_listing_goes_on_when_a_setting_has_just_changed(rig):
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    [found] = await rig.db.read(lambda tx: lookups.by_name(tx, [[did("set")]]))
    await rig.db.run(lambda tx: settings.change(tx, {"erasure.window": "1h"}))
    pages = [page async for _, page in lookups.pages(rig.db, found, with_replicas=False)]
    assert [file.name for page in pages for file in page] == ["f"]


async def test_the_windows_of_a_wide_container_have_no_time_limit(rig, top, monkeypatch):
    limits, last_rows = [], Tx.last_rows

    async def noting(tx, statement, *arguments):
        if statement == lookups.SQL.window:
            limits.append(await tx.value("SHOW transaction_timeout"))
        return await last_rows(tx, statement, *arguments)

    monkeypatch.setattr(Tx, "last_rows", noting)
    monkeypatch.setattr(lookups, "WIDE", 3, raising=False)
    assert "".join([file.name async for file in listing(rig, "top")]) == "abcdefghijkz"
    assert set(limits) == {"0"}
