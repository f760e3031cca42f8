"""A restored catalogue does not know every copy, so a write-off waits until the stores have been looked through."""

from dataclasses import replace
from datetime import UTC, datetime, timedelta

import pytest

from kestrel.catalogue.audit import dumps
from kestrel.catalogue.grid import ledger
from kestrel.daemons.auditor import judging
from kestrel.daemons.auditor.judging import judge
from kestrel.model.names import replica_path
from kestrel.storage.markers import Roll
from tests.audit.test_write_offs import declare_bad, drain, refusal, rig  # noqa: F401

BARE_SERVER = {"kind": "xrootd-cluster", "marker": None, "marked_at": ["a/m"], "unmarked": ["a/m"]}


async def restored(audit, hours_ago):
    """As any release has recorded it."""
    await audit.db.run(lambda tx: ledger.begin(tx, f"until {hours_ago}", []))
    at = datetime.now(UTC) - timedelta(hours=hours_ago)
    await audit.sql("UPDATE restores SET at = $1 WHERE replaced = $2", at, f"until {hours_ago}")


async def look_through(audit, stores, hours_ago=2):
    for store in stores:
        await audit.judge(store, hours_ago=hours_ago)


@pytest.fixture
async def data(rig, audit):  # noqa: F811
    """The bytes of a file whose only listed copy is gone."""
    await rig.upload("f", "A")
    data = (path := rig.on_disk("f")["A"]).read_bytes()
    path.unlink()
    await declare_bad(rig, "A")
    await restored(audit, hours_ago=10)
    return data


async def copy_at(rig, store, data):  # noqa: F811
    file = await rig.file("f")
    path = rig.sites[store].root / replica_path(*file.did, file.id, 7)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)
    return path


async def test_a_file_that_has_moved_is_written_off_at_no_step_of_the_search(rig, audit, data):  # noqa: F811
    await copy_at(rig, "B", data)
    assert "no whole dump of A, B, T, U" in await refusal(rig)
    await look_through(audit, "ATU")
    await audit.judge("B", hours_ago=0.5)
    assert "no whole dump of B from" in await refusal(rig)
    await rig.set("audit.grace", "1s")
    await judge(rig.context, rig.store("B"))
    assert "the dark file" in await refusal(rig)
    await audit.clean("B")
    assert "a store has its bytes" in await refusal(rig)


async def test_each_restore_needs_dumps_of_its_own(rig, audit, data):  # noqa: F811
    await look_through(audit, "ABTU", hours_ago=8)
    await restored(audit, hours_ago=6)
    assert "no whole dump of A, B, T, U" in await refusal(rig)
    await look_through(audit, "ABTU")
    assert not await refusal(rig)


async def test_a_dead_store_and_one_without_dumps_do_not_block_it_for_ever(rig, audit, data):  # noqa: F811
    await look_through(audit, "AT")
    await drain(rig, "U", dead=False)
    assert "no whole dump of B, U from" in await refusal(rig)
    await drain(rig, "U", dead=True)
    await audit.judge("B", b"")
    assert not await refusal(rig)


async def test_an_incomplete_dump_counts_only_if_it_is_handed_in_empty(rig, audit, data, monkeypatch):  # noqa: F811
    monkeypatch.setattr(judging, "MANY_MISSING", 0)
    for name in "gh":
        await rig.upload(name, "B")
    await audit.age_replicas()
    await look_through(audit, "ATU")
    cut = "".join(f"{path}\n" for path in audit.paths("B") if "/g." not in path).encode()
    for listing, name in ((cut, "cut"), (b"", "dumps/latest")):
        assert dumps.INCOMPLETE in (await audit.judge("B", listing, name=name)).note
        assert "no whole dump of B from" in await refusal(rig)
    await audit.judge("B", b"")
    assert not await refusal(rig)


async def test_a_dark_namesake_blocks_it_until_it_has_gone(rig, audit, data):  # noqa: F811
    path = await copy_at(rig, "B", bytes(len(data)))
    await look_through(audit, "ABTU", hours_ago=4)
    await audit.clean("B")
    assert path.name in await refusal(rig)
    path.unlink()
    await audit.judge("B")
    await audit.clean("B")
    assert not await refusal(rig)


async def test_a_dump_that_is_judged_after_a_later_one_does_not_count(rig, audit, data):  # noqa: F811
    await look_through(audit, "ATU")
    stale = await audit.judge("B", b"", hours_ago=3, name="dumps/stale")
    await audit.sql("UPDATE dumps SET note = $1 WHERE id = $2", f"{dumps.REPEATED} 1 again.", stale.id)
    await copy_at(rig, "B", data)
    assert (await audit.judge("B", hours_ago=4)).unlisted == 1
    assert "no whole dump of B from" in await refusal(rig)
    await audit.judge("B", hours_ago=2)
    assert "the dark file" in await refusal(rig)


@pytest.mark.parametrize("bare", [{"marker": ".kestrel-gone"}, BARE_SERVER], ids=["store", "server"])
async def test_a_dump_that_arrives_while_a_marker_is_lacking_does_not_count(rig, audit, data, bare):  # noqa: F811
    await look_through(audit, "ATU")
    await audit.submit("B", b"", hours_ago=0.5, name="dumps/bare")
    await judge(rig.context, replace(rig.store("B"), **bare))
    taken = datetime.now(UTC) - timedelta(hours=3)
    await audit.sql("UPDATE dumps SET earliest = $1, latest = $1 WHERE state = 'waiting'", taken)
    await judge(rig.context, rig.store("B"))
    assert await audit.sql("SELECT state FROM dumps WHERE name = 'dumps/bare'") == [("judged",)]
    assert "no whole dump of B from" in await refusal(rig)
    await audit.judge("B", b"", name="dumps/mounted")
    assert not await refusal(rig)


@pytest.mark.parametrize("answering", [["a/m"], ["a/m", "b/m"]], ids=["one", "both"])
async def test_a_dump_counts_only_if_every_data_server_answers(rig, audit, data, monkeypatch, answering):  # noqa: F811
    async def call_roll(_):
        return Roll("m", answering, [])

    monkeypatch.setattr(rig.context.driver, "call_roll", call_roll)
    await look_through(audit, "ATU")
    await audit.submit("B", b"", hours_ago=3, name="dumps/some")
    await judge(rig.context, replace(rig.store("B"), **BARE_SERVER | {"marked_at": ["a/m", "b/m"], "unmarked": []}))
    assert bool(await refusal(rig)) == ("b/m" not in answering)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="dump-of-bare-mount-lifts-refusal")
async def test_a_dump_of_a_bare_mount_does_not_count_once_the_mount_is_back(rig, audit, data):  # noqa: F811
    await rig.upload("g", "B")
    await audit.age_replicas()
    await copy_at(rig, "B", data)
    await look_through(audit, "ATU")
    await audit.judge("B", b"", name="dumps/bare")
    assert await refusal(rig)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="empty-dump-way-out")
async def test_an_unlisted_copy_is_not_written_off_at_a_dead_store_that_answers(rig, audit, data):  # noqa: F811
    await copy_at(rig, "B", data)
    await look_through(audit, "ATU")
    await drain(rig, "B", dead=True)
    assert await refusal(rig)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="restore-by-01-not-guarded")
async def test_a_restore_that_left_only_its_setting_needs_dumps_too(rig, audit, data):  # noqa: F811
    await copy_at(rig, "B", data)
    await audit.sql("DELETE FROM restores")
    await rig.set("deletion.restored_at", "2020-01-01T00:00:00Z")
    assert await refusal(rig)
