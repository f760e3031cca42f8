import shutil
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from itertools import count as steps
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from kestrel.launcher.directory import Directory
from kestrel.launcher.ha import etcd, etcd_log
from kestrel.launcher.ha import odometer as odometers
from kestrel.launcher.ha.consensus import Unanswered
from kestrel.launcher.ha.node import Address, Node
from kestrel.launcher.processes import roster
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
    (link := directory.etcd_data("one")).symlink_to(target)
    (node := node_in(directory)).odometer.advance()
    node.odometer.on_disk.write_bytes((9).to_bytes(8))  # The log was put back.
    others = members(id=1, clientURLs=["2"])
    assert await etcd._way_in(node, others, gave_up=False) is None
    others = members(id=2)
    assert await etcd._way_in(node, others, gave_up=False) == "existing"
    assert not wal.exists() and not node.odometer.was_put_back()
    assert link.is_symlink() and neighbour.exists()


def as_left_by_0_5(node, count, record, vote="last"):
    (wal := node.directory.home / "one/etcd/member/wal").mkdir(parents=True, exist_ok=True)
    (wal / "0.wal").write_text(vote)
    (wal.parents[1] / "count").write_bytes(count.to_bytes(8))
    if record:
        node.file("etcd-count").write_bytes(record.to_bytes(8))


async def vote_of(node):
    """With which the member starts while the others are silent."""
    others = AsyncMock(**{"membership.side_effect": Unanswered})
    others.only = lambda member: others
    if await etcd._way_in(node, others, gave_up=False):
        return (node.directory.etcd_data("one") / "member/wal/0.wal").read_text()
    return None


@pytest.mark.parametrize(
    ("count", "record", "joined", "votes"),
    [
        pytest.param(7, 7, True, True, id="stopped"),
        pytest.param(8, 7, True, True, id="power cut"),
        pytest.param(6, 7, True, False, id="put back"),
        pytest.param(500, 9, True, False, id="counted anew"),
        pytest.param(7, 0, True, True, id="before 0.3"),
        pytest.param(7, 0, False, False, id="new folder"),
    ],
)
async def test_a_log_of_an_earlier_release_is_moved_only_if_it_is_the_latest(tmp_path, count, record, joined, votes):
    as_left_by_0_5(node := node_in(Directory(tmp_path)), count, record)
    if not joined:
        node.file("joined").unlink()
    assert etcd_log.exists(node) and etcd_log.can_vote(node) == votes
    assert await vote_of(node) == ("last" if votes else None)
    assert (tmp_path / "one/etcd").exists() != votes


async def test_a_log_is_moved_whole_wherever_that_is_cut_short(tmp_path, monkeypatch):
    for step in steps():
        (folder := tmp_path / str(step)).mkdir()
        as_left_by_0_5(node := node_in(Directory(folder)), 7, 7)
        with monkeypatch.context() as killed, suppress(InterruptedError):
            killed.setattr(etcd_log, "sync", Mock(side_effect=[None] * step + [InterruptedError]))
            etcd_log.move_in(node)
            break
        assert await vote_of(node) == "last" and not (folder / "one/etcd").exists()
    assert step > 3


async def test_no_snapshot_of_the_nodes_disk_takes_a_vote_back(tmp_path):
    """Not even one that the count cannot tell from the latest, as when the machine's folder hung."""
    as_left_by_0_5(node := node_in(Directory(tmp_path)), 7, 7, "earlier")
    assert await vote_of(node) == "earlier"
    node.odometer.advance()
    (node.directory.etcd_data("one") / "member/wal/0.wal").write_text("last")
    shutil.rmtree(tmp_path / "one")
    as_left_by_0_5(node, 7, 7, "earlier")
    assert await vote_of(node) is None  # From before the first count.
    node.odometer.on_disk.write_bytes(bytes(8))
    as_left_by_0_5(node, 7, 7, "earlier")
    assert await vote_of(node) == "last"
    etcd_log.discard(node)
    as_left_by_0_5(node, 7, 7, "earlier")
    assert await vote_of(node) is None


async def test_a_log_votes_although_its_first_count_was_cut_short(tmp_path, monkeypatch):
    write = odometers._write
    for step in range(3):
        (folder := tmp_path / str(step)).mkdir()
        as_left_by_0_5(node := node_in(Directory(folder)), 7, 7)
        assert await vote_of(node) == "last"
        writes = iter([write] * step + [Mock(side_effect=SystemExit)])
        with monkeypatch.context() as killed, pytest.raises(SystemExit):
            killed.setattr(odometers, "_write", lambda *how, writes=writes: next(writes)(*how))
            node.odometer.advance()
        assert await vote_of(node) == "last"


def counting(folder, script):
    odometer = node_in(Directory(folder)).odometer
    return subprocess.Popen(odometer.command("sh", "-c", script), stdout=subprocess.PIPE)


def test_a_member_ends_with_its_odometer(tmp_path):
    with counting(tmp_path, "echo $$; exec sleep 60") as odometer:
        member = psutil.Process(int(odometer.stdout.readline()))
        first = (record := node_in(Directory(tmp_path)).odometer.on_disk).read_bytes()
        wait_until(lambda: record.read_bytes() > first)
        odometer.kill()
    assert roster.wait_until_gone([member], 20)


def test_the_count_goes_on_although_its_process_is_paused(tmp_path):
    with counting(tmp_path, "echo; exec sleep 600") as odometer:
        try:
            odometer.stdout.readline()
            for _ in range(4):
                before = (record := node_in(Directory(tmp_path)).odometer.on_disk).read_bytes()
                wait_until(lambda before=before, record=record: record.read_bytes() > before, 20)
                odometer.send_signal(signal.SIGSTOP)
        finally:
            odometer.kill()


@contextmanager
def unwritable(count):
    """Every write fails, for root too. The count is then as its last write left it."""
    (kept := count.with_name("kept")).hardlink_to(count)
    (folder := count.with_name("full")).symlink_to(count.parent)
    folder.rename(count)
    yield
    kept.rename(count)


@pytest.mark.parametrize("failing", ["beside_log", "on_disk"])
@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "power cut"])
def test_a_log_is_sound_although_the_last_counts_could_not_be_written(tmp_path, end, failing):
    odometer = node_in(Directory(tmp_path)).odometer
    with counting(tmp_path, "echo; exec sleep 600") as process:
        process.stdout.readline()
        with unwritable(getattr(odometer, failing)):
            time.sleep(1.2)
            process.send_signal(end)
            process.wait(20)
    assert not odometer.was_put_back()


def test_a_member_starts_only_once_its_count_is_written(tmp_path):
    (odometer := node_in(Directory(tmp_path)).odometer).advance()
    with unwritable(odometer.beside_log), counting(tmp_path, "echo") as process:
        assert not process.stdout.read() and process.wait(20)


@pytest.mark.parametrize(("script", "status"), [("exit 2", 2), ("kill $$", -signal.SIGKILL)])
def test_an_odometer_tells_its_members_failure_from_a_signal(tmp_path, script, status):
    with counting(tmp_path, script) as odometer:
        assert odometer.wait() == status


def test_a_member_starts_only_once_the_last_has_gone(tmp_path):
    with counting(tmp_path, f"echo; sleep 1; touch {tmp_path}/gone") as first:
        first.stdout.readline()
        with counting(tmp_path, f"test -e {tmp_path}/gone") as second:
            assert second.wait() == 0
