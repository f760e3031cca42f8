"""Imports stores, and finds replicas' paths in their URLs."""

import math
import re
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial
from typing import Any
from urllib.parse import urlsplit

from kestrel.client.importing.expressions import Expressions, Renaming
from kestrel.client.importing.fields import STORE_COLUMNS
from kestrel.client.importing.job import Job
from kestrel.client.transport import route
from kestrel.model import read_urls
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.expressions import SWITCHES
from kestrel.model.grid_file import as_text
from kestrel.model.names import check_store_word
from kestrel.model.stores import Store
from kestrel.model.urls import single_slashes

BY_TRANSFERS = "third_party_copy_read"
WEB_SCHEMES = ("davs", "https")
CAPACITY = "MaxSpaceAvailable"
_ADDRESS = ("scheme", "hostname", "port", "prefix")
_SECRET = re.compile(r"secret|password|(?<!space)token|access_key", re.IGNORECASE)  # Every user can read attributes.

Protocol = dict[str, Any]


class StoreImport:
    def __init__(self, job: Job, renames: Mapping[str, str]) -> None:
        """Reads Rucio's stores, and changes nothing unless the new names of their attributes will do."""
        self._job, self._rucio, self._ledger = job, job.rucio, job.ledger
        self._listed = {rse["rse"]: rse for rse in self._rucio.values("/rses/")}
        self._attributes: dict[str, dict[str, str]] = {}
        for name in self._listed:
            with self._ledger.trying(f"store {name}"):
                self._attributes[name] = self._read_attributes(name)
        self._renaming = Renaming(job, renames)
        self._renaming.settle({key for attributes in self._attributes.values() for key in attributes})
        self._roots: dict[str, list[str]] = {}  # By store: what may stand before a replica's path in its URL.
        self._protocols: dict[str, list[Protocol]] = {}
        self._stores: dict[str, Store] = {}  # As they are here, or after a dry run would be.

    def _read_attributes(self, name: str) -> dict[str, str]:
        columns = {key: value for key in STORE_COLUMNS if (value := self._listed[name].get(key)) is not None}
        policies = {f"qos.{policy}": True for policy in self._rucio.get(route("rses", name, "qos_policy"))}
        found = policies | self._rucio.get(route("rses", name, "attr") + "/") | columns
        for key in filter(_SECRET.search, found.keys() - {name}):
            self._ledger.leave("store: attribute that looks like a secret", f"{key} of {name}")
        known = (name, *SWITCHES)
        return {key: as_text(value) for key, value in found.items() if key not in known and not _SECRET.search(key)}

    def run(self) -> Expressions:
        known = self._read_ours()
        for name in self._attributes:
            with self._ledger.trying(f"store {name}"):
                self._import_store(name, known.get(name, {}))
        if not self._job.dry_run:
            self._read_ours()
        return Expressions(self._job, self._renaming, self._stores.values(), self._listed)

    def _read_ours(self) -> dict[str, Any]:
        known = {store["name"]: store for store in self._job.kestrel.get("/v1/stores")}
        self._stores = {
            name: Store(number, name, one["url"], one["type"] == "tape", dict(one["attributes"]))
            for number, (name, one) in enumerate(known.items())
        }
        for rse in self._job.kestrel.get("/rses/"):
            self._note_switches(rse["rse"], rse)
        return known

    def _note_switches(self, name: str, rse: Mapping[str, Any]) -> None:
        if name in self._stores:
            self._stores[name] = replace(self._stores[name], **{own: rse[key] for key, own in SWITCHES.items()})

    def has_store(self, name: str) -> bool:
        return name in self._roots

    def path_at(self, store: str, url: str) -> str | None:
        path = single_slashes(urlsplit(url).path)
        return next((path.removeprefix(root) for root in self._roots[store] if path.startswith(root)), None)

    def path_by_name(self, store: str, did: str) -> str | None:
        """For a store that users may not read: where Rucio's own transfers would look."""
        for protocol in self._protocols[store]:
            if protocol["scheme"] in WEB_SCHEMES and protocol["domains"]["wan"].get(BY_TRANSFERS) is not None:
                question = {"lfn": did, "scheme": protocol["scheme"], "domain": "wan", "operation": BY_TRANSFERS}
                return self.path_at(store, self._rucio.get(route("rses", store, "lfns2pfns"), **question)[did])
        return None

    def _import_store(self, name: str, ours: dict[str, Any]) -> None:
        """A store that Kestrel has already keeps its address and its switches."""
        job, path, url = self._job, route("rses", name), ours.get("url")
        if not url:  # Also if it is refused now, and an operator then adds it.
            job.taken.record(f"store {name}")
        rse, limits = self._rucio.get(path), self._rucio.get(f"{path}/limits")
        recorded = f"store {name}" in job.taken

        def follow(what: str, theirs: str, stated: str, take: Callable[[], object]) -> None:
            if not url:  # What was taken was for a namesake that has been removed.
                job.taken.pop(f"{what} of {name}", None)
            job.follow(f"{what} of {name}", theirs, stated, take, recorded=recorded)

        web = _web_protocol(rse)
        if not (url or web):
            raise UnsupportedOperation(
                "It has no https or davs protocol. Add a store of its name first, or give it one."
            )
        if url is None:
            check_store_word(name)
            job.post(path, {"rse_type": rse["rse_type"]})
            self._stores[name] = Store(len(self._stores), name, "", rse["rse_type"] == "TAPE")
        for old, value in self._attributes[name].items():
            key = self._renaming.key(old)
            stated = self._stores[name].attributes.get(key, "")
            follow(f"attribute {key}", value, stated, partial(self._set_attribute, name, key, value))
        for key, size in limits.items():
            if key == CAPACITY:
                take = partial(job.put, f"{path}/limits", {"name": key, "value": size})
                follow("capacity", str(size), as_text(ours.get("stated_capacity") or ""), take)
            else:
                self._ledger.leave(f"store: limit {key}", name)
        stated_urls = {read_urls.scheme_of(one): one for one in ours.get("read_urls", ())}
        for protocol in self._for_reading(name, rse["protocols"], web, url):
            scheme = protocol["scheme"]
            with self._ledger.trying(f"{scheme} address of {name}"):
                take = partial(self._set_read_address, name, protocol, replacing=scheme in stated_urls)
                follow(f"{scheme} address", _read_url(name, protocol), stated_urls.get(scheme, ""), take)
        if web and not url:
            job.put(path, {switch: rse[switch] for switch in SWITCHES})
            self._note_switches(name, rse)
            job.post(path + route("protocols", web["scheme"]), {key: web[key] for key in _ADDRESS})
        else:
            self._compare_kept(name, rse)
        job.taken.record(f"store {name}")
        self._protocols[name] = rse["protocols"]
        prefixes = [urlsplit(url or "").path, *(protocol["prefix"] for protocol in rse["protocols"])]
        self._roots[name] = sorted((_folder(prefix) for prefix in prefixes if prefix), key=len, reverse=True)
        self._ledger.leave_rest("store", name, self._listed[name] | rse)
        self._ledger.count("stores")
        if not ours.get("exclusive"):
            self._ledger.not_exclusive.append(name)

    def _compare_kept(self, name: str, rse: dict[str, Any]) -> None:
        ours = self._job.kestrel.get(route("rses", name))
        if laxer := [switch for switch in SWITCHES if ours[switch] and not rse[switch]]:
            self._ledger.problems[f"switches of {name}"] = f"Rucio has {' and '.join(laxer)} off, and Kestrel has not."
        if ours["rse_type"] != rse["rse_type"]:
            self._ledger.problems[f"type of {name}"] = (
                f"It is {rse['rse_type']} in Rucio, and {ours['rse_type']} in Kestrel. Change either."
            )

    def _set_attribute(self, name: str, key: str, value: str) -> None:
        check_store_word(key)
        self._job.post(route("rses", name, "attr", key), {"value": value})
        self._stores[name] = replace(self._stores[name], attributes={**self._stores[name].attributes, key: value})

    def _for_reading(
        self, name: str, protocols: list[Protocol], web: Protocol | None, url: str | None
    ) -> list[Protocol]:
        """The preferred one of each scheme in which Kestrel hands out URLs. The others are counted."""
        root, prefixes = (
            _folder(urlsplit(url or "").path),
            {_folder(one["prefix"]) for one in protocols if one["prefix"]},
        )
        # Paths then count from another folder than Rucio's do, so its addresses would lead to no file.
        shifted = root not in prefixes and root.startswith(tuple(prefixes))
        chosen: dict[str, Protocol] = {}
        for protocol in sorted(protocols, key=_rank):
            scheme = protocol["scheme"]
            if scheme in read_urls.SCHEMES and _rank(protocol) < math.inf and scheme not in chosen and not shifted:
                chosen[scheme] = protocol
                if any(rank for use, rank in protocol["domains"]["wan"].items() if use != "read"):
                    self._ledger.leave(f"protocol: {scheme} for more than reading", name)
            elif protocol is not web:
                self._ledger.leave(f"store: protocol {scheme}", name)
                continue
            self._ledger.leave_rest("protocol", f"{scheme} of {name}", protocol)
        return list(chosen.values())

    def _set_read_address(self, name: str, protocol: Protocol, *, replacing: bool) -> None:
        path = route("rses", name, "protocols", protocol["scheme"])
        if replacing and not self._job.dry_run:
            self._job.kestrel.delete(path)
        self._job.post(path, {key: protocol[key] for key in _ADDRESS} | {"prefix": protocol["prefix"] or "/"})


def _folder(prefix: str) -> str:
    return single_slashes(f"/{prefix}/")


def _rank(protocol: Protocol) -> float:
    rank: float = protocol["domains"]["wan"]["read"] or math.inf
    return rank


def _read_url(name: str, protocol: Protocol) -> str:
    url = read_urls.address(protocol["scheme"], protocol["hostname"], protocol["port"], protocol["prefix"] or "/")
    return read_urls.checked(name, [url])[0]


def _web_protocol(rse: dict[str, Any]) -> Protocol | None:
    """The WebDAV address that Rucio prefers for reading."""
    return min((one for one in rse["protocols"] if one["scheme"] in WEB_SCHEMES), key=_rank, default=None)
