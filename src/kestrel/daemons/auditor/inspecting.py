"""Looks at the start of a new dump, so that its sender hears at once if it is of no use."""

import asyncio
from collections import Counter
from contextlib import closing
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from kestrel.catalogue.audit import dumps
from kestrel.catalogue.copies import paths
from kestrel.daemons.auditor.comparing import Comparison
from kestrel.daemons.auditor.fetching import fetch_dump
from kestrel.daemons.auditor.reading import DumpReader
from kestrel.daemons.auditor.refusing import refusing_if_unfit
from kestrel.daemons.auditor.scratch import scratch_folder
from kestrel.decisions.stores.dump_times import taken_between
from kestrel.model.audit import Dump, is_data_path, tails
from kestrel.model.errors import InvalidObject
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.runner.context import Context
from kestrel.storage.errors import Failure, StorageError

START = 4 << 20  # More than any block of bzip2 or xz needs.
LOOKED_UP, PROBED = 300, 20  # Paths.


async def inspect(context: Context, store: Store) -> None:
    while dump := await context.db.read(lambda tx: dumps.next_to_inspect(tx, store.id)):
        async with refusing_if_unfit(context.db, dump):
            with scratch_folder() as folder:
                await fetch_dump(context.db, dump, folder / "dump", enough=START)
                head, first_paths = await asyncio.to_thread(_read_start, folder)
            taken = taken_between(dump.earliest, head, dump.name, clock.timeline.to_wall(dump.received_at))
            prefix = await _prefix_of(context, store, dump, first_paths)
            await context.db.run(partial(dumps.accept, dump=dump, taken=taken, prefix=prefix))


def _read_start(folder: Path) -> tuple[str, list[str]]:
    reader = DumpReader(folder / "dump")
    with closing(Comparison(folder)) as comparison:
        return reader.head, comparison.first_paths(reader)


async def _prefix_of(context: Context, store: Store, dump: Dump, lines: list[str]) -> str:
    """What stands before the store's root: the prefix without which most paths are replicas, or else files there."""
    sample = _spread([line for line in lines if "\0" not in line], LOOKED_UP)
    written = await context.db.everywhere(lambda cell: cell.read(lambda tx: paths.writers(tx, sample)))
    writers = Counter(one.store for own in written.values() for one in own.values())
    for writer, count in writers.most_common(1):
        if count > 1 and not writers[store.id] and dump.prefix is None:
            other = context.db.grid.stores[writer].name
            raise InvalidObject(f"The dump lists the files of {other}, not of {store.name}: {sample[-1][:300]!r}.")
    if dump.prefix is not None:
        return _as_prefix(dump.prefix)
    own = _as_prefix(urlsplit(store.url).path)
    if not lines:
        return own
    readings = _readings(sample)
    listed = await paths.find(context.db, store.id, {path for _, path in readings})
    fitting = [prefix for prefix, path in readings if path in listed]
    if not fitting:
        readings = _readings(_spread(sample, PROBED))
        found = await asyncio.gather(*(_is_file(context, store, path) for _, path in readings))
        fitting = [prefix for (prefix, _), fits in zip(readings, found, strict=True) if fits]
    for prefix, count in Counter(fitting).most_common(1):
        if count == 1 and len(fitting) > 2:
            raise InvalidObject(
                f"Each line of the dump has other text before its path, such as {prefix[:300]!r}. "
                "Send only the paths, or separate the columns by tabs."
            )
        return prefix
    if own and any(line.startswith(own) for line in lines):
        return own
    raise InvalidObject(
        f"The dump's first paths are not files of {store.name}, such as {sample[-1][:300]!r}. "
        "If it is that store's, say what stands before its root, as in --prefix /pnfs/site/data."
    )


async def _is_file(context: Context, store: Store, path: str) -> bool:
    """A store that is otherwise well refuses a path only if it can have no such file."""
    try:
        async with context.driver.mounted(store):
            node = await context.driver.describe(store, path)
    except StorageError as error:
        if error.kind not in (Failure.OTHER, Failure.DENIED):
            raise
        await context.driver.require_mount(store)
        return False
    return node is not None and node.bytes is not None


def _spread(lines: list[str], most: int) -> list[str]:
    return lines[:: 1 + len(lines) // most]


def _readings(lines: list[str]) -> list[tuple[str, str]]:
    """Each way to cut each line into a prefix and a path."""
    return [(line.removesuffix(path), path) for line in lines for path in tails(line) if is_data_path(path)]


def _as_prefix(text: str) -> str:
    return "".join(f"{part}/" for part in text.split("/") if part)
