"""Imports files with their replicas, and then collections."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any
from uuid import UUID

from kestrel.client import manifest
from kestrel.client.batches import batches
from kestrel.client.importing.accounts import AccountImport
from kestrel.client.importing.descriptions import described_here, import_descriptions
from kestrel.client.importing.job import Job
from kestrel.client.importing.source import did_of, named
from kestrel.client.importing.stores import WEB_SCHEMES, StoreImport
from kestrel.client.transport import route
from kestrel.model.errors import DataIdentifierNotFound, KestrelError
from kestrel.model.names import parse_did

THREADS = 4
BATCH = 500
SMALL_BATCH = 50  # Of collections, each of which takes several calls.

Replica = tuple[str, str]  # A DID and a store.


class DataImport:
    def __init__(self, job: Job, stores: StoreImport, accounts: AccountImport) -> None:
        self._job, self._rucio, self._kestrel, self._ledger = job, job.rucio, job.kestrel, job.ledger
        self._stores, self._accounts = stores, accounts
        self._events: dict[str, int] = {}  # Rucio's totals, by collection.
        self.left_out: set[str] = set()
        self.unseen: list[str] = []  # Collections that Rucio's subscriptions have not looked at yet.

    def run(self, scopes: list[str]) -> None:
        def names(kind: str) -> Iterable[str]:
            for scope in scopes:
                found = self._rucio.values(route("dids", scope, "dids", "search"), type=kind)
                yield from (f"{scope}:{name}" for name in found)

        _in_batches(names("file"), BATCH, self._import_files)
        _in_batches(names("collection"), BATCH, self._create_collections)
        _in_batches(names("collection"), SMALL_BATCH, self._fill_collections)
        _in_batches(() if self._job.dry_run else self._events, SMALL_BATCH, self._compare_events)

    def _described(self, names: list[str], plugin: str = "ALL") -> dict[str, Any]:
        """Without those that were deleted since they were listed."""
        found = self._rucio.values("/dids/bulkmeta", {"dids": list(map(named, names)), "plugin": plugin})
        described = {did_of(one): one for one in found}
        for owner in {one["account"] for one in described.values()}:
            self._accounts.require(owner)
        return described

    def _import_files(self, names: list[str]) -> None:
        for name in names:
            self.left_out.add(name)
            with self._ledger.trying(f"file {name}"):
                parse_did(name)
                self.left_out.remove(name)
        fit = [name for name in names if name not in self.left_out]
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
            if self._job.dry_run:
                verified.update((entry.did, store) for entry in wanted)
                continue
            with self._ledger.trying(f"files of {owner} at {store}"):
                for entry, _, error in manifest.register(self._kestrel, store, wanted, owner, imported=True):
                    if error:
                        self._ledger.problems[f"replica of {entry.did} at {store}"] = error.message
                    else:
                        verified.add((entry.did, store))
        arrived = {did for did, _ in verified}
        for did in files.keys() - arrived:
            self.left_out.add(did)
            self._ledger.problems[f"file {did}"] = "No replica of it could be verified, so it was left out."
        ours = described_here(self._job, list(arrived))
        for did, one in ours.items():
            # Either side may have handed it over. It has the same bytes, so it gets its datasets and rules anyhow.
            if (owner := files[did]["account"]) != one["account"]:
                self._ledger.problems[f"file {did}"] = f"It is {owner}'s in Rucio, and {one['account']}'s in Kestrel."
            if (guid := files[did]["guid"]) and one["guid"] and UUID(guid) != UUID(one["guid"]):
                self._ledger.leave("DID: guid, where Kestrel has another", did)
            if (md5 := files[did]["md5"]) and md5.lower() != one["md5"]:
                self._ledger.leave("DID: md5, where Kestrel has another or none", did)
        import_descriptions(self._job, {did: files[did] for did in arrived}, ours)
        self._ledger.count("replicas", len(verified))
        self._ledger.count("files", len(arrived))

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
            question = {"dids": list(map(named, asked)), "ignore_availability": True, "resolve_archives": False}
            question |= {"domain": "wan", "all_states": True, **schemes}
            for listed in self._rucio.values("/replicas/list", question) if asked else ():
                if not schemes:
                    self._count_unused(listed)
                available = {store for store, state in listed["states"].items() if state == "AVAILABLE"}
                for store in filter(self._stores.has_store, available):
                    found = (self._stores.path_at(store, url) for url in listed["rses"].get(store, ()))
                    paths[did_of(listed), store] = paths.get((did_of(listed), store)) or next(filter(None, found), None)
            asked = list({did for (did, _), path in paths.items() if not path})
        for (did, store), path in paths.items():
            if not path:
                with self._ledger.trying(f"replica of {did} at {store}"):
                    paths[did, store] = self._stores.path_by_name(store, did)
        return paths

    def _count_unused(self, listed: dict[str, Any]) -> None:
        self._ledger.leave_rest("replica", did_of(listed), listed)
        for store, state in listed["states"].items():
            if state != "AVAILABLE":
                self._ledger.leave(f"replica that is {state}", f"{did_of(listed)} at {store}")
            elif not self._stores.has_store(store):
                self._ledger.leave("replica at a store that was not imported", f"{did_of(listed)} at {store}")

    def _create_collections(self, names: list[str]) -> None:
        theirs = self._described(names)
        wanted = [
            {"did": did, "kind": one["did_type"].lower(), "account": one["account"], "monotonic": one["monotonic"]}
            for did, one in theirs.items()
        ]
        refused = self._foresee(theirs) if self._job.dry_run else self._create(wanted)
        for did, reason in refused.items():
            self.left_out.add(did)
            self._ledger.problems[f"collection {did}"] = reason
            del theirs[did]
        import_descriptions(self._job, theirs, described_here(self._job, list(theirs)))
        self._events |= {did: one["events"] for did, one in theirs.items() if one.get("events")}
        self.unseen += [did for did, one in theirs.items() if one.get("is_new") and not one.get("hidden")]
        self._ledger.count("collections", len(theirs))

    def _create(self, wanted: list[dict[str, Any]]) -> dict[str, str]:
        answers = self._kestrel.post("/v1/import/collections", wanted)
        return {one["did"]: one["error"]["ExceptionMessage"] for one in answers if one["error"]}

    def _foresee(self, theirs: dict[str, Any]) -> dict[str, str]:
        refused = {}
        for did in theirs:
            try:
                parse_did(did)
            except KestrelError as refusal:
                refused[did] = refusal.message
        for did, one in described_here(self._job, list(theirs.keys() - refused.keys())).items():
            if any(one[key] != theirs[did][key] for key in ("did_type", "account")):
                refused[did] = f"The name is taken by a {one['did_type'].lower()} of {one['account']}."
        return refused

    def _fill_collections(self, names: list[str]) -> None:
        """One that lacks a member stays open, so that a later import can complete it."""
        described = self._described(names, "DID_COLUMN")
        self._follow_closings({did: one["is_open"] for did, one in described.items() if did not in self.left_out})
        for did in described.keys() - self.left_out:
            with self._ledger.trying(f"members of {did}"):
                members = []
                for one in self._rucio.values(route("dids", *named(did).values(), "dids")):
                    members.append(did_of(one))
                    self._ledger.leave_rest("member", did, one)
                present = [member for member in members if member not in self.left_out]
                present, detached = self._without_detached(did, present)
                if not self._job.dry_run:
                    self._kestrel.attach(did, present)
                self._ledger.count("memberships", len(present))
                if len(present) < len(members):
                    lacking = f"{len(members) - len(present):,} of its {len(members):,} members"
                    why = f" Some were detached in Kestrel, such as {min(detached)}." if detached else ""
                    self._ledger.problems[f"members of {did}"] = f"It lacks {lacking}, and was left open.{why}"
                elif not described[did]["is_open"] and not self._job.dry_run:
                    self._kestrel.close_dataset(did)

    def _follow_closings(self, open_in_rucio: dict[str, bool]) -> None:
        """Notes those that are about to be closed, and opens again only what an import has closed."""
        taken, notes = self._job.taken, {}
        for did, ours in described_here(self._job, list(open_in_rucio)).items():
            thing = f"state of {did}"
            if not open_in_rucio[did]:
                if ours["is_open"]:
                    notes[thing] = "closed"
            elif taken.get(thing):
                with self._ledger.trying(thing):
                    self._job.put(route("dids", *named(did).values(), "status"), {"open": True})
                    notes[thing] = ""
            elif not ours["is_open"]:
                self._ledger.problems[thing] = "It is open in Rucio, and closed in Kestrel. Change either."
        taken.note(notes)

    def _compare_events(self, names: list[str]) -> None:
        for did, one in described_here(self._job, names).items():
            if one["events"] != self._events[did]:
                self._ledger.leave("DID: events, where its files add up to another number", did)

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
