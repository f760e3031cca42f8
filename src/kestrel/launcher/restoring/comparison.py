"""The end of a restore: its backup is compared with every catalogue that has been replaced since."""

import csv
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AsyncExitStack, contextmanager
from functools import partial
from hashlib import blake2b
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import ledger
from kestrel.catalogue.grid.ledger import Restore
from kestrel.catalogue.restoring import comparing, mending, taking_over, witnesses
from kestrel.catalogue.restoring.newer import Lost
from kestrel.client.private_files import sync, write_private
from kestrel.launcher.database import root_password
from kestrel.launcher.database.one_primary import one_primary
from kestrel.launcher.database.postgres import with_database
from kestrel.launcher.directory import Directory
from kestrel.model.errors import ServiceUnavailable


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
                notes += await comparing.list_overdrawn(first, note)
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
        called: dict[Database, comparing.Call] = {}
        for db, restores in restored.items():
            one = await primaries.enter_async_context(one_primary(urls[db], "It is safe to try again."))
            called[db] = partial(witnesses.called, partial(with_database, one.url(urls[db])), restores)
        return await comparing.compare(called, note)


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
