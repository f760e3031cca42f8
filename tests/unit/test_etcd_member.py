import signal
import subprocess
from contextlib import suppress
from unittest.mock import AsyncMock

import psutil
import pytest

from kestrel.launcher import roster
from kestrel.launcher.directory import Directory
from kestrel.launcher.ha import etcd
from kestrel.launcher.ha import odometer as odometers
from kestrel.launcher.ha.node import Address, Node
from tests.support.cluster import wait_until

NO_ROOM = '{"level":"fatal","error":"no space left on device"}\n'
OLD_DISK = "panic: tocommit(9) is out of range\n"


class Roomy(Node):
    disk_is_full = False


def node_in(directory):
    group = [Address(name, name, 1, 2, 3, 4) for name in ("one", "two", "three")]
    (node := Roomy(directory, group[0], group, "127.0.0.1", "")).file("joined").touch()
    return node


def members(**own):
    others = AsyncMock(**{"membership.return_value": [{"peerURLs": ["https://one:4"], **own}]})
    others.only = lambda member: others
    return others


@pytest.mark.parametrize(("said", "kept"), [(NO_ROOM, True), (OLD_DISK, False), (NO_ROOM + OLD_DISK, False)])
async def test_a_member_that_ended_for_want_of_room_keeps_its_disk_once_there_is_some(tmp_path, said, kept):
    directory = Directory(tmp_path)
    (wal := directory.etcd_data("one") / "member" / "wal").mkdir(parents=True)
    (log := directory.log("one-etcd")).parent.mkdir()
    log.write_text(said)
    node = node_in(directory)
    others = members(id=1, clientURLs=["2"])
    assert await etcd._way_in(node, others, gave_up=True) == ("existing" if kept else None)
    assert wal.exists() == kept


async def test_a_member_whose_folder_is_a_link_joins_afresh_and_leaves_its_neighbours(tmp_path):
    directory, target = Directory(tmp_path), tmp_path / "quick-disk"
    (wal := target / "member" / "wal").mkdir(parents=True)
    (neighbour := target / "notes").touch()
    (link := directory.etcd_data("one")).parent.mkdir()
    link.symlink_to(target)
    node = node_in(directory)
    node.odometer.record.write_bytes((9).to_bytes(8) * 2)  # The disk was put back.
    others = members(id=1, clientURLs=["2"])
    assert await etcd._way_in(node, others, gave_up=False) is None
    others = members(id=2)
    assert await etcd._way_in(node, others, gave_up=False) == "existing"
    node.odometer.advance()
    assert not wal.exists() and not node.odometer.was_put_back()
    assert link.is_symlink() and neighbour.exists()


def counting(folder, script):
    odometer = node_in(Directory(folder)).odometer
    return subprocess.Popen(odometer.command("sh", "-c", script), stdout=subprocess.PIPE)


def test_a_member_ends_with_its_odometer(tmp_path):
    with counting(tmp_path, "echo $$; exec sleep 60") as odometer:
        member = psutil.Process(int(odometer.stdout.readline()))
        first = (record := tmp_path / "one.etcd-count").read_bytes()
        wait_until(lambda: record.read_bytes() > first)
        odometer.kill()
    assert roster.wait_until_gone([member], 20)


def test_the_count_goes_on_although_its_process_is_paused(tmp_path):
    with counting(tmp_path, "echo; exec sleep 600") as odometer:
        try:
            odometer.stdout.readline()
            for _ in range(4):
                before = (record := tmp_path / "one.etcd-count").read_bytes()
                wait_until(lambda before=before, record=record: record.read_bytes() > before, 20)
                odometer.send_signal(signal.SIGSTOP)
        finally:
            odometer.kill()


def test_a_snapshot_from_while_the_machines_folder_was_read_only_shows_as_old(tmp_path, monkeypatch):
    (odometer := node_in(Directory(tmp_path)).odometer).advance()

    def write(path, count, write=odometers._write):
        if path == odometer.record:
            raise OSError("Read-only file system")
        write(path, count)

    monkeypatch.setattr(odometers, "_write", write)
    monkeypatch.setattr(odometers, "_EVERY", 0)
    with suppress(StopIteration):
        odometers._keep_counting(odometer, iter(range(3)).__next__)
    assert odometer.was_put_back()


@pytest.mark.parametrize(("script", "status"), [("exit 2", 2), ("kill $$", -signal.SIGKILL)])
def test_an_odometer_tells_its_members_failure_from_a_signal(tmp_path, script, status):
    with counting(tmp_path, script) as odometer:
        assert odometer.wait() == status


def test_a_member_starts_only_once_the_last_has_gone(tmp_path):
    with counting(tmp_path, f"echo; sleep 1; touch {tmp_path}/gone") as first:
        first.stdout.readline()
        with counting(tmp_path, f"test -e {tmp_path}/gone") as second:
            assert second.wait() == 0
