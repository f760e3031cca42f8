"""What lies under a prefix: objects, folders, and writes that were begun and not ended."""

import re
from collections.abc import AsyncGenerator, Iterable
from datetime import datetime
from typing import NamedTuple
from urllib.parse import unquote_plus, urlsplit

from kestrel.model.audit import UNFINISHED, is_reserved
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.storage.driver import Entry
from kestrel.storage.s3.calls import Calls, size_in, time_in
from kestrel.storage.s3.signing import prefix_of

PAGE = 1000
_LOST_IN_A_LINE = re.compile(r'[\x00-\x1f\x7f]|[ "/]\Z|(?<![^/])/')


class Unfinished(NamedTuple):
    path: str
    id: str
    begun: datetime | None


async def objects(
    calls: Calls, store: Store, under: str, *, folders: bool = False, page: int | None = None
) -> AsyncGenerator[list[Entry]]:
    """Pages, in no order. Names are relative to `under`."""
    prefix = prefix_of(store) + under
    query = {"list-type": "2", "prefix": prefix, "max-keys": str(page or PAGE), "encoding-type": "url"}
    query |= {"delimiter": "/"} if folders else {}
    async for found in calls.pages(store, None, query, "ListBucketResult", NextContinuationToken="continuation-token"):
        entries = [
            Entry(one.findtext("Key", ""), size_in(store, one.findtext("Size"))) for one in found.iter("Contents")
        ]
        entries += [Entry(one.findtext("Prefix", ""), None) for one in found.iter("CommonPrefixes")]
        if found.findtext("EncodingType") == "url":
            entries = [Entry(unquote_plus(key), size) for key, size in entries]
        yield [Entry(key.removeprefix(prefix), size) for key, size in entries if key.startswith(prefix)]


async def unfinished(calls: Calls, store: Store, under: str) -> list[Unfinished]:
    root, found = prefix_of(store), []
    cursors = {"NextKeyMarker": "key-marker", "NextUploadIdMarker": "upload-id-marker"}
    query = {"uploads": "", "prefix": root + under}
    async for page in calls.pages(store, None, query, "ListMultipartUploadsResult", **cursors):
        for one in page.iter("Upload"):
            if (key := one.findtext("Key", "")).startswith(root + under):
                begun = time_in(one.findtext("Initiated", ""))
                found.append(Unfinished(key.removeprefix(root), one.findtext("UploadId", ""), begun))
    return found


async def dump(calls: Calls, store: Store) -> AsyncGenerator[bytes]:
    """It lists unfinished writes too. So one that no attempt knows goes as any dark file does, and no sooner."""
    root = urlsplit(store.url).path
    yield f"# taken-at: {clock.wall().isoformat()}\n".encode()
    writes = await unfinished(calls, store, "")
    alone = {one.path for one in writes}
    async for page in objects(calls, store, ""):
        alone.difference_update(path for path, _ in page)
        yield _lines(root, page)
    yield _lines(root, (Entry(path, 0) for path in sorted(alone)))
    if beside := {one for one in writes if one.path not in alone}:
        beside.intersection_update(await unfinished(calls, store, ""))  # Most have only been completed meanwhile.
        yield _lines(root, sorted({Entry(one.path + UNFINISHED, 0) for one in beside}))


def _lines(root: str, entries: Iterable[Entry]) -> bytes:
    """A key that a line would change is escaped, so that it is taken for no other. An empty folder is no file."""
    files = ((path, size) for path, size in entries if not is_reserved(path) and (size or path.rpartition("/")[2]))
    escaped = ((_LOST_IN_A_LINE.sub(lambda odd: f"\\x{ord(odd[0]):02x}", path), size) for path, size in files)
    return "".join(f"{root}{path}\t{size}\n" for path, size in escaped).encode()
