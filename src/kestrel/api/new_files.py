"""What a store needs before a user's new file is accepted there."""

from collections.abc import Iterable

from kestrel.api.call import Call
from kestrel.model.settings import RESTORED_AT
from kestrel.verification.markers import Renewal


async def require_no_rival(call: Call, stores: Iterable[str]) -> None:
    """After a restore, the backup's cluster must first be told to stop deleting."""
    if not call.grid[RESTORED_AT]:
        return
    renewal, names = call.shared(Renewal), set(stores)
    for store in call.grid.stores.values():
        if store.name in names and renewal.owes_notice(store):
            call.stand_aside()
            await renewal.require_notice(store)
