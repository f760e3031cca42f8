"""Lists of a store's files: WebDAV's, and the site dump."""

import os
from collections.abc import Iterator
from datetime import UTC, datetime
from email.utils import formatdate
from urllib.parse import quote

from kestrel.standin.disk import Disk, Found
from kestrel.standin.spec import PREFIX

DUMP_PATH = "dumps/latest"


def multistatus(disk: Disk, path: str, found: Found, depth: str) -> str:
    """As on XRootD, any depth but 1 describes only the path itself."""
    entries = [_entry(path, found)]
    if found.folder and depth == "1":
        children = (os.path.join(path, name) for name in os.listdir(disk.locate(path)))
        entries += [_entry(child, inside) for child in children if (inside := disk.find(child))]
    return f'<?xml version="1.0" encoding="utf-8"?>\n<D:multistatus xmlns:D="DAV:">{"".join(entries)}</D:multistatus>\n'


def dump_lines(disk: Disk) -> Iterator[bytes]:
    """A comment with the start time, then path, size and adler32 (if the store has it cached), with tabs between."""
    yield f"# taken-at: {datetime.now(UTC).isoformat().replace('+00:00', 'Z')}\n".encode()
    for path, found in disk.walk():
        adler32 = disk.cached_adler32(path, found)
        yield os.fsencode(f"{PREFIX}{path}\t{found.size}\t{'' if adler32 is None else f'{adler32:08x}'}\n")


def _entry(path: str, found: Found) -> str:
    kind = "<D:resourcetype><D:collection/></D:resourcetype>" if found.folder else ""
    return (
        f"<D:response><D:href>{quote(os.fsencode(PREFIX + path))}</D:href><D:propstat><D:prop>"
        f"<D:getcontentlength>{found.size}</D:getcontentlength>"
        f"<D:getlastmodified>{formatdate(found.mtime_ns / 1e9, usegmt=True)}</D:getlastmodified>{kind}"
        "</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response>"
    )
