"""What other calls do to a name's early paths while a registration compares them with its figures."""

from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.api.routes.copies import rucio_uploads
from kestrel.catalogue.lifecycle.early_paths import MOST_COMPARED
from kestrel.model.errors import FileConsistencyMismatch


@pytest.fixture(autouse=True)
def all_seem_wrong(monkeypatch):
    monkeypatch.setattr(rucio_uploads.name_cells, "locate", AsyncMock(return_value={}))
    monkeypatch.setattr(rucio_uploads.early_bytes, "contradiction", AsyncMock(return_value="another size"))


@pytest.mark.parametrize("count", [MOST_COMPARED - 1, MOST_COMPARED])
async def test_it_has_no_verdict_if_it_may_not_have_seen_all_paths(count):
    call = Mock(read=AsyncMock(return_value=range(count)))
    with pytest.raises(FileConsistencyMismatch) if count < MOST_COMPARED else nullcontext():
        await rucio_uploads._require_as_stated(call, Mock(), Mock())
    assert rucio_uploads.early_bytes.contradiction.called == (count < MOST_COMPARED)


@pytest.mark.parametrize(("afterwards", "refused"), [(["first"], True), (["newer", "first"], True), ([], False)])
async def test_its_verdict_stands_unless_a_path_that_it_judged_was_taken(afterwards, refused):
    call = Mock(read=AsyncMock(side_effect=[["first"], afterwards]))
    with pytest.raises(FileConsistencyMismatch) if refused else nullcontext():
        await rucio_uploads._require_as_stated(call, Mock(), Mock())
    assert call.read.await_count == 2
