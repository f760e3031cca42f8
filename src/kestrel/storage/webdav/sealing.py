"""Renames an upload out of its writer's reach, and checks that nobody still has it open."""

import hashlib
import zlib
from typing import TYPE_CHECKING

from kestrel.decisions.store_habits import habits_of
from kestrel.model.stores import Store
from kestrel.storage.driver import Checked, Facts
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tokens import Operation, url_of
from kestrel.storage.webdav.session import Session, refusal

if TYPE_CHECKING:
    from kestrel.storage.webdav.driver import WebDav


async def move(session: Session, store: Store, path: str, final: str, not_after: float | None) -> int:
    """The store's status, unless it says that the store is away. A repeat is refused, and replaces nothing."""
    url = url_of(store, path)
    right: Operation = "delete" if habits_of(store).moves_by_modifying else "create"
    headers = {"Authorization": session.store_wide(store, right), "Destination": url_of(store, final), "Overwrite": "F"}
    answer = await session.call(store, "MOVE", url, headers, not_after=not_after)
    if answer.status in (502, 503, 504):
        raise refusal(store, "MOVE", url, answer)
    return answer.status


async def check(driver: "WebDav", store: Store, path: str, size: int, *, whole: bool, md5: bool) -> Checked | None:
    if not (whole or md5):
        facts = await (driver.stat if store.tape else driver.sample)(store, path, size)
        return facts and Checked(facts, read=False, synced=False)
    count, adler32, hashed = 0, 1, hashlib.md5(usedforsecurity=False)
    try:
        async for chunk in driver.get(store, path):
            count, adler32 = count + len(chunk), zlib.adler32(chunk, adler32)
            hashed.update(chunk)
    except StorageError as error:
        if error.kind is Failure.MISSING:
            return None
        raise
    return Checked(Facts(count, adler32), read=True, synced=False, md5=hashed.digest() if md5 else None)
