"""After its stories, a run sees to it that the checker has its cases, and every event."""

import random
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.faults.census import finish_feeds
from tests.faults.record import Damage, Recorder, read_record
from tests.faults.test_checker import breaches, call, feed
from tests.faults.workload import SPOILING_TRIES, Workload


@pytest.mark.parametrize(("failures", "spoilt"), [(0, 1), (SPOILING_TRIES - 1, 1), (2 * SPOILING_TRIES, 0)])
async def test_a_site_that_has_spoilt_no_replica_spoils_one(failures, spoilt, tmp_path):
    async def look_up(names):
        (tmp_path / names[0]).write_bytes(b"physics")
        return {names[0]: {store: [f"https://{store}/data/{names[0]}"] for store in "AB"}}

    user = AsyncMock(look_up=look_up, session=Mock(recorder=Recorder(tmp_path / "record", "users")))
    user.wait.side_effect = [False] * failures + [True, True]
    workload = Workload(user, random.Random(0), ["A", "B"], {"A": tmp_path}, large_files=False)
    for _ in range(2):
        await workload.see_a_replica_spoilt()
    assert [(type(line), line.store) for line in read_record(tmp_path / "record")] == [(Damage, "A")] * spoilt


def page(moment, *kinds, **replicas):
    return replace(feed(*kinds, **replicas), id=f"page at {moment}", sent=moment, answered=moment + 0.01)


@pytest.mark.parametrize(
    ("later", "broken"),
    [([], {"A"}), ([page(30, replicas=["copied B"])], set()), ([page(30, replicas=[])], {"A"})],
    ids=["read too soon", "read again", "never told"],
)
def test_a_copy_that_lands_just_before_a_census_reads_the_feed_needs_another_reading(later, broken):
    """The copy at B is written at 5, and verified only afterwards."""
    assert breaches([page(5.01, "added", replicas=["uploaded A"]), *later]) == broken


async def test_each_reader_goes_on_from_its_last_page():
    pages = [call(at, "events", {"cursor": at}, reader=reader) for at, reader in [(3, "x"), (1, "x"), (2, "y")]]
    user = AsyncMock()
    user.read_feed.side_effect = lambda _, cursor, final: (cursor + 1, cursor < 3)
    await finish_feeds(user, [*pages, replace(call(4, "events", reader="x"), status=0)], patience=60)
    assert [each.args for each in user.read_feed.await_args_list] == [("x", 3), ("y", 2), ("y", 3)]
