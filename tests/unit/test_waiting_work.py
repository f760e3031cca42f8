"""Work that only waits keeps no slot from others, and none waits behind work that cannot move."""

import pytest

from kestrel.decisions.scheduling import reviews
from kestrel.decisions.traffic import balancing
from kestrel.decisions.traffic.routing import route, shunned_after
from kestrel.model.tasks import Later, Urgency
from kestrel.model.transfers import Standing, Wish
from tests.support.simulated_links import MOMENT, World, grid_of

SOURCE, WELL = 1, 2


class Queueing(World):
    """Every destination but WELL takes its copies and moves no byte."""

    def _stream(self, copy):
        if copy.lane.store == WELL:
            super()._stream(copy)
        else:
            self.queued.add(copy)

    def _tick(self):
        self.queued = getattr(self, "queued", set())
        chores = self.scheduler.tick(self.now, 0)
        for copy in chores.withdraw:
            self._commit(self._recorded, copy, False, None)
        for copy in self.queued.intersection(chores.stop):
            self.queued.remove(copy)
            self._end(copy, Later("It was stopped.", delay=0))


@pytest.mark.parametrize("urgency", [Urgency.ORDINARY, Urgency.BULK])
@pytest.mark.parametrize("stuck", [1, 6])
def test_copies_in_their_destinations_queues_leave_slots_at_the_source_for_others(urgency, stuck):
    world = Queueing({SOURCE: {"max_outbound": 20}} | {store: {} for store in range(WELL, WELL + stuck + 1)})
    for store in range(WELL + 1, WELL + stuck + 1):
        world.queue(world.files([1000] * 200), (SOURCE,), store, urgency=urgency)
        world.run_for(10)
    wanted = world.queue(world.files([1000] * 5), (SOURCE,), WELL, urgency=urgency)
    assert world.run_until(lambda: wanted <= world.present, most=60) < 30


@pytest.mark.parametrize("movers", [2, 3, 5])
@pytest.mark.parametrize("copy_takes", [0.2, 5])
def test_a_single_outbound_slot_goes_round_all_movers(movers, copy_takes):
    """The first asks far more often than the others, as one does that has just ended a copy."""
    loans, granted, busy_until, turns = {}, dict.fromkeys(range(movers), 0), dict.fromkeys(range(movers), 0), set()
    for step in range(1, 1200):
        now = step / 10
        loans = {mover: loan._replace(age=loan.age + 0.1) for mover, loan in loans.items()}
        for mover in (mover for mover in range(movers) if mover == 0 or step % 10 == mover):
            wish, earlier = Wish(4, max(granted[mover], busy_until[mover] > now)), loans.pop(mover, None)
            granted[mover], loans[mover] = balancing.renew_loan(1, wish, earlier, list(loans.values()))
        for mover in range(movers):
            if granted[mover] and busy_until[mover] <= now and loans[mover].age > 0.5:  # Its path takes a moment.
                busy_until[mover] = now + copy_takes
                turns.add((mover, now > 60))
        assert sum(until > now for until in busy_until.values()) <= 1
    assert len(turns) == 2 * movers


def test_failures_lead_to_every_source_in_turn_and_then_round_again():
    """There are more disks than a copy chooses among."""
    grid, shunned, tried = grid_of({id_: {"tape": id_ > 10} for id_ in range(13)}), (), []
    for _ in range(24):
        tried.append(route(grid, MOMENT, 0, range(1, 13), Standing(1, 1, "", 3, None, False), shunned).sources[0])
        shunned = shunned_after(shunned, tried[-1:])
    assert set(tried[:10]) == set(range(1, 11))
    assert set(tried[:12]) == set(tried[12:]) == set(range(1, 13))


def test_one_task_that_is_still_needed_does_not_keep_the_needless_ones_at_a_closed_store():
    world = World({SOURCE: {}, WELL: {"can_write": False}})
    world.queue(world.files([1000] * 20_000), (SOURCE,), WELL, urgency=Urgency.BULK)
    backlog, needed, seen = world.scheduler.backlog, set(sorted(world.tasks)[5::10]), set()
    for _ in range(300):
        world.run_for(0.1)
        if review := reviews.take_due(backlog, world.now):
            seen |= {ticket.id for _, ticket in review.waiting}
            reviews.conclude(backlog, review, {t.id: t.files for _, t in review.waiting if t.id in needed}, world.now)
    assert seen == set(world.tasks)


def test_all_the_tasks_of_a_flow_that_has_lost_its_source_are_reviewed_before_it_rests():
    world = World({SOURCE: {}, WELL: {"can_write": False}})
    world.queue(world.files([1000] * 20_000), (SOURCE,), WELL, urgency=Urgency.BULK)
    backlog = world.scheduler.backlog

    def reviewed_in(seconds):
        seen = []
        for _ in range(seconds * 10):
            world.run_for(0.1)
            if review := reviews.take_due(backlog, world.now):
                seen += [ticket.id for _, ticket in review.waiting]
                reviews.conclude(backlog, review, {t.id: t.files for _, t in review.waiting}, world.now)
        return seen

    assert len(reviewed_in(70)) < 10, "While the destination is closed, no source would help."
    world.change(SOURCE, can_read=False)
    world.change(WELL, can_write=True)
    assert sorted(reviewed_in(20)) == sorted(world.tasks)


def test_an_outage_of_the_catalogue_does_not_count_as_the_time_that_a_sweep_took():
    world = World({SOURCE: {"can_read": False}, WELL: {}})
    world.queue(world.files([1000]), (SOURCE,), WELL)
    backlog = world.scheduler.backlog

    def next_review():
        began = world.now
        while not ((review := reviews.take_due(backlog, world.now)) and review.waiting):
            world.run_for(1)
        return review, world.now - began

    review, _ = next_review()
    world.run_for(30)
    reviews.call_off(backlog, review)
    review, _ = next_review()
    reviews.conclude(backlog, review, {t.id: t.files for _, t in review.waiting}, world.now)
    assert next_review()[1] <= reviews.LONGEST_GAP


def test_copies_in_a_queue_give_back_a_loan_that_is_called_in_for_another_mover():
    world = Queueing({SOURCE: {"max_outbound": 3}, WELL + 1: {}})
    world.scheduler.links.share_among(2)
    world.queue(world.files([1000] * 30), (SOURCE,), WELL + 1)
    world.run_for(1)
    world.scheduler.lend({SOURCE: 3})
    world.run_for(10)
    assert len(world.queued) == 3
    world.scheduler.lend({SOURCE: 0})
    world.run_for(2)
    assert world.queued == {world.started[0][1]}
