"""The test of a tape store, whose file may leave the buffer at any step."""

import pytest

from kestrel.standin.spec import TapeSpec
from kestrel.storage import trial
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tape import Locality
from kestrel.storage.webdav import selftest
from tests.support.rig import eventually
from tests.support.standins import Standins


@pytest.fixture(scope="module")
def tape(tmp_path_factory, issuer):
    with Standins(tmp_path_factory.mktemp("stores"), issuer, {"T": {"tape": TapeSpec(archive_delay=2)}}) as standins:
        yield standins["T"].store


@pytest.fixture(scope="module")
def instant(tmp_path_factory, issuer):
    specs = {"T": {"tape": TapeSpec(archive_delay=0, mount_delay=0)}, "DISK": {}}
    specs["SLOW"] = {"tape": TapeSpec(archive_delay=0, mount_delay=600)}
    with Standins(tmp_path_factory.mktemp("stores"), issuer, specs) as standins:
        yield standins


@pytest.mark.parametrize("before", ["checksum", "folders", "upload"])
async def test_a_sound_tape_passes_though_it_archives_the_file_meanwhile(driver, tape, monkeypatch, before):
    step = getattr(selftest._Trial, before)

    async def slowly(run):
        async def is_archived():
            return (await driver.tape(tape).localities(tape, [run._path]))[run._path] is Locality.TAPE

        await step(run)
        await eventually(is_archived)

    monkeypatch.setattr(selftest._Trial, before, slowly)
    assert [check for check in await selftest.check_store(driver, tape) if check.problem or check.untried] == []


@pytest.mark.parametrize(("store", "peer"), [("T", "T"), ("T", "DISK"), ("DISK", "T")])
async def test_so_does_one_that_archives_each_file_at_once(driver, instant, store, peer):
    checks = await selftest.check_store(driver, instant[store].store, instant[peer].store)
    assert [check for check in checks if check.problem or check.untried] == []


@pytest.fixture
def too_late(driver, monkeypatch):
    """No step finds a new file in a tape's buffer, and none waits for a mount."""
    hold = trial.Trial._hold

    async def once_archived(run, store, path):
        async def is_archived():
            return await run._has_left_buffer(store, path)

        if store.tape:
            await eventually(is_archived)
        await hold(run, store, path)

    async def checksum(run):
        await once_archived(run, run._store, run._path)

    monkeypatch.setattr(trial.Trial, "_hold", once_archived)
    monkeypatch.setattr(selftest._Trial, "checksum", checksum)
    monkeypatch.setattr(trial, "_STAGING", 0.0)


@pytest.mark.parametrize(
    ("store", "peer", "untried"), [("SLOW", "DISK", ["read", "signed URL", "copy"]), ("DISK", "SLOW", ["copy"])]
)
async def test_a_slow_mount_leaves_steps_untried_and_fails_none(driver, instant, too_late, store, peer, untried):
    checks = await selftest.check_store(driver, instant[store].store, instant[peer].store)
    assert [check for check in checks if check.problem] == []
    assert [check.name for check in checks if check.untried] == untried
    assert not [*instant[store].root.glob(".kestrel-test/*"), *instant[peer].root.glob(".kestrel-test/*")]


async def test_a_tape_that_refuses_to_recall_still_fails(driver, instant, too_late, monkeypatch):
    async def refuse(_, store, *rest):
        raise StorageError("No staging.", store=store.id, kind=Failure.DENIED)

    monkeypatch.setattr(type(driver.tape(store := instant["SLOW"].store)), "stage", refuse)
    checks = await selftest.check_store(driver, store)
    assert [check.name for check in checks if check.problem] == ["read", "signed URL", "copy"]
