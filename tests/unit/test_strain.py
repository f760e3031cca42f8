"""A backlog gives way at a store whose disks or link are full, and only there."""

import pytest

from kestrel.decisions.traffic import strain
from kestrel.model.tasks import Urgency
from tests.support.simulated_links import World

SIZE = 300_000_000
COPYING, CHECKING = 3.0, 0.6  # Seconds, at stores that are not full.


class Grid(World):
    """So many copies at once fill the disks of store 3, and the link of store 1."""

    disks = link = 1000

    def _stream(self, copy):
        on_link = self.flying["out", 1] / self.link if copy.lane.source == 1 else 1
        self.after(COPYING * max(1, on_link) * self.chance.uniform(0.9, 1.1), self._check, copy)

    def _check(self, copy):
        self.after(CHECKING * max(1, self.flying["in", 3] / self.disks) ** 2, self._pass, copy, self.now)

    def _pass(self, copy, asked):
        self.scheduler.timed(copy, self.sizes[copy.file], asked, asked, self.now)
        self._end(copy, None)

    def mean(self, end, store, seconds=40):
        self.run_for(seconds)
        return sum(self.run_for(1) or self.flying[end, store] for _ in range(20)) / 20


def with_backlog(urgency, sources=(1, 2), size=SIZE):
    grid = Grid({1: {}, 2: {}, 3: {}, 4: {}})
    grid.queue(grid.files([size] * 20_000), sources, 3, urgency=urgency)
    assert grid.mean("in", 3) > 120
    return grid


@pytest.mark.parametrize("urgency", [Urgency.BULK, Urgency.ORDINARY])
def test_a_backlog_leaves_full_disks_and_comes_back(urgency):
    grid = with_backlog(urgency)
    grid.disks = 50
    assert 45 < grid.mean("in", 3) < 80
    grid.disks = 1000
    assert grid.mean("in", 3) > 120


def test_it_never_starves_and_a_small_rule_of_its_account_passes_it():
    grid = with_backlog(Urgency.ORDINARY)
    grid.disks = 20
    assert grid.mean("in", 3, 90) == pytest.approx(200 * strain.AT_A_STORE, abs=4)
    grid.queue(small := grid.files([SIZE] * 5), (1,), 3)
    grid.run_for(0.5)
    assert set(small) <= {copy.file for _, copy, _ in grid.started}


@pytest.mark.parametrize(("urgency", "size"), [(Urgency.REPAIR, SIZE), (Urgency.BULK, 1000)])
def test_repairs_and_small_files_are_not_held_back(urgency, size):
    grid = with_backlog(urgency, size=size)
    grid.disks = 100
    assert grid.mean("in", 3) > 100


def test_bulk_work_leaves_a_full_link_only_while_others_use_it():
    grid = with_backlog(Urgency.BULK, (1,))
    grid.link = 60
    alone = grid.mean("in", 3, 20)
    grid.queue(grid.files([SIZE] * 2000), (1,), 4, account=2)
    assert alone > 60 and grid.mean("in", 3) < 25


def test_a_store_whose_disks_are_full_is_the_last_choice_of_source():
    grid = with_backlog(Urgency.REPAIR)
    grid.disks = 100
    grid.run_for(20)
    grid.queue(grid.files([SIZE] * 20), (2, 3), 4)
    grid.run_for(1)
    assert [source for _, copy, source in grid.started if copy.lane.store == 4] == [2] * 20
