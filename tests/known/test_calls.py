"""Open bugs in how the API answers a call."""

from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.api import quota_left
from kestrel.model.errors import TookTooLong
from tests.api.test_stalled_sessions import DEADLINE, borrower


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k34-figures-of-cells-are-stale")
async def test_each_of_a_stream_of_rules_is_told_the_quota_that_it_left(monkeypatch):
    monkeypatch.setattr(quota_left, "time", Mock(monotonic=lambda: 1.0))
    monkeypatch.setattr(quota_left, "_BUDGETS", cells := AsyncMock())
    readings, left, told = quota_left.Readings(Mock()), list(range(20, 0, -1)), []
    for figure in left:
        cells.one.return_value = figure
        told.append(await readings.of(Mock(), account=1))
    assert told == left


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k40-paused-call-told-to-ask-for-less")
async def test_a_call_on_an_unbounded_route_is_tried_again_if_its_session_was_only_paused():
    borrow, second_try = borrower(unbounded=True), "refused"
    await borrow(lost_after=DEADLINE)
    with suppress(TookTooLong):
        second_try = await borrow()
    assert second_try == "done"
