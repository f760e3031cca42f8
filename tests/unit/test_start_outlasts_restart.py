"""A catalogue's server may restart while the launcher starts, as when nodes rejoin after a take-over."""

from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import asyncpg
import pytest

from kestrel.launcher.across_cells import cells
from kestrel.launcher.database import founding
from kestrel.model.errors import ServiceUnavailable

GROUP = Mock(admin_url=None)


@pytest.mark.parametrize(
    ("module", "ask"), [(founding, lambda: founding.wait_until("", "")), (cells, lambda: cells.says(GROUP, ""))]
)
async def test_a_question_is_asked_again_if_the_server_ends_the_connection_just_before(monkeypatch, module, ask):
    fetchval = AsyncMock(side_effect=[asyncpg.InternalClientError("cannot switch to state 12"), True])
    monkeypatch.setattr(module, "connected", lambda url: nullcontext(Mock(fetchval=fetchval)))
    await ask()
    assert fetchval.await_count == 2


async def test_the_grid_is_spread_once_cell_0_answers_again(monkeypatch):
    db = Mock(refresh_grid=AsyncMock(side_effect=[ServiceUnavailable("no answer"), None]))
    monkeypatch.setattr(cells, "_database", lambda group: db)
    monkeypatch.setattr(cells.grid_changes, "spread", spread := AsyncMock())
    await cells.spread(GROUP)
    spread.assert_awaited_once_with(db)
