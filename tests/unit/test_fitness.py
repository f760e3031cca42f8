import pytest

from kestrel.decisions.nodes.fitness import (
    BEAT,
    Complaint,
    DiskSample,
    DiskTrend,
    NodeReport,
    Relay,
    can_carry_on,
    count_unfed,
    flaw_of_primary,
    has_cause_to_complain,
)

PATIENCE = 12


def trend(syncs, operations=0, size=0):
    """The rates are for a second."""
    disk = DiskTrend(PATIENCE)
    for beat, seconds in enumerate(syncs):
        disk.note(DiskSample(seconds, int(beat * BEAT * operations), int(beat * BEAT * size)))
    return disk


def node(*callers, clock=0.0, quick=True):
    return NodeReport(quick, True, clock, callers)


def test_a_disk_that_syncs_slowly_and_does_little_is_sick():
    assert trend([0.001] * 40 + [BEAT * n for n in range(1, 1 + PATIENCE)]).sick
    assert trend([0.5, 0.5, 0.5, 0.001, 0.5] * 4, operations=20, size=1e6).sick


def test_a_short_stall_is_no_sickness():
    assert not trend([0.001] * 40 + [2.0] * (PATIENCE - 1)).sick
    assert not trend([2.0] * 40 + [0.001]).sick


@pytest.mark.parametrize("work", [{"operations": 3000}, {"size": 100e6}])
def test_a_busy_disk_is_not_sick_but_nobody_leaves_the_work_to_it(work):
    disk = trend([2.0] * 40, **work)
    assert not disk.sick and not disk.quick


def test_a_node_leaves_only_if_both_others_are_up_and_quick():
    assert can_carry_on([node(), node()])
    assert not can_carry_on([node(), None])
    assert not can_carry_on([node(), node(quick=False)])


@pytest.mark.parametrize(
    ("primary", "standby", "hands_over"),
    [
        ("", "api@a api@b", True),
        ("mover@c", "mover@c api@a", True),
        ("api@a", "api@a api@b", True),
        ("api@a api@b", "api@a api@b api@c", False),
        ("api@a", "api@b", False),
        ("api@a", "mover@b", False),
        ("", "", False),
    ],
)
def test_a_primary_hands_over_only_to_a_standby_that_far_more_machines_reach(primary, standby, hands_over):
    here, there = node(*primary.split()), node(*standby.split())
    assert bool(flaw_of_primary(here, there, node())) == hands_over
    assert not (hands_over and flaw_of_primary(there, here, node()))


@pytest.mark.parametrize(
    ("clocks", "hands_over"),
    [((0, -600, -600), True), ((0, 90, 91), True), ((0, 600, 0), False), ((0, 600, -600), False), ((0, 5, 5), False)],
)
def test_a_primary_hands_over_if_both_standbys_agree_that_its_clock_is_wrong(clocks, hands_over):
    assert bool(flaw_of_primary(*(node(clock=clock) for clock in clocks))) == hands_over


def test_a_primary_that_is_cut_from_the_spare_too_takes_its_standbys_word_for_that():
    standby = node("api@a")._replace(vouches=True)
    assert can_carry_on([standby, None]) and flaw_of_primary(node(), standby, None)
    assert not can_carry_on([standby, node(quick=False)])
    assert not flaw_of_primary(node("api@a"), standby._replace(clock_ahead=600), None)


@pytest.mark.parametrize(
    ("standby", "spare", "hands_over"),
    [
        ((5, 5, 5), (4, 4, 4), True),
        ((5, 5, 5), (5, 5, 6), False),
        ((5, 6, 6), (5, 5, 5), False),
        ((9, 9, 9),) * 2 + (False,),
    ],
)
def test_a_primary_hands_over_if_its_wal_reaches_neither_standby(standby, spare, hands_over):
    def after(positions, report=None):
        for position in positions:
            report = node()._replace(has_room=True, position=position, unfed=count_unfed(report, position, own))
        return report

    own = node()._replace(position=9)
    assert bool(flaw_of_primary(own, after(standby), after(spare))) == hands_over
    assert not flaw_of_primary(own, after(standby)._replace(has_room=False), after(spare))


def test_a_standby_complains_only_if_the_fault_is_not_its_own():
    unfed = node()._replace(replicating=False, has_room=True, reaches_successor=True)
    assert has_cause_to_complain(None, unfed, unfed)
    assert not has_cause_to_complain(node(), unfed, unfed)
    for flawed in (None, unfed._replace(replicating=True), unfed._replace(quick_disk=False)):
        assert not has_cause_to_complain(None, unfed, flawed) and not has_cause_to_complain(None, flawed, unfed)
    assert not has_cause_to_complain(None, unfed._replace(has_room=False), unfed)
    assert not has_cause_to_complain(None, unfed, unfed._replace(reaches_successor=False))


def test_a_complaint_counts_only_while_it_is_renewed():
    def stands(*seconds):
        complaint = Complaint(8)
        return any(complaint.stands(revision) for revision in seconds for _ in range(4))

    assert stands(0, 5, 6, 7)
    assert not stands(*[5] * 20), "left from an earlier fault"
    assert not stands(None, 5, 6, *[6] * 20), "from just before the server answered"
    assert not stands(0, 5, 6, None, 7, 8)
    assert not stands(0, *[5] * 5, *[6] * 5, *[7] * 5)


def test_the_third_node_catches_up_from_a_standby_that_is_not_fed_either():
    def due(own, standby):
        return relay.is_due(*(NodeReport(True, False, 0, (), position=each) for each in (own, standby)))

    relay, end = Relay(), 10**8
    assert not any(due(0, position) for position in range(end - 20, end))
    assert [due(0, end) for _ in range(6)] == [False] * 4 + [True] * 2
    assert [due(own, end) for own in (end - 1, end, end - 1)] == [True, False, False]
    assert due(0, end) and not due(0, end + 1)
