"""The last check of a batch's tokens asks about each only if something may have been revoked."""

from contextlib import closing
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.api.access.authentication import Authenticator
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.people import access
from kestrel.model.errors import CannotAuthenticate


@pytest.mark.parametrize("cell", [0, 1])
@pytest.mark.parametrize("polled", [False, True], ids=["before the next poll", "after it"])
async def test_one_revoked_token_among_several_stops_the_commit(root, catalogue_url, monkeypatch, polled, cell):
    monkeypatch.setattr(access, "unrevoked", asked := AsyncMock(wraps=access.unrevoked))
    tokens = [root.acting_as("root").token for _ in range(4)]
    requests = [Mock(headers={b"x-rucio-auth-token": token.encode()}) for token in tokens]
    with closing(Database(catalogue_url)) as db:
        await db.refresh_grid()
        authenticator = Authenticator(Mock(db=db, config=Mock(ca_file=None)))
        calls = [(request, await authenticator.identify(request)) for request in requests]
        await authenticator.require_unrevoked(calls, cell)
        assert not asked.called

        await db.run(lambda tx: access.revoke(tx, tokens[0]))
        if polled:
            await authenticator._poll_if_in_use()
        with pytest.raises(CannotAuthenticate):
            await authenticator.require_unrevoked(calls, cell)
        await authenticator.require_unrevoked(calls[1:], cell)
