from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kestrel.launcher.directory import Directory
from kestrel.launcher.ha import etcd, odometer

NO_ROOM = '{"level":"fatal","error":"no space left on device"}\n'
OLD_DISK = "panic: tocommit(9) is out of range\n"


@pytest.mark.parametrize(("said", "kept"), [(NO_ROOM, True), (OLD_DISK, False), (NO_ROOM + OLD_DISK, False)])
async def test_a_member_that_ended_for_want_of_room_keeps_its_disk_once_there_is_some(tmp_path, said, kept):
    directory = Directory(tmp_path)
    (wal := directory.etcd_data("one") / "member" / "wal").mkdir(parents=True)
    (log := directory.log("one-etcd")).parent.mkdir()
    log.write_text(said)
    address = SimpleNamespace(https=str, etcd_peer=1)
    node = SimpleNamespace(name="one", directory=directory, address=address, disk_is_full=False, file=tmp_path.joinpath)
    others = AsyncMock(**{"membership.return_value": [{"id": 1, "peerURLs": ["1"], "clientURLs": ["2"]}]})
    assert await etcd._way_in(node, others, gave_up=True) == ("existing" if kept else None)
    assert wal.exists() == kept


async def test_a_member_whose_folder_is_a_link_joins_afresh_and_leaves_its_neighbours(tmp_path):
    directory, target = Directory(tmp_path), tmp_path / "quick-disk"
    (wal := target / "member" / "wal").mkdir(parents=True)
    (neighbour := target / "notes").touch()
    (link := directory.etcd_data("one")).parent.mkdir()
    link.symlink_to(target)
    address = SimpleNamespace(https=str, etcd_peer=1)
    node = SimpleNamespace(name="one", directory=directory, address=address, disk_is_full=False, file=tmp_path.joinpath)
    odometer.record(node).write_bytes((9).to_bytes(8) * 2)  # The disk was put back.
    others = AsyncMock(**{"membership.return_value": [{"id": 1, "peerURLs": ["1"], "clientURLs": ["2"]}]})
    assert await etcd._way_in(node, others, gave_up=False) is None
    others.membership.return_value = [{"id": 2, "peerURLs": ["1"]}]
    assert await etcd._way_in(node, others, gave_up=False) == "existing"
    odometer.advance(node)
    assert not wal.exists() and not odometer.was_put_back(node)
    assert link.is_symlink() and neighbour.exists()
