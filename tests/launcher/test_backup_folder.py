"""Which moment a restore chooses in a folder that is not whole, and settings that are refused."""

import shutil
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta
from unittest.mock import AsyncMock

import msgspec
import pytest

from kestrel.decisions.nodes.backups import SEGMENT, Base, Cut, segment_name
from kestrel.launcher.archive import replay
from kestrel.launcher.archive.claiming import claim
from kestrel.launcher.archive.folder import next_series
from kestrel.launcher.archive.source import Kinship
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.local import Request, revise
from kestrel.launcher.restoring import restore_source
from kestrel.model.errors import KestrelError

HISTORY = ((1, 0),)


def at(seconds):
    return datetime(2027, 1, 1, tzinfo=UTC) + timedelta(seconds=seconds)


@pytest.fixture
def series(tmp_path):
    return filled(next_series(tmp_path, None, 7))


def filled(series, start=0, every=20):
    """A base in segment 1, and a cut every 20 s, each in a segment of its own. The ninth is being received."""
    series.make()
    (series.bases / "first").mkdir()
    (series.bases / "first/base.json").write_bytes(
        msgspec.json.encode(Base("first", 1, SEGMENT, SEGMENT + 9, at(start)))
    )
    (stream := series.streams / "catalogue.a").mkdir()
    for number in range(1, 10):
        name, cut = (
            segment_name(HISTORY, number),
            Cut(number, at(start + every * number), number * SEGMENT + 99, HISTORY),
        )
        (series.archived(name) if number < 9 else stream / f"{name}.partial").touch()
        series.note_cut(stream, cut)
        series.log_cut(stream, cut)
    return series


def chosen(folder, to=None):
    return replay.choices(folder, to)[0].moment


def test_a_moment_just_after_the_end_gives_the_end(series, tmp_path):
    assert [chosen(tmp_path, to) for to in (None, at(5), at(239))] == [at(180), at(5), at(180)]
    for to in (at(-1), at(241)):
        with pytest.raises(LaunchError, match=r"It holds 2027-01-01T00:00:00\.0+Z to 2027-01-01T00:03:00"):
            chosen(tmp_path, to)


def test_a_folder_that_has_lost_its_end_restores_as_far_as_it_is_whole(series, tmp_path):
    (series.streams / "catalogue.a/cut.json").write_text("{")
    assert chosen(tmp_path) == at(180)
    shutil.rmtree(series.streams)
    assert chosen(tmp_path) == at(160)


def test_a_restore_does_not_stop_at_a_hole_without_being_told(series, tmp_path):
    series.archived(segment_name(HISTORY, 4)).unlink()
    with pytest.raises(LaunchError, match="lacks WAL or a base for its latest moment"):
        chosen(tmp_path)
    assert chosen(tmp_path, at(50)) == at(50) and replay.last_moment(tmp_path) == at(60)


def test_a_moment_in_a_gap_is_refused_however_short_that_is(series, tmp_path):
    series.archived(segment_name(HISTORY, 4)).unlink()
    (series.bases / "second").mkdir()
    base = Base("second", 1, 5 * SEGMENT, 5 * SEGMENT + 9, at(90))
    (series.bases / "second/base.json").write_bytes(msgspec.json.encode(base))
    assert [chosen(tmp_path, at(seconds)) for seconds in (60, 90)] == [at(60), at(90)]
    with pytest.raises(LaunchError, match="does not hold"):
        chosen(tmp_path, at(80))


def test_of_two_clusters_series_one_must_be_named(series, tmp_path):
    shutil.copytree(series.root, other := next_series(tmp_path, None, 8).root)
    with pytest.raises(LaunchError, match=r"several clusters(.|\n)*0001-7(.|\n)*0001-8"):
        chosen(tmp_path)
    assert replay.choices(other, None)[0].series.root == other


@pytest.mark.parametrize("every", [1, 50], ids=["ends first", "ends last"])
def test_a_trials_series_does_not_pass_for_the_one_that_went_on_beside_it(series, tmp_path, every):
    trial = filled(next_series(tmp_path, series, 8), 100, every)
    with pytest.raises(LaunchError, match=r"several clusters(.|\n)*0001-7(.|\n)*0002-8"):
        chosen(tmp_path)
    assert [chosen(series.root), chosen(tmp_path, at(50))] == [at(180), at(50)]

    filled(next_series(tmp_path, trial, 9), 1000)  # The cluster that was then restored.
    assert [chosen(tmp_path), chosen(tmp_path, at(50))] == [at(1180), at(50)]
    with pytest.raises(LaunchError, match="several clusters"):
        chosen(tmp_path, at(105))


@pytest.mark.parametrize(("start", "continues"), [(100, False), (175, True), (200, True)])
async def test_a_series_that_was_outlasted_is_no_later_state_to_compare_with(series, tmp_path, start, continues):
    other = filled(next_series(tmp_path, series, 8), start, 1)
    unseen = await restore_source._unseen(None, series, {one: [*one.cuts()] for one in (series, other)})
    assert (other in unseen) == continues


def test_each_cell_takes_the_series_of_the_cluster_that_was_named(series, tmp_path):
    trial = filled(next_series(tmp_path, series, 8), 100)
    later = filled(next_series(tmp_path, trial, 7), 500)
    assert [restore_source._series_of(tmp_path, "7", to) for to in (at(150), None)] == [series.root, later.root]


@pytest.mark.parametrize(
    ("system", "start", "goes_on"),
    [(8, 100, True), (8, 200, True), (7, 200, False)],
    ids=["a trial", "a trial while it was stopped", "its own later state"],
)
async def test_a_cluster_takes_up_its_series_again_unless_it_has_gone_back(series, tmp_path, system, start, goes_on):
    filled(next_series(tmp_path, series, system), start, 1)
    source = AsyncMock(history=HISTORY)
    source.kinship.side_effect = lambda one: Kinship.OWN if one == series else Kinship.FOREIGN
    with nullcontext() if goes_on else pytest.raises(LaunchError, match="another cluster"):
        assert await claim(source, tmp_path, "catalogue", "") == series


@pytest.mark.parametrize(
    ("request_", "message"),
    [
        (Request(settings={"backup.to": f"{__file__}/backup"}), "not a folder"),
        (Request(settings={"backup.to": "two\nlines"}), "whole path"),
        (Request(settings={"backup.keep": "7"}), "not a duration"),
        (Request(settings={"catalogue.kept_wal": "1MB"}), "128MiB"),
        (Request(database_url="postgresql://me@127.0.0.1/mine", settings={"backup.to": "here"}), "own backups"),
    ],
)
def test_a_setting_that_cannot_work_is_refused(request_, message):
    with pytest.raises(KestrelError, match=message):
        revise(None, request_)
