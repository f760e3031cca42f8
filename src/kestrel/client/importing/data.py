"""Imports files with their replicas, then collections, then rules, which so find their copies in place."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from kestrel.client import Client, manifest
from kestrel.client.batches import batches
from kestrel.client.importing.grid import WEB_SCHEMES, GridImport
from kestrel.client.importing.ledger import Ledger
from kestrel.client.importing.rules import RuleImport
from kestrel.client.importing.source import Rucio, did_of
from kestrel.client.transport import route
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.names import Did, parse_did

THREADS = 4
BATCH = 500
SMALL_BATCH = 50  # Of collections, each of which takes several calls.

Replica = tuple[str, str]  # A DID and a store.


def import_rucio(rucio: Rucio, kestrel: Client, ledger: Ledger) -> None:
    rucio.get("/scopes/")  # A wrong password must not pause anything.
    kestrel.post("/v1/import/pause", {"finished": False})
    grid = GridImport(rucio, kestrel, ledger)
    left_out = DataImport(rucio, kestrel, ledger, grid).run(grid.run())
    RuleImport(rucio, kestrel, ledger, grid).run(left_out)
    grid.taken.note_complete()
    kestrel.post("/v1/import/pause", {"finished": True})


class DataImport:
    def __init__(self, rucio: Rucio, kestrel: Client, ledger: Ledger, grid: GridImport) -> None:
        self._rucio, self._kestrel, self._ledger, self._grid = rucio, kestrel, ledger, grid
        self._left_out: set[str] = set()

    def run(self, scopes: list[str]) -> set[str]:
        """Returns the names that were left out."""

        def names(kind: str) -> Iterable[str]:
            for scope in scopes:
                found = self._rucio.values(route("dids", scope, "dids", "search"), type=kind)
                yield from (f"{scope}:{name}" for name in found)

        _in_batches(names("file"), BATCH, self._import_files)
        _in_batches(names("collection"), BATCH, self._create_collections)
        _in_batches(names("collection"), SMALL_BATCH, self._fill_collections)
        return self._left_out

    def _described(self, names: list[str]) -> dict[str, Any]:
        """Without those that were deleted since they were listed."""
        found = self._rucio.values("/dids/bulkmeta", {"dids": list(map(_named, names)), "plugin": "DID_COLUMN"})
        described = {did_of(one): one for one in found}
        for owner in {one["account"] for one in described.values()}:
            self._grid.require_account(owner)
        return described

    def _import_files(self, names: list[str]) -> None:
        for name in names:
            self._left_out.add(name)
            with self._ledger.trying(f"file {name}"):
                parse_did(name)
                self._left_out.remove(name)
        fit = [name for name in names if name not in self._left_out]
        if not fit or not (files := self._described(fit)):
            return
        theirs, entries = self._replicas_of(files), defaultdict(list)
        verified = self._listed_already(files) & theirs.keys()
        for (did, store), path in theirs.items():
            if (did, store) in verified:
                continue
            if path and (file := files[did])["adler32"]:
                entry = manifest.Entry(did, path, file["bytes"], file["adler32"], file["md5"], file["guid"])
                entries[store, file["account"]].append(entry)
            else:
                self._ledger.problems[f"replica of {did} at {store}"] = "It has no adler32, or no URL at the store."
        for (store, owner), wanted in entries.items():
            with self._ledger.trying(f"files of {owner} at {store}"):
                for entry, _, error in manifest.register(self._kestrel, store, wanted, owner, imported=True):
                    if error:
                        self._ledger.problems[f"replica of {entry.did} at {store}"] = error.message
                    else:
                        verified.add((entry.did, store))
        arrived = {did for did, _ in verified}
        for did in files.keys() - arrived:
            self._left_out.add(did)
            self._ledger.problems[f"file {did}"] = "No replica of it could be verified, so it was left out."
        self._compare_owners({did: files[did]["account"] for did in arrived})
        self._ledger.count("replicas", len(verified))
        self._ledger.count("files", len(arrived))

    def _compare_owners(self, theirs: dict[str, str]) -> None:
        """Either side may have handed a file over. It has the same bytes, so it gets its datasets and rules anyhow."""
        question = {"dids": list(map(_named, theirs)), "plugin": "DID_COLUMN"}
        with suppress(DataIdentifierNotFound):
            for ours in self._kestrel.stream("POST", "/dids/bulkmeta", question) if theirs else ():
                if (owner := theirs[did := did_of(ours)]) != ours["account"]:
                    self._ledger.problems[f"file {did}"] = (
                        f"It is {owner}'s in Rucio, and {ours['account']}'s in Kestrel."
                    )

    def _listed_already(self, files: dict[str, Any]) -> set[Replica]:
        """Under whatever path: a rule may have had both Kestrel and Rucio make a copy there."""
        found = set()
        with suppress(DataIdentifierNotFound):
            for ours in self._kestrel.replicas(*files, all_states=True):
                theirs = files.get(ours.did)
                if theirs and (ours.bytes, ours.adler32) == (
                    theirs["bytes"],
                    (theirs["adler32"] or "").lower().zfill(8),
                ):
                    found |= {(ours.did, store) for store, state in ours.states.items() if state == "AVAILABLE"}
        return found

    def _replicas_of(self, files: dict[str, Any]) -> dict[Replica, str | None]:
        """The path of each that is available in Rucio, at a store that was imported."""
        paths: dict[Replica, str | None] = {}
        asked = list(files)
        # Rucio gives the URL that it prefers for reading, which may be srm's, and none where users may not read.
        for schemes in ({}, {"schemes": WEB_SCHEMES}):
            question = {"dids": list(map(_named, asked)), "ignore_availability": True, "resolve_archives": False}
            for listed in self._rucio.values("/replicas/list", question | {"domain": "wan"} | schemes) if asked else ():
                available = {store for store, state in listed["states"].items() if state == "AVAILABLE"}
                for store in filter(self._grid.has_store, available | listed["rses"].keys()):
                    found = (self._grid.path_at(store, url) for url in listed["rses"].get(store, ()))
                    paths[did_of(listed), store] = paths.get((did_of(listed), store)) or next(filter(None, found), None)
            asked = list({did for (did, _), path in paths.items() if not path})
        for (did, store), path in paths.items():
            if not path:
                with self._ledger.trying(f"replica of {did} at {store}"):
                    paths[did, store] = self._grid.path_by_name(store, did)
        return paths

    def _create_collections(self, names: list[str]) -> None:
        wanted = [
            {"did": did, "kind": one["did_type"].lower(), "account": one["account"], "monotonic": one["monotonic"]}
            for did, one in self._described(names).items()
        ]
        refused = [one for one in self._kestrel.post("/v1/import/collections", wanted) if one["error"]]
        for one in refused:
            self._left_out.add(one["did"])
            self._ledger.problems[f"collection {one['did']}"] = one["error"]["ExceptionMessage"]
        self._ledger.count("collections", len(wanted) - len(refused))

    def _fill_collections(self, names: list[str]) -> None:
        """One that lacks a member stays open, so that a later import can complete it."""
        described = self._described(names)
        for did in described.keys() - self._left_out:
            with self._ledger.trying(f"members of {did}"):
                members = [did_of(one) for one in self._rucio.values(route("dids", *_named(did).values(), "dids"))]
                present = [member for member in members if member not in self._left_out]
                present, detached = self._without_detached(did, present)
                self._kestrel.attach(did, present)
                self._ledger.count("memberships", len(present))
                if len(present) < len(members):
                    lacking = f"{len(members) - len(present):,} of its {len(members):,} members"
                    why = f" Some were detached in Kestrel, such as {min(detached)}." if detached else ""
                    self._ledger.problems[f"members of {did}"] = f"It lacks {lacking}, and was left open.{why}"
                elif not described[did]["is_open"]:
                    self._kestrel.close_dataset(did)

    def _without_detached(self, parent: str, members: list[str]) -> tuple[list[str], set[str]]:
        detached = set()
        for some in batches(members, BATCH):
            detached.update(self._kestrel.post("/v1/import/detached", {"parent": parent, "members": some}))
        return [member for member in members if member not in detached], detached


def _in_batches(names: Iterable[str], size: int, work: Callable[[list[str]], None]) -> None:
    running: deque[Future[None]] = deque()
    with ThreadPoolExecutor(THREADS) as pool:
        for batch in batches(names, size):
            running.append(pool.submit(work, batch))
            if len(running) >= THREADS:
                running.popleft().result()
        for future in running:
            future.result()


def _named(did: str) -> dict[str, str]:
    return Did(*did.split(":", 1))._asdict()
