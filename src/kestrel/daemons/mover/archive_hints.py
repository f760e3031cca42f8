"""Tells a tape store which files belong together, in the form that CTA and dCache take from FTS."""

import base64
import time
from functools import partial

import msgspec

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import tape_folders
from kestrel.model.files import File
from kestrel.runner.batcher import batched_reads
from kestrel.runner.context import Context

REMEMBERED_FOR = 10.0  # Seconds. An open dataset grows.

_Whole = tuple[tape_folders.Dataset, tuple[int, int] | None]  # With its files and bytes, if those are known.


async def _describe(tx: Tx, copies: list[tuple[int | None, File]]) -> list[_Whole | None]:
    homes = await tape_folders.datasets_of(tx, copies)
    each = await tx.in_each(partial(tape_folders.totals, datasets={one.id for one in homes.values()}))

    def whole(one: tape_folders.Dataset) -> _Whole:
        parts = [totals[one.id] for totals in each.values()]
        known = len(each) >= len(tx.grid.cells)
        return one, (sum(files for files, _ in parts), sum(size for _, size in parts)) if known else None

    return [whole(one) if (one := homes.get((rule, file.id))) else None for rule, file in copies]


class ArchiveHints:
    def __init__(self, context: Context) -> None:
        self._describe = batched_reads(context.db, _describe)
        self._known: dict[tuple[int | None, frozenset[int]], _Whole | None] = {}
        self._cleared_at = time.monotonic()

    async def header(self, rule: int | None, activity: str | None, file: File) -> str | None:
        """The value of `ArchiveMetadata`. A file that is in no dataset has none."""
        if time.monotonic() - self._cleared_at > REMEMBERED_FOR:
            self._known, self._cleared_at = {}, time.monotonic()
        if file.datasets and (rule, file.datasets) not in self._known:
            found = await self._describe((rule, file))
            self._known[rule, file.datasets] = found
        if not (whole := self._known.get((rule, file.datasets))):
            return None
        dataset, totals = whole
        size = {"1": {"length": totals[0], "size": totals[1]}} if totals else {}
        hints = {
            "schema_version": 1,
            "collocation_hints": {"0": dataset.scope, "1": dataset.name},
            "additional_hints": size | ({"activity": activity} if activity else {}),
            "file_metadata": {"size": file.bytes, "adler32": f"{file.adler32:08x}"},
        }
        return base64.b64encode(msgspec.json.encode(hints)).decode()
