"""A write in a shared batch is brief by design, so it is never refused for good as too long."""

from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.api.batching.merging import Merged
from kestrel.catalogue.queues import steps
from kestrel.model.errors import ServiceUnavailable
from kestrel.runner.batcher import batched_writes


async def test_a_write_that_waited_in_vain_for_a_well_catalogue_may_be_repeated(monkeypatch):
    monkeypatch.setattr(steps, "SHORTEST_LIMIT", 0)
    db = Mock(run=AsyncMock(side_effect=ServiceUnavailable("Too busy.")), commits_promptly=AsyncMock(return_value=True))
    call = Mock(
        route=Mock(whole=False), tried_to_write=set(), begun={}, shared=lambda *_: batched_writes(db, AsyncMock())
    )
    with pytest.raises(ServiceUnavailable):
        await Merged(AsyncMock(), writes=True).each(call, ["a rule"])
