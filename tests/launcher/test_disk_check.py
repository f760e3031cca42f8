import shutil

import psycopg
import pytest

from kestrel.launcher.database.data_folder import control, end_of_wal, holds_segment, holds_wal
from kestrel.launcher.ha.replaying import holds_two
from tests.support.database import running_server

PAGE, SEGMENT = 8192, 16 * 2**20


@pytest.fixture(scope="module")
def crashed(tmp_path_factory):
    """A data folder whose WAL ends with one record that runs into a second segment, and where that began and ended."""
    position = "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint"
    with (
        running_server(tmp_path_factory.mktemp("postgres")) as server,
        psycopg.connect(server.url(), autocommit=True) as admin,
    ):
        [(start,)] = admin.execute(position)
        admin.execute("SELECT pg_logical_emit_message(true, '', repeat('x', %s))", [SEGMENT])
        [(end,)] = admin.execute(position)
    yield server.data, start, end
    shutil.rmtree(server.data)


def test_a_disk_holds_what_it_flushed_and_no_more(crashed):
    data, start, end = crashed
    assert all(holds_wal(data, mark) for mark in (0, start, end))
    assert not holds_wal(data, end + 10 * PAGE)
    assert not holds_wal(data, end + 10 * SEGMENT)


def test_a_disk_that_ends_in_the_middle_of_a_record_is_sound_up_to_there(crashed, tmp_path):
    _, _, end = crashed
    data = shutil.copytree(crashed[0], tmp_path / "data")
    torn = (end // PAGE - 20) * PAGE
    with (data / "pg_wal" / f"00000001{torn // SEGMENT:016X}").open("r+b") as segment:
        segment.seek(torn % SEGMENT)
        segment.write(bytes(SEGMENT - torn % SEGMENT))
    assert holds_wal(data, torn)
    assert not holds_wal(data, torn + PAGE)
    assert not holds_wal(data, end)


def test_a_segment_that_waits_to_be_used_again_is_nothing_to_replay(crashed, tmp_path):
    data, start, _ = crashed
    wal = shutil.copytree(data / "pg_wal", tmp_path / "pg_wal")
    first, second, third = (f"00000001{start // SEGMENT + step:016X}" for step in range(3))
    shutil.copyfile(wal / first, wal / third)
    assert holds_two(tmp_path, first) and not holds_two(tmp_path, second)


def test_the_end_of_the_wal_is_that_of_the_last_whole_record(crashed, tmp_path):
    _, start, end = crashed
    data = shutil.copytree(crashed[0], tmp_path / "data")
    first, second, third = (data / "pg_wal" / f"00000001{start // SEGMENT + step:016X}" for step in range(3))
    shutil.copyfile(first, third)  # It waits to be used again.
    timeline, position = end_of_wal(data)
    assert timeline == 1 and position >= end and holds_wal(data, position) and not holds_wal(data, position + PAGE)
    with second.open("r+b") as segment:
        segment.seek(2 * PAGE)
        segment.write(bytes(SEGMENT - 2 * PAGE))
    assert start <= end_of_wal(data).position < start + PAGE


@pytest.mark.parametrize(("file", "size"), [("global/pg_control", 0), ("global/pg_control", PAGE), ("PG_VERSION", 0)])
def test_a_damaged_folder_does_not_say_whose_it_is(crashed, tmp_path, file, size):
    data = shutil.copytree(crashed[0], tmp_path / "data", ignore=shutil.ignore_patterns("base", "pg_wal"))
    assert control(data).system.isdigit()
    (data / file).write_bytes(bytes(size))
    assert control(data) is None


def test_an_unfinished_clone_holds_nothing(tmp_path):
    (tmp_path / "base").mkdir()
    assert not holds_wal(tmp_path, 0)


def test_segments_that_were_made_ahead_and_hold_only_zeros_change_nothing(crashed, tmp_path):
    """Unless it is named a segment, pg_waldump takes their size from whichever the folder lists first."""
    _, start, end = crashed
    data = shutil.copytree(crashed[0], tmp_path / "data")
    known = end_of_wal(data)
    for step in range(5, 250):
        (data / "pg_wal" / f"00000001{start // SEGMENT + step:016X}").write_bytes(bytes(PAGE))
        listed = [file for file in (data / "pg_wal").iterdir() if len(file.name) == 24]
        if not holds_segment(listed[0]):
            break
        listed[0].rename(tmp_path / "moved").rename(listed[0])  # For file systems that list the oldest first.
    assert holds_wal(data, end) and end_of_wal(data) == known
