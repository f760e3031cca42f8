"""Asks a store whether a replica is what the catalogue says. An unreachable store raises; it never gives a verdict."""

from kestrel.model.files import File, Replica
from kestrel.runner.context import Context
from kestrel.storage.driver import UNSUMMED, Facts

MISSING = "the store does not have it"


async def fault_of(context: Context, file: File, replica: Replica, *, read: bool = False) -> str | None:
    """What is wrong with the replica, or None. Stores cache checksums, so only `read` finds rot."""
    store, path = context.db.grid.stores[replica.store], file.path(replica)
    facts = await (context.driver.read_facts(store, path) if read else context.driver.stat(store, path, file.bytes))
    return fault_in(file, facts)


async def facts_of(context: Context, file: File, replica: Replica, *, from_disk: bool) -> Facts | None:
    """The store's word. With `from_disk` it must also serve a byte, which a name database alone cannot do."""
    ask = context.driver.sample if from_disk else context.driver.stat
    return await ask(context.db.grid.stores[replica.store], file.path(replica), file.bytes)


def fault_in(file: File, facts: Facts | None) -> str | None:
    return difference(Facts(file.bytes, file.adler32), facts)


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
