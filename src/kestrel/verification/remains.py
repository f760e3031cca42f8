"""What the stores have of files that are listed as lost."""

from kestrel.model.files import File, Replica
from kestrel.runner.context import Context
from kestrel.storage.driver import Facts
from kestrel.storage.errors import StorageError
from kestrel.storage.tape import Locality
from kestrel.verification.checks import fault_in, worth_reading
from kestrel.verification.looks import Looks
from kestrel.verification.md5s import Md5s
from kestrel.verification.tape import Localities


class Sifter:
    """Each method raises if it cannot tell."""

    def __init__(self, context: Context) -> None:
        self._context, self._looks, self._locality = context, Looks(context), Localities(context)
        self._md5s = Md5s(context)

    async def promising(self, file: File, replica: Replica) -> Facts | None:
        """The store's word, unless that shows beyond doubt that it has no good bytes."""
        try:
            facts = await self._looks.facts(file, replica)
        except StorageError as error:  # Some stores never answer for a file that they have lost.
            await self._looks.unserved(file, replica, error)
            return None
        if self._context.db.grid.stores[replica.store].tape:
            return None if fault_in(file, facts) or await self._locality(file, replica) is Locality.LOST else facts
        return facts if worth_reading(file, facts) else None

    async def is_sound(self, file: File, replica: Replica) -> bool:
        """Reads it."""
        fault = await self._looks.reading(file, replica)
        if not fault and not replica.verified_at:  # It may have been a client's.
            fault = await self._md5s.fault(file, replica)
        return not fault
