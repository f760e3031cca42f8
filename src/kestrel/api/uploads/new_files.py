"""What a store needs before a user's new file is accepted there."""

from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress

from kestrel.api.call import Call
from kestrel.model.errors import RSENotFound, ServiceUnavailable, UnsupportedOperation
from kestrel.model.settings import RESTORED_AT
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.storage.errors import OffMarker, StorageError
from kestrel.verification.markers import Renewal


def named(call: Call, names: Iterable[str]) -> Iterator[Store]:
    """Those that are known. The upload's transaction refuses the others."""
    for name in names:
        with suppress(RSENotFound):
            yield call.grid.store_named(name, hint=False)


def _is_owed_a_marker(store: Store) -> bool:
    return store.awaits_marker and store.writable(clock.now())


def is_ready(call: Call, store: Store) -> bool:
    """Whether `require_ready` would have nothing to do."""
    return not (_is_owed_a_marker(store) or (call.grid[RESTORED_AT] and call.shared(Renewal).owes_notice(store)))


async def require_ready(call: Call, stores: Collection[str]) -> None:
    """For an upload. Until a store shows its marker, the bytes could land on a bare mount point."""
    for store in named(call, stores):
        if _is_owed_a_marker(store):
            call.stand_aside()
            try:
                await call.context.new_markers(call.context.driver, store)
            except StorageError as error:
                refusal = UnsupportedOperation if isinstance(error, OffMarker) else ServiceUnavailable
                raise refusal(f"{store.name} takes no upload now. {error}") from None
    await require_no_rival(call, stores)


async def require_no_rival(call: Call, stores: Iterable[str]) -> None:
    """After a restore, the backup's cluster must first be told to stop deleting."""
    if not call.grid[RESTORED_AT]:
        return
    renewal, names = call.shared(Renewal), set(stores)
    for store in call.grid.stores.values():
        if store.name in names and renewal.owes_notice(store):
            call.stand_aside()
            await renewal.require_notice(store)
