"""The judge excuses a failed witness as far as the promises do, and no further."""

import pytest

from tests.simulation.judge import Copy
from tests.simulation.terms import BUFFER
from tests.simulation.witnesses import Witnesses


def deleted(store="A", at=1000, **facts):
    return Copy(store, 100, at, **{"listed": True, "locked_at": 700} | facts)


def failed(store="B", at=970, read=960, **facts):
    return Copy(store, 100, at, damaged=True, **{"struck": True, "rotten": True, "readings": [read]} | facts)


@pytest.mark.parametrize(
    ("gone", "witness", "large", "excused"),
    [
        (deleted(), failed(), True, True),
        (deleted(), failed("T"), False, True),
        (deleted(), failed(), False, False),  # A small one is read at each try.
        (deleted(), failed(at=990, read=989), False, True),
        (deleted(), failed(rotten=False), True, False),  # Each try would show that it has vanished.
        (deleted(), failed(at=999, readings=[]), True, False),
        (deleted(), failed(read=806), True, True),
        (deleted(), failed(read=804), True, False),
        (deleted(locked_at=961), failed(), True, False),
        (deleted(), failed(reports=[980]), True, False),
        (deleted(), failed(reports=[950, 995]), True, True),
        (deleted(), failed(at=999, struck=False, rotten=False), True, False),  # By a power cut.
        (deleted(listed=False), failed(readings=[]), True, True),
        (deleted(listed=False), failed("T", readings=[]), True, False),
        (deleted(BUFFER), failed("T", read=100), False, True),
        (deleted(BUFFER), failed("T", read=100, reports=[500]), False, False),
        (deleted(), failed("T", read=100), False, False),
    ],
)
def test_a_loss_is_excused_only_by_a_witness_that_was_read_as_promised(gone, witness, large, excused):
    assert Witnesses([gone, witness], large).excuse(gone) is excused


def test_a_carousels_copy_that_has_borne_witness_needs_a_new_recall():
    gone = deleted(BUFFER)
    assert not Witnesses([gone, failed("T", read=100)], large=False, on_recall=False).excuse(gone)


def test_two_copies_that_went_on_each_others_strength_are_a_loss_unless_a_third_failed():
    first, last = deleted("B", 999, readings=[995]), deleted(locked_at=990, readings=[995])
    assert not Witnesses([first, last], large=True).excuse(last)
    assert Witnesses([first, last, failed("C")], large=True).excuse(last)
