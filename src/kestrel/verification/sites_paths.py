"""A path of the site's may have been written again, or be linked with another. Then the reaper must leave it."""

from kestrel.catalogue.copies import twins
from kestrel.model.files import File, Replica
from kestrel.model.stores import Store
from kestrel.runner.batcher import batched_reads_everywhere
from kestrel.runner.context import Context
from kestrel.storage.driver import Driver
from kestrel.verification.checks import facts_of, fault_in, size_of


async def known_apart(driver: Driver, store: Store, doomed: str, kept: str) -> bool:
    """Whether two paths at one store are surely not one file, which would have one size and date under both."""
    before, other, after = [await driver.describe(store, path) for path in (doomed, kept, doomed)]
    return before == after and other is not None and before != other


class SitesPaths:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._twins = batched_reads_everywhere(context.db, twins.of)

    async def reason_to_leave(self, file: File, doomed: Replica) -> str | None:
        """Why what lies at its path must be left to the audit, as a dark file."""
        if not any(one.store == doomed.store and file.was_adopted(one) for one in file.replicas):
            return None
        context, path = self._context, file.path(doomed)
        if (size := await size_of(context, file, doomed)) is None:
            return None
        if file.was_adopted(doomed):
            if size != file.bytes:
                return f"the store has {size} bytes, not {file.bytes} bytes"
            if (facts := await facts_of(context, file, doomed, from_disk=False)) and (fault := fault_in(file, facts)):
                return fault
        listed = twins.joined(await self._twins(twins.Doomed(doomed.store, path, file.bytes, file.adler32)))
        if not listed.whole:
            return "too many adopted files there have its content to tell it from them all"
        for twin in listed.paths:
            if not await known_apart(context.driver, context.db.grid.stores[doomed.store], path, twin):
                return f"it may be another name of {twin}"
        return None
