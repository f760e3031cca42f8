"""Which calls that lose their connection after a long time are told that they ask for too much."""

import time
from contextlib import suppress
from types import SimpleNamespace

import pytest

from kestrel.api.loans import Loans
from kestrel.model.errors import TookTooLong

DEADLINE = 25_000.0  # So long that the test's own time is nothing beside it.
LATE = pytest.mark.parametrize("lost_after", [DEADLINE, 0.8 * DEADLINE], ids=["by us", "by the catalogue"])


def borrower(unbounded):
    """One call's next try, which loses its connection after so many seconds."""
    loans = Loans(SimpleNamespace(steady_since=lambda _: True))
    route = SimpleNamespace(path="/")
    call = SimpleNamespace(
        party="ada", route=route, require_caller=bool, light=False, slow=False, overran=False, unbounded=unbounded
    )

    async def attempt(lost_after=None):
        with suppress(ConnectionError):
            async with loans.lend(call, DEADLINE) as loan:
                if lost_after is None:
                    return "done"
                loan.since = time.monotonic() - lost_after
                raise ConnectionError
        return "lost"

    return attempt


@LATE
async def test_a_small_call_whose_session_was_paused_is_tried_again_however_often(lost_after):
    borrow = borrower(unbounded=False)
    assert [await borrow(lost_after), await borrow(lost_after), await borrow()] == ["lost", "lost", "done"]


@LATE
async def test_one_that_can_ask_for_too_much_is_refused_once_it_has_run_out_of_time(lost_after):
    borrow = borrower(unbounded=True)
    assert [await borrow(1), await borrow(lost_after)] == ["lost", "lost"]
    with pytest.raises(TookTooLong):
        await borrow()
