"""What `kestrel recover` makes of uploads that a restored catalogue does not know, or knows only as begun."""

import os
import time
import zlib
from datetime import timedelta
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.catalogue.copies import open_uploads
from kestrel.catalogue.db.transaction import Tx
from kestrel.daemons import verifier
from kestrel.launcher.restoring.recovery import _Recovery
from kestrel.model.names import SIGNED, replica_path, sealed
from tests.support.rig import running_rig
from tests.support.trust import Doubts

DATA = b"physics"


@pytest.fixture
async def rig(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {"A": {}}) as rig:
        yield rig
        assert await rig.breaches() == []


async def recover_dark(rig, id_, incarnation=None, age=0):
    path = replica_path("t", "f", id_, incarnation or sealed(1 << 40, len(DATA), zlib.adler32(DATA)))
    os.utime(rig.sites["A"].plant(path, DATA), (time.time() - age,) * 2)
    no_witness = Mock(ask=AsyncMock(return_value=[]), restore=Mock(at=await rig.db.read(Tx.wall)))
    await _Recovery(rig.context, {})._register_dark(rig.store("A"), [path], [no_witness])
    return await rig.file("f")


@pytest.mark.parametrize("age", [0, 7200])
async def test_an_upload_that_has_not_settled_comes_back_unlisted(rig, age):
    await Doubts(rig).change("A", settling=timedelta(hours=1))
    assert bool((await recover_dark(rig, 50, age=age)).available) == bool(age)
    await rig.advance(timedelta(hours=1))
    async with rig.running(verifier):
        await Doubts(rig).until_available("f")


@pytest.mark.parametrize("case", ["open", "lost", "written off", "a client's path", "an earlier file", "it arrived"])
async def test_only_a_later_files_sealed_path_takes_the_name_of_a_dead_try(rig, case):
    await rig.create("set")
    file, upload = await rig.start_upload("f", "A", b"dead", "set")
    await rig.db.run(open_uploads.note_restore)
    if case == "it arrived":
        rig.sites["A"].plant(file.path(file.sealed(upload)), b"dead")
    elif case != "open":
        assert (await rig.fail_upload(file, upload)).lost
    if case == "written off":
        assert await rig.write_off("f") == [None]
    id_ = file.id - 1 if case == "an earlier file" else 50
    after = await recover_dark(rig, id_, SIGNED if case == "a client's path" else None)
    assert (after.bytes, bool(after.available)) == (
        (7, True) if case in ("open", "lost", "written off") else (4, False)
    )
