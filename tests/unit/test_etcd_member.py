import signal
import subprocess
import time
from contextlib import contextmanager
from unittest.mock import AsyncMock

import psutil
import pytest

from kestrel.launcher import roster
from kestrel.launcher.directory import Directory
from kestrel.launcher.ha import etcd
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


@contextmanager
def unwritable(odometer):
    """Every write fails, for root too. The record is then as its last write left it."""
    (kept := odometer.record.with_name("kept")).hardlink_to(odometer.record)
    (folder := odometer.record.with_name("full")).symlink_to(odometer.record.parent)
    folder.rename(odometer.record)
    yield
    kept.rename(odometer.record)


def stays_paused(member):
    wait_until(lambda: member.status() == psutil.STATUS_STOPPED, 20)
    time.sleep(1.2)
    return member.status() == psutil.STATUS_STOPPED


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "power cut"])
def test_a_disk_is_sound_although_the_last_counts_could_not_be_recorded(tmp_path, end):
    odometer = node_in(Directory(tmp_path)).odometer
    with counting(tmp_path, "echo; exec sleep 600") as process:
        process.stdout.readline()
        with unwritable(odometer):
            time.sleep(2)
            process.send_signal(end)
            process.wait(20)
    assert not odometer.was_put_back()


def test_a_member_does_nothing_that_a_snapshot_could_lack_while_its_count_cannot_be_recorded(tmp_path):
    odometer = node_in(Directory(tmp_path)).odometer
    with counting(tmp_path, "echo $$; exec sleep 600") as process:
        try:
            member = psutil.Process(int(process.stdout.readline()))
            with unwritable(odometer):
                assert stays_paused(member)
                member.resume()
                assert stays_paused(member)
                snapshot = int.from_bytes(odometer.on_disk.read_bytes())
            wait_until(lambda: member.status() != psutil.STATUS_STOPPED, 20)
            wait_until(lambda: int.from_bytes(odometer.record.read_bytes()) > snapshot, 20)
        finally:
            process.kill()
    assert not odometer.was_put_back()
    odometer.on_disk.write_bytes(snapshot.to_bytes(8))
    assert odometer.was_put_back()


def test_a_member_starts_only_once_its_count_is_recorded(tmp_path):
    (odometer := node_in(Directory(tmp_path)).odometer).advance()
    before = odometer.on_disk.read_bytes()
    with unwritable(odometer):
        process = counting(tmp_path, "true")
        wait_until(lambda: odometer.on_disk.read_bytes() > before, 20)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(1)
    with process:
        assert process.wait(20) == 0


@pytest.mark.parametrize(("script", "status"), [("exit 2", 2), ("kill $$", -signal.SIGKILL)])
def test_an_odometer_tells_its_members_failure_from_a_signal(tmp_path, script, status):
    with counting(tmp_path, script) as odometer:
        assert odometer.wait() == status


def test_a_member_starts_only_once_the_last_has_gone(tmp_path):
    with counting(tmp_path, f"echo; sleep 1; touch {tmp_path}/gone") as first:
        first.stdout.readline()
        with counting(tmp_path, f"test -e {tmp_path}/gone") as second:
            assert second.wait() == 0
