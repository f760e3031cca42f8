"""Tells a marker that was copied along with a store's data from one that shows through a second name."""

import logging
import secrets

from kestrel.decisions.store_kinds import trust_in
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.storage.driver import Driver
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

_SIGN = ".kestrel-original-"


async def is_copy(driver: Driver, owner: Store, holder: Store, folder: str) -> bool:
    """Whether the holder's folder, which shows the owner's marker, lacks an empty folder that lies beside the original.

    One is made if none tells them apart yet. In any doubt it is no copy, and a cluster may share only some servers.
    """
    if not (trust_in(owner).knows_absence and trust_in(holder).knows_absence) or owner.down:
        return False
    try:
        if await _lacks_a_sign(driver, owner, holder, folder):
            return True
        if not owner.can_write or owner.in_downtime(clock.now()):
            return False
        async with driver.mounts.shown(owner):
            await driver.make_folder(owner, _SIGN + secrets.token_hex(8))
        return await _lacks_a_sign(driver, owner, holder, folder)
    except StorageError as error:
        log.warning("%s cannot be told from %s: %s", holder.name, owner.name, error)
        return False


async def _lacks_a_sign(driver: Driver, owner: Store, holder: Store, folder: str) -> bool:
    """Each listing must have the marker too, or it may be of a bare mount point."""
    ours = {entry.name for entry in await driver.list_folder(owner, "") or ()}
    if owner.marker not in ours or not (signs := {name for name in ours if name.startswith(_SIGN)}):
        return False
    theirs = {entry.name for entry in await driver.list_folder(holder, folder) or ()}
    if owner.marker not in theirs or not (lacking := signs - theirs):
        return False
    return not await driver.exists(holder, folder + min(lacking))  # A listing may be cached or cut short.
