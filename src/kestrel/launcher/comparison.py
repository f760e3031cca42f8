"""The end of a restore: its backup is compared with every catalogue that has been replaced since."""

import csv
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from hashlib import blake2b
from itertools import chain, islice
from pathlib import Path
from typing import NamedTuple

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.grid import ledger
from kestrel.catalogue.grid.ledger import MISSING, Restore
from kestrel.catalogue.restoring import differences, newer, origins, reprieves, witnesses
from kestrel.catalogue.restoring.newer import Lost
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.client.private_files import sync, write_private
from kestrel.launcher.directory import Directory
from kestrel.launcher.one_primary import one_primary
from kestrel.launcher.postgres import with_database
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
    """Spares what those had spared, and lists what the backup lacks. Only then may deletion resume."""
    with closing(Database(url, "restore", size=1)) as db:
        if not (restores := await db.read(ledger.uncompared)):
            return Comparison([], Counter(), None)
        line = await db.read(witnesses.line_of)
        path, counts = directory.root / f"lost-{restores[-1].at:%Y%m%d_%H%M%S}.csv", Counter[str]()
        with _listing(path, counts) as note:

            async def list_losses(restore: Restore, old: Replaced) -> None:
                related = await old.read(witnesses.line_of) == line
                fork = await origins.fork_of(db, old) if related else None
                lists = [newer.lost(db, old, restore._replace(since=fork.began) if fork else restore)]
                for things in lists + ([differences.lost(db, old)] if related else []):
                    async for thing in fork.own(things) if fork else things:
                        note(thing)

            async with one_primary(url, "It is safe to try again.") as one:
                url_of = partial(with_database, one.url(url))
                async with witnesses.called(url_of, restores, line) as sparing:
                    notes = await reprieves.repeat(db, sparing, note)
                    notes += chain(*await sparing.each(lambda _, old: differences.protect(db, old)))
                async with witnesses.called(url_of, restores) as listing:
                    await listing.each(list_losses)
        await db.run(partial(ledger.note_compared, restores=restores))
    notes += [
        f"The replaced catalogue {one.replaced} cannot be read ({error}), so the list of losses may lack some."
        for one, error in (listing.unreadable | sparing.unreadable).items()
        if not one.replaced.endswith(MISSING)
    ]
    return Comparison(notes, counts, str(path))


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
