"""Which calls that lose their connection after a long time are told that they ask for too much."""

import time
from contextlib import suppress
from types import SimpleNamespace

import pytest

from kestrel.api.loans import Loans
from kestrel.model.errors import TookTooLong

DEADLINE = 25_000.0  # So long that the test's own time is nothing beside it.
BY_US, BY_CATALOGUE = DEADLINE, 0.8 * DEADLINE


@pytest.fixture
def borrow():
    """One call's next try, which loses its connection after so many seconds."""
    loans = Loans(SimpleNamespace(steady_since=lambda _: True))
    call = SimpleNamespace(
        party="ada", route=SimpleNamespace(path="/"), require_caller=bool, slow=False, overran=False, stalled=False
    )

    async def attempt(lost_after=None, *, committing=False):
        with suppress(ConnectionError):
            async with loans.lend(call, DEADLINE) as loan:
                if lost_after is None:
                    return "done"
                loan.since, loan.repeatable = time.monotonic() - lost_after, lambda: not committing
                raise ConnectionError
        return "lost"

    return attempt


SHORT_PAUSE = pytest.mark.xfail(strict=True, raises=TookTooLong, reason="paused-backend-called-too-long")


@pytest.mark.parametrize("lost_after", [BY_US, pytest.param(BY_CATALOGUE, marks=SHORT_PAUSE)])
async def test_a_call_whose_session_was_paused_is_tried_again(borrow, lost_after):
    assert [await borrow(lost_after), await borrow()] == ["lost", "done"]


@pytest.mark.parametrize("again", [BY_US, BY_CATALOGUE])
async def test_one_that_runs_out_of_time_again_is_refused_at_once(borrow, again):
    await borrow(BY_US)
    with pytest.raises(TookTooLong):
        await borrow(again)


async def test_but_not_if_it_may_have_committed(borrow):
    assert [await borrow(BY_US), await borrow(BY_US, committing=True)] == ["lost", "lost"]
