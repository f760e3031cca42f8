"""Reads a witness. A store's checksum comes from a cache, and says nothing of the bytes as they are now."""

from kestrel.decisions.deletion import sparing
from kestrel.decisions.deletion.dooming import RECALLING
from kestrel.model.files import File, Replica
from kestrel.model.tasks import Awaited, Later
from kestrel.runner.context import Context
from kestrel.runner.readers import NoAnswer
from kestrel.storage.driver import Checked
from kestrel.storage.tape import Locality
from kestrel.verification.checks import fault_in, vouched
from kestrel.verification.tape import Localities, SingleRecalls


class Readings:
    """Each method returns what is wrong with the witness, or None, and raises if its store does not say."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._locality = Localities(context)
        self.recalls = SingleRecalls(context, has_work=sparing.spare)

    async def check(self, file: File, witness: Replica, *, whole: bool) -> Checked | None:
        """One request. Only a failure needs a look at the marker, if the witness was listed after one."""
        driver, store = self._context.driver, self._context.db.grid.stores[witness.store]
        listed = sparing.listed_on_mount(file, witness, store)
        checked = await driver.check(
            store, file.path(witness), file.bytes, adler32=file.adler32, whole=whole, listed=listed
        )
        if listed and fault_in(file, checked and checked.facts):
            async with driver.mounted(store):
                pass
        return checked

    async def on_disk(self, file: File, witness: Replica) -> str | None:
        """Its store reads it, if it does that for a checksum. Otherwise the bytes come here."""
        afresh = self._context.db.grid.stores[witness.store].sums_afresh
        checked = await self.check(file, witness, whole=not afresh)
        if checked and not checked.read and not fault_in(file, checked.facts):  # The site has changed that.
            checked = await self.check(file, witness, whole=True)
        return fault_in(file, checked and checked.facts)

    async def by_reader(self, file: File, witness: Replica) -> str | None:
        """Raises NoAnswer if no reader says. What one finds wrong is only a reason for the verifier to look."""
        if (sound := await vouched(self._context, file, witness)) is None:
            raise NoAnswer
        return None if sound else "its reader has found other bytes"

    async def on_tape(self, file: File, witness: Replica) -> str | None:
        """Raises Later while it is being recalled. A wrong one stays pinned, for the verifier to read too."""
        locality = await self._locality(file, witness)
        try:
            await self.recalls.require_on_disk(file, witness, locality)
        except Later as wait:
            if wait.blamed is None and wait.delay is not None:
                name = self._context.db.grid.stores[witness.store].name
                kind = Awaited if self.recalls.is_under_way(witness) else Later
                raise kind(f"Its witness at {name} {RECALLING}.", delay=wait.delay) from None
            if wait.blamed is None:
                raise
            return wait.reason.rstrip(".")
        if locality is not Locality.DISK_AND_TAPE:
            await self.recalls.end(witness)
            return "it is not on tape" if locality.readable else f"the store reports it as {locality}"
        fault = None
        if not await vouched(self._context, file, witness):
            checked = await self.check(file, witness, whole=True)
            fault = fault_in(file, checked and checked.facts)
        if not fault:
            await self.recalls.end(witness)
        return fault
