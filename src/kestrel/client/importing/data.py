"""Imports files with their replicas, then collections, then rules, which so find their copies in place."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime
from typing import Any

from kestrel.client import Client, manifest
from kestrel.client.batches import batches
from kestrel.client.importing.grid import GridImport
from kestrel.client.importing.ledger import Ledger
from kestrel.client.importing.source import Rucio
from kestrel.client.transport import route
from kestrel.model.names import Did

THREADS = 4
BATCH = 500
SMALL_BATCH = 50  # Of collections, each of which takes several calls.
SAME_TIME = timedelta(minutes=1)


def import_rucio(rucio: Rucio, kestrel: Client, ledger: Ledger) -> None:
    rucio.get("/scopes/")  # A wrong password must not pause anything.
    kestrel.post("/v1/import/pause", {"finished": False})
    grid = GridImport(rucio, kestrel, ledger)
    DataImport(rucio, kestrel, ledger, grid).run(grid.run())
    kestrel.post("/v1/import/pause", {"finished": True})
    ledger.close()


class DataImport:
    def __init__(self, rucio: Rucio, kestrel: Client, ledger: Ledger, grid: GridImport) -> None:
        self._rucio, self._kestrel, self._ledger, self._grid = rucio, kestrel, ledger, grid
        self._left_out: set[str] = set()

    def run(self, scopes: list[str]) -> None:
        def names(kind: str) -> Iterable[str]:
            for scope in scopes:
                found = self._rucio.values(route("dids", scope, "dids", "search"), type=kind)
                yield from (f"{scope}:{name}" for name in found)

        self._in_batches("files", names("file"), BATCH, self._import_files)
        self._in_batches("collections", names("collection"), BATCH, self._create_collections)
        self._in_batches("memberships", names("collection"), SMALL_BATCH, self._fill_collections)
        ends = {rule.id: rule.expires_at for rule in self._kestrel.rules() if rule.expires_at and not rule.locked}
        for batch in batches(self._rucio.values("/rules/"), BATCH):
            self._import_rules(batch)
            for rule in batch:
                if rule["id"] in ends:
                    self._prolong(rule, ends[rule["id"]])

    def _in_batches(self, step: str, names: Iterable[str], size: int, work: Callable[[list[str]], bool]) -> None:
        running: deque[Future[None]] = deque()
        with ThreadPoolExecutor(THREADS) as pool:
            for batch in batches(names, size):
                running.append(pool.submit(self._ledger.once, step, batch, work))
                if len(running) >= THREADS:
                    running.popleft().result()
            for future in running:
                future.result()

    def _described(self, names: list[str]) -> dict[str, Any]:
        """Without those that were deleted since they were listed."""
        found = self._rucio.values("/dids/bulkmeta", {"dids": list(map(_named, names)), "plugin": "DID_COLUMN"})
        described = {_did(one): one for one in found}
        for owner in {one["account"] for one in described.values()}:
            self._grid.require_account(owner)
        return described

    def _import_files(self, names: list[str]) -> bool:
        files = self._described(names)
        entries, well = self._replicas_of(files) if files else ({}, True)
        verified = set()
        for (store, owner), wanted in entries.items():
            with self._ledger.trying(f"files of {owner} at {store}"):
                for entry, _, error in manifest.register(self._kestrel, store, wanted, owner):
                    if error:
                        self._ledger.problems[f"replica of {entry.did} at {store}"] = error.message
                    else:
                        verified.add((entry.did, store))
        arrived = {did for did, _ in verified}
        for did in files.keys() - arrived:
            self._left_out.add(did)
            self._ledger.problems[f"file {did}"] = "No replica of it could be verified, so it was left out."
        self._ledger.count("replicas", len(verified))
        self._ledger.count("files", len(arrived))
        return well and len(arrived) == len(files) and len(verified) == sum(map(len, entries.values()))

    def _replicas_of(self, files: dict[str, Any]) -> tuple[dict[tuple[str, str], list[manifest.Entry]], bool]:
        """By store and owner, and whether that is all of them."""
        entries, well = defaultdict(list), True
        question = {"dids": list(map(_named, files)), "ignore_availability": True, "resolve_archives": False}
        for listed in self._rucio.values("/replicas/list", question | {"domain": "wan"}):
            did, file = _did(listed), files[_did(listed)]
            for store, urls in listed["rses"].items():
                paths = (self._grid.path_at(store, url) for url in urls if self._grid.has_store(store))
                if (path := next(filter(None, paths), None)) and file["adler32"]:
                    entry = manifest.Entry(did, path, file["bytes"], file["adler32"], file["md5"], file["guid"])
                    entries[store, file["account"]].append(entry)
                elif self._grid.has_store(store):
                    self._ledger.problems[f"replica of {did} at {store}"] = "It has no adler32, or no URL at the store."
                    well = False
                else:
                    well = False
        return entries, well

    def _create_collections(self, names: list[str]) -> bool:
        wanted = [
            {"did": did, "kind": one["did_type"].lower(), "account": one["account"], "monotonic": one["monotonic"]}
            for did, one in self._described(names).items()
        ]
        refused = [one for one in self._kestrel.post("/v1/import/collections", wanted) if one["error"]]
        for one in refused:
            self._left_out.add(one["did"])
            self._ledger.problems[f"collection {one['did']}"] = one["error"]["ExceptionMessage"]
        self._ledger.count("collections", len(wanted) - len(refused))
        return not refused

    def _fill_collections(self, names: list[str]) -> bool:
        """One that lacks a member stays open, so that a later import can complete it."""
        described = self._described(names)
        for did in described.keys() - self._left_out:
            with self._ledger.trying(f"members of {did}"):
                members = [_did(one) for one in self._rucio.values(route("dids", *_named(did).values(), "dids"))]
                present = [member for member in members if member not in self._left_out]
                self._kestrel.attach(did, present)
                self._ledger.count("memberships", len(present))
                if len(present) < len(members):
                    lacking = f"{len(members) - len(present):,} of its {len(members):,} members"
                    self._ledger.problems[f"members of {did}"] = f"It lacks {lacking}, and was left open."
                elif not described[did]["is_open"]:
                    self._kestrel.close_dataset(did)
        return not any(did in self._left_out or f"members of {did}" in self._ledger.problems for did in described)

    def _import_rules(self, found: list[Any]) -> None:
        rules = []
        for rule in found:
            self._grid.require_account(rule["account"])
            if rule["state"] == "WAITING_APPROVAL":
                self._ledger.problems[f"rule {rule['id']}"] = "It is waiting for approval, so it was left out."
            elif f"account {rule['account']}" in self._ledger.problems:
                self._ledger.problems[f"rule {rule['id']}"] = f"Its account {rule['account']} was not imported."
            else:
                rules.append(rule)
        answers = self._kestrel.call("POST", "/v1/rules", {"rules": list(map(_request, rules))}, timeout=300)
        for rule, answer in zip(rules, answers, strict=True):
            # An earlier run has used the id, when the rule had longer to live.
            if answer["error"] and answer["error"]["ExceptionClass"] not in ("DuplicateRule", "Duplicate"):
                self._ledger.problems[f"rule {rule['id']}"] = answer["error"]["ExceptionMessage"]
            else:
                self._ledger.count("rules")

    def _prolong(self, rule: dict[str, Any], ends: datetime) -> None:
        """A rule that an earlier run imported may since have been extended or locked."""
        if rule["locked"] or not rule["expires_at"] or parsedate_to_datetime(rule["expires_at"]) > ends + SAME_TIME:
            with self._ledger.trying(f"rule {rule['id']}"):
                change = {key: _request(rule)[key] for key in ("lifetime", "locked")}
                self._kestrel.put(route("v1", "rules", rule["id"]), change)


def _request(rule: dict[str, Any]) -> dict[str, object]:
    left = parsedate_to_datetime(rule["expires_at"]) - datetime.now(UTC) if rule["expires_at"] else None
    return {
        **{key: rule[key] for key in ("id", "account", "copies", "grouping", "weight", "locked")},
        **{key: rule[key] for key in ("activity", "priority") if rule[key]},
        "did": _did(rule),
        "where": rule["rse_expression"],
        "source": rule["source_replica_expression"],
        "purge": bool(rule["purge_replicas"]),
        "comment": rule["comments"],
        "lifetime": None if left is None else f"{max(0, left.total_seconds()):.0f}s",
    }


def _did(record: dict[str, Any]) -> str:
    return str(Did(record["scope"], record["name"]))


def _named(did: str) -> dict[str, str]:
    return Did(*did.split(":", 1))._asdict()
