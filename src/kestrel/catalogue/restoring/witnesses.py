"""All the catalogues that have been replaced since a backup. Only together do they know what happened after it."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from datetime import datetime
from typing import TypeVar

from kestrel.catalogue.db.database import Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid.ledger import MISSING, Restore
from kestrel.catalogue.restoring import replaced
from kestrel.catalogue.restoring.replaced import Replaced, Unreadable
from kestrel.model.accounts import ROOT

T = TypeVar("T")


class Witnesses:
    """One that fails is not asked again."""

    def __init__(self, restore: Restore) -> None:
        self.restore = restore  # The newest.
        self.readable: dict[Restore, Replaced] = {}  # The newest first.
        self.unreadable: dict[Restore, Unreadable] = {}

    @property
    def blind(self) -> bool:
        """Whether anything at all may have been spared without their knowing."""
        return not self.restore.trusted and self.has_gaps

    @property
    def has_gaps(self) -> bool:
        return not all(one.covered for one in self.unreadable)

    def after(self, restore: Restore) -> "Witnesses":
        later = Witnesses(self.restore)
        later.readable = {one: catalogue for one, catalogue in self.readable.items() if one.at > restore.at}
        later.unreadable = self.unreadable
        return later

    async def each(self, job: Callable[[Restore, Replaced], Awaitable[T]]) -> list[T]:
        answers = []
        for restore, catalogue in self.readable.items():
            try:
                if restore not in self.unreadable:
                    answers.append(await job(restore, catalogue))
            except Unreadable as error:
                self.unreadable[restore] = error
        return answers

    async def ask(self, work: Work[T]) -> list[T]:
        return await self.each(lambda _, catalogue: catalogue.read(work))


async def line_of(tx: Tx) -> datetime | None:
    """Tells one cluster's line of catalogues from another's."""
    founded: datetime | None = await tx.value("SELECT created_at FROM accounts WHERE name = $1", ROOT)
    return founded


@asynccontextmanager
async def called(
    url_of: Callable[[str], str], restores: Sequence[Restore], line: datetime | None = None
) -> AsyncIterator[Witnesses]:
    """`restores` has the oldest first. Given a `line`, catalogues of another are left out, as they know nothing."""
    witnesses = Witnesses(restores[-1])
    async with AsyncExitStack() as stack:
        for restore in reversed(restores):
            try:
                if restore.replaced.endswith(MISSING):
                    raise Unreadable("this server never had it")
                catalogue = await stack.enter_async_context(replaced.opened(url_of(restore.replaced)))
                await catalogue.bring_up_to_date()
                if not line or await catalogue.read(line_of) == line:
                    witnesses.readable[restore] = catalogue
            except Unreadable as error:
                witnesses.unreadable[restore] = error
        yield witnesses
