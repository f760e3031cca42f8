"""DIRAC's view of the names as a tree of folders: the last is a dataset, and those above it are containers."""

from collections import defaultdict
from contextlib import suppress
from itertools import pairwise
from typing import Annotated, Any

from kestrel.api.batching.merging import for_each, without_refusals
from kestrel.api.batching.subjects import ENTRIES, PARENTS
from kestrel.api.call import Call
from kestrel.api.inputs import MANY
from kestrel.api.routes.copies.rucio_uploads import Registration, RucioFile, add_replicas
from kestrel.api.routes.copies.uploads import Size
from kestrel.api.routes.names.dids import Attachments, Collection, NamedMembers, add_collection, attach_to_many
from kestrel.api.routes.names.members import NewMember
from kestrel.api.routes.policy.rules import RucioRules, add_rucio_rules
from kestrel.api.rucio_forms import Named
from kestrel.api.rules.rule_forms import RucioRule
from kestrel.api.table import FILES_A_RULE, Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import uploads
from kestrel.catalogue.names.dids import Entry
from kestrel.model.errors import (
    DataIdentifierAlreadyExists,
    DataIdentifierNotFound,
    DuplicateRule,
    InvalidObject,
    UnsupportedOperation,
)
from kestrel.model.files import DidKind
from kestrel.model.names import Did, checked_did
from kestrel.model.rules import Grouping

ANYWHERE = RucioRule(copies=1, rse_expression="ANY=true", grouping=Grouping.NONE)  # Each new dataset's, as in Rucio.


class LogicalFile(Input):
    lfn: str
    rse: str
    bytes: Size
    adler32: str
    guid: str | None = None
    pfn: str | None = None
    meta: dict[str, Any] | None = None


class LogicalFiles(Input):
    lfns: Annotated[list[LogicalFile], MANY]
    ignore_availability: bool = False
    parents_metadata: dict[str, dict[str, Any]] | None = None  # By path, for the folders that this call makes.


def _lineage(lfn: str) -> list[Did]:
    """The file, and each folder above it. A path's scope is its second part, or its only one."""
    empty, *parts = lfn.split("/")
    if empty or len(parts) < 3 or not all(parts):
        raise InvalidObject(f"{lfn[:300]!r} is not a path such as /VO/SCOPE/FOLDER/FILE.")
    return [checked_did(parts[min(depth, 2) - 1], "/" + "/".join(parts[:depth])) for depth in range(len(parts), 0, -1)]


@route(
    "POST",
    "/dirac/addfiles",
    Who.OWNER,
    status=201,
    adds=lambda body: (1 + FILES_A_RULE) * len(body.lfns),
)
async def add_logical_files(call: Call, body: LogicalFiles) -> None:
    """Registers each file, with a rule at its store, and makes its folders. A repeat finishes what a failure left."""
    with call.leading_up():
        await _meet_other_tries(call)
        await _add(call, body)
    await _meet_other_tries(call)


async def _meet_other_tries(call: Call) -> None:
    """In cell 0, since the steps of each may lie in any cells."""
    if call.numbered_try:
        await call.write(Tx.flush)


async def _add(call: Call, body: LogicalFiles) -> None:
    lineages = [_lineage(file.lfn) for file in body.lfns]
    kinds = {line[1]: DidKind.DATASET for line in lineages}
    for folder in (folder for line in lineages for folder in line[2:]):
        if kinds.setdefault(folder, DidKind.CONTAINER) is not DidKind.CONTAINER:
            raise UnsupportedOperation(f"{folder.name} cannot hold both files and folders.")
    missing = await _missing(call, kinds)
    if any(kinds[folder] is DidKind.DATASET for folder in missing):
        (await call.current_grid()).index.checked(ANYWHERE.rse_expression)
    by_store: dict[str, list[RucioFile]] = defaultdict(list)
    for file, (did, *_) in zip(body.lfns, lineages, strict=True):
        meta = (file.meta or {}) | ({"guid": file.guid} if file.guid else {})
        by_store[file.rse].append(RucioFile(*did, file.bytes, file.adler32, meta=meta, pfn=file.pfn))
    for store in () if body.ignore_availability else by_store:
        uploads.require_writable(await call.store(store), call.grid)
    for store, files in by_store.items():
        await add_replicas(call, Registration(store, files))
        await _keep_at(call, store, [Named(one.scope, one.name) for one in files], body.ignore_availability)
    parents = {child: parent for line in lineages for child, parent in pairwise(line)}
    for folder in sorted(missing, key=lambda folder: len(folder.name)):
        await _make(call, folder, kinds[folder], (body.parents_metadata or {}).get(folder.name))
    await _attach(call, parents)


async def _missing(call: Call, kinds: dict[Did, DidKind]) -> list[Did]:
    found = dict(zip(kinds, await ENTRIES.each(call, kinds), strict=True))
    for entry in without_refusals(one for one in found.values() if not isinstance(one, DataIdentifierNotFound)):
        if entry.kind is not kinds[entry.did]:
            raise UnsupportedOperation(f"{entry.did} is a {entry.kind}, and would have to be a {kinds[entry.did]}.")
    return [folder for folder, entry in found.items() if not isinstance(entry, Entry)]


async def _keep_at(call: Call, store: str, files: list[Named], ignore_availability: bool) -> None:
    try:
        rules = RucioRules(copies=1, rse_expression=store, dids=files, ignore_availability=ignore_availability)
        await add_rucio_rules(call, rules)
    except DuplicateRule:
        if len(files) > 1:
            await for_each(call, lambda one: _keep_at(call, store, [one], ignore_availability), files)


async def _make(call: Call, folder: Did, kind: DidKind, meta: dict[str, Any] | None) -> None:
    dataset = kind is DidKind.DATASET
    wanted = Collection(type="DATASET" if dataset else "CONTAINER", meta=meta, rules=[ANYWHERE] * dataset)
    with suppress(DataIdentifierAlreadyExists):  # Another job was quicker.
        await add_collection(call, *folder, wanted)


async def _attach(call: Call, parents: dict[Did, Did]) -> None:
    """Only what is not attached yet, since the upper folders are mostly another account's."""
    names = list({*parents, *parents.values()})
    ids = {entry.did: entry.id for entry in without_refusals(await ENTRIES.each(call, names))}
    members: dict[Did, list[NewMember]] = defaultdict(list)
    above = await PARENTS.together(call, [ids[child] for child in parents]) if parents else []
    for (child, parent), has in zip(parents.items(), above, strict=True):
        if ids[parent] not in has:
            members[parent].append(NewMember(*child))
    for parent, own in members.items():
        await attach_to_many(call, Attachments([NamedMembers(own, scope=parent.scope, name=parent.name)], True))
