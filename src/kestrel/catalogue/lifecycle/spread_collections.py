"""Changes to collections whose members may be in other cells. With one cell they do what the plain ones do."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from itertools import groupby
from operator import attrgetter, itemgetter
from typing import TypeVar, cast

from kestrel.catalogue.db.database import Database, Work
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.lifecycle.collections import Attachment
from kestrel.catalogue.names import dids, homes, parts, regrouping
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.parts import following, spreading
from kestrel.model.cells import home_of
from kestrel.model.errors import (
    DataIdentifierNotFound,
    DuplicateContent,
    FileAlreadyExists,
    KestrelError,
    ServiceUnavailable,
)
from kestrel.model.files import DidKind
from kestrel.model.names import Did

T = TypeVar("T")


async def change(db: Database, subject: int, work: Work[T], run: Callable[[Work[T]], Awaitable[T]] | None = None) -> T:
    """Runs a change to a DID, its rules, its members or its erasure, at its home.

    It may be a repeat whose first try died half-way, so neither answer nor refusal comes before each part has that.
    `run` stands in for the home's own.
    """
    home = db.cell(home_of(subject)) if db.grid.cells else db
    return await finished(home, subject, work, run or home.run)


async def finished(home: Database, subject: int, work: Work[T], run: Callable[[Work[T]], Awaitable[T]]) -> T:
    """Runs the work, and then finishes every crossing that this cell has led about the same subject."""

    async def named(tx: Tx) -> T:
        if tx.crossing:
            tx.crossing.subjects.add(subject)
        return await work(tx)

    try:
        outcome = await run(named)
    except KestrelError as refusal:
        if not isinstance(refusal, ServiceUnavailable):
            await home.finish_crossings([subject])
        raise
    await home.finish_crossings([subject])
    return outcome


async def attach(tx: Tx, requests: Sequence[Attachment]) -> None:
    """Each member joins in its own cell. It raises the first request's refusal."""
    refusals: dict[int, KestrelError] = {}
    for number, (there, own) in enumerate((await _with_parts(tx, requests, joining=True)).items()):
        if number:  # Or this cell would not see a cycle that its links close with those just made.
            await following.send(tx)
        for place, refusal in zip(own, await collections.attach(there, list(own.values())), strict=True):
            if refusal and (place not in refusals or isinstance(refusals[place], FileAlreadyExists | DuplicateContent)):
                refusals[place] = refusal
    if refusals:
        raise refusals[min(refusals)]


async def detach(tx: Tx, did: Did, names: Sequence[Did], author: Author) -> None:
    outside, members = None, 0
    for there, own in (await _with_parts(tx, [Attachment(did, names, author)])).items():
        try:
            await collections.detach(there, did, own[0].children, author)
            members += len(set(own[0].children))
        except DataIdentifierNotFound as refusal:
            if "members" not in refusal.details:
                raise
            outside, members = outside or refusal, members + cast(int, refusal.details["members"])
    if outside:  # A client tells by the count whether an earlier run has detached them all.
        raise DataIdentifierNotFound(outside.message, members=members)


async def sample(tx: Tx, source: Did, target: Did, count: int, author: Author) -> None:
    """Makes, in this cell, a dataset of files that are drawn from beneath `source`."""
    drawn = await collections.draw(await homes.of(tx, source), source, count)
    await collections.create(tx, target, DidKind.DATASET, author)
    await attach(tx, [Attachment(target, drawn, author)])


async def _with_parts(
    tx: Tx, requests: Sequence[Attachment], *, joining: bool = False
) -> dict[Tx, dict[int, Attachment]]:
    """Each cell's share of the requests, by their places. The parents are then in those cells."""
    if not tx.grid.cells:
        return {tx: dict(enumerate(requests))}
    for request in requests:
        collections.check_count(request.children)
    named = ((place, name) for place, one in enumerate(requests) for name in one.children or [one.parent])
    shares: dict[Tx, dict[int, Attachment]] = {}
    changed: dict[int, list[Tx]] = defaultdict(list)
    for there, own in (await homes.split(tx, named, itemgetter(1))).items():
        shares[there] = {
            place: requests[place]._replace(children=requests[place].children and [name for _, name in pairs])
            for place, pairs in groupby(own, itemgetter(0))
        }
    if joining:
        await _hold_links(shares)
    for there, share in shares.items():
        for id_ in await _bring_parents(there, share.values()):
            changed[id_].append(there)
    regrouping.note(tx, set(changed))
    await _keep_readers_out({id_: cells for id_, cells in changed.items() if len(cells) > 1})
    return shares


async def _hold_links(shares: Mapping[Tx, Mapping[int, Attachment]]) -> None:
    """For all cells' shares at once. A request's first member tells whether they are collections."""
    linking, containers = {}, set[Did]()
    for there, own in shares.items():
        firsts = await dids.find_part(there, (name for one in own.values() for name in one.children[:1]))
        if members := {name for name, entry in firsts.items() if entry.kind is not DidKind.FILE}:
            containers.update(one.parent for one in own.values() if members.intersection(one.children[:1]))
            linking[there] = [name for one in own.values() for name in one.children]
    if len(containers) <= collections.MOST_APART:  # Else each cell takes its own gates, or refuses so many.
        await spreading.hold_links(containers, linking)


async def _bring_parents(tx: Tx, requests: Collection[Attachment]) -> set[int]:
    """Returns their ids. A home is not asked about a part that is here already."""
    here, lacking = await dids.find_part(tx, (one.parent for one in requests)), set()
    absent = (one for one in requests if one.parent not in here)
    for home, own in (await homes.split(tx, absent, attrgetter("parent"))).items():
        parents = await dids.find_part(home, (one.parent for one in own))
        for one in own:
            collections.check_parent(parents[one.parent], one.author)
            lacking.add(parents[one.parent].id)
    if lacking:
        await spreading.spread(tx, lacking, tx.grid.cell)
    return lacking | {entry.id for entry in here.values()}


async def _keep_readers_out(changed: Mapping[int, list[Tx]]) -> None:
    """So that none sees half of the change while its cells commit. Homes come first, as in `following`."""
    gates: dict[tuple[bool, int, Tx], list[int]] = defaultdict(list)
    for id_, cells in changed.items():
        for there in cells:
            gates[not parts.is_home(there, id_), there.grid.cell, there].append(id_)
    for (_, _, there), ids in sorted(gates.items()):
        await there.lock(Gate.FOLLOWING, ids)
