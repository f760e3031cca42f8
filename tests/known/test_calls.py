"""Open bugs in how the API answers a call."""

from contextlib import suppress

import pytest

from kestrel.model.errors import TookTooLong
from tests.api.test_stalled_sessions import DEADLINE, borrower


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k40-paused-call-told-to-ask-for-less")
async def test_a_call_on_an_unbounded_route_is_tried_again_if_its_session_was_only_paused():
    borrow, second_try = borrower(unbounded=True), "refused"
    await borrow(lost_after=DEADLINE)
    with suppress(TookTooLong):
        second_try = await borrow()
    assert second_try == "done"
