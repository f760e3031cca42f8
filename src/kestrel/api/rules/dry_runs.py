"""A dry run that does the real work and rolls it back, so that its answer cannot differ from the real one."""

from typing import Any, cast

from kestrel.api.call import Call
from kestrel.catalogue.db import allowances
from kestrel.catalogue.db.database import T, Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import KestrelError


class _RolledBack(KestrelError):
    def __init__(self, answer: Any) -> None:
        super().__init__("Nothing was changed.")
        self.answer = answer


async def write_or_try(call: Call, work: Work[T], *, dry_run: bool, at: int = 0) -> T:
    async def tried(tx: Tx) -> T:
        answer = await work(tx)
        if tx.crossing:  # It was planned on one cell's use, and only this judges it by that of all.
            await allowances.cover(tx)
        raise _RolledBack(answer)

    try:
        return await call.write(tried if dry_run else work, at=at)
    except _RolledBack as undone:
        return cast(T, undone.answer)
