"""The test of a tape store, whose file may leave the buffer at any step."""

import pytest

from kestrel.standin.spec import TapeSpec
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
    with Standins(tmp_path_factory.mktemp("stores"), issuer, specs) as standins:
        yield standins


@pytest.mark.parametrize("before", ["checksum", "folders", "upload"])
async def test_a_sound_tape_passes_though_it_archives_the_file_meanwhile(driver, tape, monkeypatch, before):
    step = getattr(selftest._Trial, before)

    async def slowly(trial):
        async def is_archived():
            return (await driver.tape(tape).localities(tape, [trial._path]))[trial._path] is Locality.TAPE

        await step(trial)
        await eventually(is_archived)

    monkeypatch.setattr(selftest._Trial, before, slowly)
    assert [check for check in await selftest.check_store(driver, tape) if check.problem] == []


@pytest.mark.parametrize(("store", "peer"), [("T", "T"), ("T", "DISK"), ("DISK", "T")])
async def test_so_does_one_that_archives_each_file_at_once(driver, instant, store, peer):
    checks = await selftest.check_store(driver, instant[store].store, instant[peer].store)
    assert [check for check in checks if check.problem] == []
