"""The listed replicas for which a path may be only another name, so that deleting it would take them.

WebDAV does not show links. A linked folder keeps a file's name, and a path of the site's may be a link to any other.
A server may also decode a path twice.
"""

from collections.abc import Sequence
from typing import NamedTuple
from urllib.parse import unquote

from kestrel.catalogue.copies import files, paths
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.files import DISCARDED, DidState, File, Replica
from kestrel.model.names import INCARNATION_SUFFIX, incarnation_of, replica_path

SQL = statements_beside(__file__)

MOST = 100  # Adopted files with one content that are looked at.


class Doomed(NamedTuple):
    store: int
    path: str
    bytes: int
    adler32: int | None  # An unknown one matches any.
    unapproved: bool = False  # A dark file that no operator has let go. Its checksum alone does not acquit it.


class Twins(NamedTuple):
    paths: set[str]
    whole: bool = True  # Otherwise there may be more, so the path cannot be told from them all.


def joined(of_cells: Sequence[Twins]) -> Twins:
    return Twins({path for one in of_cells for path in one.paths}, all(one.whole for one in of_cells))


async def of(tx: Tx, doomed: Sequence[Doomed]) -> list[Twins]:
    """Among this cell's replicas."""
    wanted = [(*one[:4], _suffix(one.path), MOST) for one in doomed]
    alike = [row[0] for row in await tx.for_all(SQL.same_content, wanted)]
    complete = [len(ids) < MOST for ids in alike]
    for one, ids in zip(doomed, alike, strict=True):
        ids += [suffix[0]] if (suffix := incarnation_of(one.path)) else []
    known = await files.look(tx, {id_ for ids in alike for id_ in ids})
    found = []
    for one, ids, whole in zip(doomed, alike, complete, strict=True):
        listed = {path for id_ in ids if id_ in known for path in _paths_like(known[id_], one)}
        if (decoded := unquote(one.path)) != one.path:
            listed |= await _in_use_for_its_content(tx, one, decoded)
        found.append(Twins(listed, whole))
    return found


async def _in_use_for_its_content(tx: Tx, doomed: Doomed, path: str) -> set[str]:
    """A replica of a file with other content is another file, since the store has given the doomed path's checksum."""
    file, _ = (await paths.listed(tx, doomed.store, [path])).get(path, (None, None))
    differs = file and doomed.adler32 is not None and (file.bytes, file.adler32) != (doomed.bytes, doomed.adler32)
    return set() if differs and not doomed.unapproved else await paths.in_use(tx, doomed.store, [path])


def _suffix(path: str) -> str | None:
    return found[0] if (found := INCARNATION_SUFFIX.search(path)) else None


def _paths_like(file: File, doomed: Doomed) -> set[str]:
    """A new file's first copy counts at any store. Nothing else would have the markers asked about that."""
    name = doomed.path.rpartition("/")[2]
    return {
        file.path(replica)
        for replica in file.replicas
        if (replica.store == doomed.store or file.state is DidState.PROVISIONAL)
        and replica.state not in DISCARDED
        and (replica.store, file.path(replica)) != doomed[:2]
        and (_may_be_a_link(file, replica, doomed) or file.path(replica).rpartition("/")[2] == name)
    }


def _may_be_a_link(file: File, replica: Replica, doomed: Doomed) -> bool:
    """What is listed again after a restore counts as adopted. But Kestrel wrote each of its own paths by itself."""
    if not file.was_adopted(replica):
        return False
    own, other = incarnation_of(path := file.path(replica)), incarnation_of(doomed.path)
    if not own or not other or own == other:
        return True
    return path.rpartition("/")[2] != replica_path(file.scope, file.name, *own).rpartition("/")[2]
