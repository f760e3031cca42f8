"""The end of a restore: its backup is compared with every catalogue that has been replaced since."""

import csv
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AsyncExitStack, contextmanager
from functools import partial
from hashlib import blake2b
from itertools import chain, islice
from pathlib import Path
from typing import NamedTuple

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import ledger
from kestrel.catalogue.grid.ledger import MISSING, Restore
from kestrel.catalogue.restoring import differences, mending, newer, origins, reprieves, taking_over, witnesses
from kestrel.catalogue.restoring.newer import Lost
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.client.private_files import sync, write_private
from kestrel.launcher.database import root_password
from kestrel.launcher.database.one_primary import one_primary
from kestrel.launcher.database.postgres import with_database
from kestrel.launcher.directory import Directory
from kestrel.model.errors import ServiceUnavailable

_LAPSED = (
    "With their accounts suspended, the erasures in the other cells lapse too, unless they are final. "
    "Their owners must ask again. To list them: kestrel events --kind erasure.lapsed"
)


class Comparison(NamedTuple):
    notes: list[str]  # On what differs from the backup.
    lost: Counter[str]  # By kind.
    lost_list: str | None  # The file that names them.


async def compare_after_swap(url: str, directory: Directory) -> Comparison:
    try:
        return await compare(url, directory)
    except (ServiceUnavailable, *CONNECTION_ERRORS) as error:
        done = "The backup is in place, and deletion is paused, but the catalogue went away before it was compared"
        raise ServiceUnavailable(f"{done}: {error} Finish the restore with: kestrel recover") from error


async def compare(url: str, directory: Directory) -> Comparison:
    """Spares what those had spared, and lists what the backup lacks. Only then may deletion resume.

    `url` is cell 0's. Each cell that was restored is first mended, and then compared with its own earlier selves.
    """
    with mending.opened(url) as first:
        await first.read(mending.closure)
        hidden = await taking_over.mend(first)
        way_in = await root_password.replace_if_withdrawn(first, directory)
        uncompared = await first.everywhere(lambda db: db.read(ledger.uncompared))
        if not (restored := {first.cell(cell): restores for cell, restores in uncompared.items() if restores}):
            return Comparison(way_in, Counter(), None)
        latest = max(restores[-1].at for restores in restored.values())
        path, counts = directory.root / f"lost-{latest:%Y%m%d_%H%M%S}.csv", Counter[str]()
        with _listing(path, counts) as note:
            for name in hidden:
                note(name)
            urls = {db: first.grid.cells[db.grid.cell].url(url) if db.grid.cell else url for db in restored}
            notes = way_in + await _compare(restored, urls, note)
            if len(restored) < len(first.grid.cells):
                notes += await _list_overdrawn(first, note)
            notes += [
                f"Names that were made twice while the directory lacked them: {len(hidden):,}, such as {one.name}. "
                "Each leads to one of the two. The other is kept: a collection under the new name that the list gives, "
                "with the erasures of both called off, and a file out of sight, which kestrel check reports."
                for one in hidden[:1]
            ]
        for db, restores in restored.items():
            await db.run(partial(ledger.note_compared, restores=restores))
    return Comparison(notes, counts, str(path))


async def _compare(
    restored: Mapping[Database, list[Restore]], urls: Mapping[Database, str], note: Callable[[Lost], None]
) -> list[str]:
    async with AsyncExitStack() as primaries:
        called, sparing = {}, {}
        for db, restores in restored.items():
            one = await primaries.enter_async_context(one_primary(urls[db], "It is safe to try again."))
            called[db] = partial(witnesses.called, partial(with_database, one.url(urls[db])), restores)
        async with AsyncExitStack() as stack:
            for db in restored:
                sparing[db] = await stack.enter_async_context(called[db](await db.read(witnesses.line_of)))
            notes = await reprieves.repeat(sparing, note)
            for db in restored:
                notes += chain(*await sparing[db].each(partial(_protect, db)))
        for db in restored:
            async with called[db]() as listing:
                await listing.each(partial(_list_losses, db, note))
            if (further := db.grid.cells.keys() - {one.grid.cell for one in restored}) and sparing[db].has_gaps:
                notes += await _doubt_metadata(db, further, note)
                notes += [] if db.grid.cell else await _list_memberless(db, note)
                notes += [_LAPSED] * (not db.grid.cell and sparing[db].blind)
            of = f" of cell {db.grid.cell}" * bool(db.grid.cells)
            notes += [
                f"The replaced catalogue {old.replaced}{of} cannot be read ({why}), "
                "so the list of losses may lack some."
                for old, why in (listing.unreadable | sparing[db].unreadable).items()
                if not old.replaced.endswith(MISSING)
            ]
    return notes


async def _doubt_metadata(db: Database, further: set[int], note: Callable[[Lost], None]) -> list[str]:
    count = 0
    async for thing in differences.doubtful_metadata(db, further):
        note(thing)
        count += 1
    return [
        f"Collections of cell {db.grid.cell} that are up to date from other cells, but for their metadata: {count:,}. "
        "That is as in the backup, and any change since is lost. Have their owners check it."
    ] * bool(count)


async def _list_memberless(db: Database, note: Callable[[Lost], None]) -> list[str]:
    """The other cells gave cell 0 its newer accounts back, but only it had their people."""
    for name in (names := await db.read(lambda tx: tx.column(differences.SQL.memberless))):
        note(Lost("possible members", name, name, "it has none, so any who joined since the backup are lost"))
    return [
        f"Accounts with no member: {len(names):,}. Whoever was entered in one by hand since the backup is refused "
        "until you enter them again: kestrel account member ACCOUNT IDENTITY"
    ] * bool(names)


async def _list_overdrawn(first: Database, note: Callable[[Lost], None]) -> list[str]:
    accounts = set()
    async for thing in differences.overdrawn(first):
        note(thing)
        accounts.add(thing.account)
    return [
        f"Accounts whose rules are over a limit: {len(accounts):,}, such as {name}. A rule that had ended may be back. "
        "They get no more there until they remove one, or you raise the limit."
        for name in sorted(accounts)[:1]
    ]


async def _protect(db: Database, restore: Restore, old: Replaced) -> list[str]:
    return await differences.protect(db, old)


async def _list_losses(db: Database, note: Callable[[Lost], None], restore: Restore, old: Replaced) -> None:
    line = await db.read(witnesses.line_of)
    related = line and await old.read(witnesses.line_of) == line
    fork = await origins.fork_of(db, old) if related else None
    lists = [newer.lost(db, old, restore._replace(since=fork.began) if fork else restore)]
    for things in lists + ([differences.lost(db, old)] if related else []):
        async for thing in fork.own(things) if fork else things:
            note(thing)


@contextmanager
def _listing(path: Path, counts: Counter[str]) -> Iterator[Callable[[Lost], None]]:
    """Each thing is listed once. A comparison that was cut short may have listed orders that it then called off."""
    if not path.exists():
        write_private(path, ",".join(Lost._fields) + "\n")
    seen = set[bytes]()
    with path.open(newline="") as file:
        for row in islice(filter(None, csv.reader(file)), 1, None):
            seen.add(_digest(row))
            counts[row[0]] += 1
    with path.open("a", newline="", buffering=1) as file:
        table = csv.writer(file, lineterminator="\n")

        def note(thing: Lost) -> None:
            if (digest := _digest(thing)) not in seen:
                seen.add(digest)
                table.writerow(thing)
                counts[thing.kind] += 1

        yield note
    sync(path)


def _digest(row: Iterable[str]) -> bytes:
    """There may be millions to remember."""
    return blake2b("\0".join(row).encode(), digest_size=16).digest()
