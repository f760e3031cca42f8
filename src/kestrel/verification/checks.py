"""Asks a store that shows its marker whether a replica is what the catalogue says. Any other store raises.

So what passes here is good. A fault is only the store's word, and `looks` says whether to believe it.
"""

from kestrel.decisions.deletion.sparing import listed_on_mount
from kestrel.model.files import File, Replica
from kestrel.runner.context import Context
from kestrel.storage.driver import UNSUMMED, Facts, Sums

MISSING = "the store does not have it"


async def fault_of(context: Context, file: File, replica: Replica, *, read: bool = False) -> str | None:
    """What is wrong with the replica, or None. Stores cache checksums, so only `read` finds rot."""
    driver, store, path = context.driver, context.db.grid.stores[replica.store], file.path(replica)
    async with driver.mounted(store):
        facts = await (driver.read_facts(store, path) if read else driver.stat(store, path, file.bytes))
    if not (fault := fault_in(file, facts)):
        await driver.require_own_mount(store, path)
    return fault


async def vouched(context: Context, file: File, replica: Replica, md5: bytes | None = None) -> bool | None:
    """Whether a reader at its site finds its bytes sound, or None if none says. Only a yes may be believed."""
    store = context.db.grid.stores[replica.store]
    if not store.readers:
        return None
    wanted, listed = Sums(file.bytes, file.adler32, md5), listed_on_mount(file, replica, store)
    return await context.readers.vouch(store, file.path(replica), wanted, listed=listed)


async def facts_of(context: Context, file: File, replica: Replica, *, from_disk: bool) -> Facts | None:
    """The store's word. With `from_disk` it must also serve a byte, which a name database alone cannot do."""
    ask = context.driver.sample if from_disk else context.driver.stat
    async with context.driver.mounted(store := context.db.grid.stores[replica.store]):
        facts = await ask(store, file.path(replica), file.bytes)
    if facts:
        await context.driver.require_own_mount(store, file.path(replica))
    return facts


async def size_of(context: Context, file: File, replica: Replica) -> int | None:
    """Ask this first of what may still be written. XRootD sums what has come so far, and may keep that sum for ever."""
    node = await context.driver.describe(context.db.grid.stores[replica.store], file.path(replica))
    return node.bytes if node else None


def fault_in(file: File, facts: Facts | None) -> str | None:
    return None if facts == (file.bytes, file.adler32) else difference(Facts(file.bytes, file.adler32), facts)


def worth_reading(file: File, facts: Facts | None) -> bool:
    """Whether the bytes may be good. A cached checksum convicts no more than it acquits."""
    return facts is not None and facts.bytes == file.bytes


def difference(wanted: Facts, facts: Facts | None) -> str | None:
    if facts is None:
        return MISSING
    if facts.adler32 == UNSUMMED:
        return f"the store has an unfinished file of {facts.bytes} bytes, not {wanted.bytes} bytes"
    if facts != wanted:
        return (
            f"the store has {facts.bytes} bytes with adler32 {facts.adler32:08x}, "
            f"not {wanted.bytes} bytes with {wanted.adler32:08x}"
        )
    return None
