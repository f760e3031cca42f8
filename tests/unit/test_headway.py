from kestrel.decisions.scheduling.headway import SHORTEST, Headway
from kestrel.model.grid import Grid
from kestrel.model.links import Stall

LINK = 1, 2


def changes(headway, now, marked=Stall.NONE):
    return headway.changes(Grid(stalled=[(*LINK, marked)] if marked else []), [], {2}, now).get(LINK)


def test_a_source_that_refuses_only_some_copies_is_not_left():
    headway = Headway()
    for now in range(100):
        (headway.refused if now % 8 else headway.advanced)(LINK, now)
        assert changes(headway, now) is None


def test_a_source_that_stays_busy_is_tried_again_ever_less_often():
    headway, mark, tries = Headway(), Stall.NONE, []
    for now in range(0, 1000, 2):
        if not mark:
            headway.refused(LINK, now)
            tries.append(now)
        mark = mark if (new := changes(headway, now, mark)) is None else new
    assert tries == [0, 2, 4, 6, 8, 10, 74, 152, 308, 620] and mark is Stall.LONG_REFUSED
    headway.advanced(LINK, 1000)
    assert changes(headway, 1100, mark) is Stall.NONE


def test_the_mark_of_a_mover_that_has_ended_lapses():
    headway = Headway()
    assert changes(headway, 0, Stall.IDLE) is None
    assert changes(headway, SHORTEST + 1, Stall.IDLE) is Stall.NONE
