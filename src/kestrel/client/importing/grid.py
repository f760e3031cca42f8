"""Imports stores, accounts, limits and scopes."""

import math
import re
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any
from urllib.parse import urlsplit

from kestrel.client.importing.ledger import Ledger
from kestrel.client.importing.source import Rucio
from kestrel.client.importing.taken import UNRECORDED, Taken
from kestrel.client.transport import Transport, route
from kestrel.model.errors import AccountNotFound, Duplicate, UnsupportedOperation
from kestrel.model.grid_file import Scalar, as_text
from kestrel.model.urls import single_slashes

SWITCHES = ("availability_read", "availability_write", "availability_delete")
BY_TRANSFERS = "third_party_copy_read"
WEB_SCHEMES = ("davs", "https")
_SECRET = re.compile(r"secret|password|(?<!space)token|access_key", re.IGNORECASE)  # Every user can read attributes.


class GridImport:
    def __init__(self, rucio: Rucio, kestrel: Transport, ledger: Ledger) -> None:
        self._rucio, self._kestrel, self._ledger = rucio, kestrel, ledger
        self._accounts: set[str] = set()
        self._adding_account = threading.Lock()
        self._roots: dict[str, list[str]] = {}  # By store: what may stand before a replica's path in its URL.
        self._protocols: dict[str, list[dict[str, Any]]] = {}
        self.taken = Taken(kestrel)

    def run(self) -> list[str]:
        """Returns the scopes."""
        known = {store["name"]: store for store in self._kestrel.get("/v1/stores")}
        for name in [rse["rse"] for rse in self._rucio.values("/rses/")]:
            with self._ledger.trying(f"store {name}"):
                self._import_store(name, known.get(name, {}).get("url"), known.get(name, {}).get("attributes", {}))
        for account in self._rucio.values("/accounts/"):
            self.require_account(account["account"])
        scopes, owners = [], {one["scope"]: one["account"] for one in self._kestrel.get("/scopes/owner")}
        for scope in self._rucio.get("/scopes/owner/"):
            with self._ledger.trying(f"scope {scope['scope']}"):
                self.require_account(scope["account"])
                with suppress(Duplicate):
                    self._kestrel.post(route("accounts", scope["account"], "scopes", scope["scope"]))
                scopes.append(scope["scope"])
                if (ours := owners.get(scope["scope"], scope["account"])) != scope["account"]:
                    raise UnsupportedOperation(f"It is {scope['account']}'s in Rucio, and {ours}'s in Kestrel.")
                self._ledger.count("scopes")
        self._follow_unlisted_accounts()
        return scopes

    def _follow_unlisted_accounts(self) -> None:
        """An imported account that owns nothing is named nowhere in Rucio once it is suspended."""
        for name in [one["account"] for one in self._kestrel.stream("GET", "/accounts") if one["status"] == "ACTIVE"]:
            if name not in self._accounts and (f"status of {name}" in self.taken or self.taken.get(UNRECORDED)):
                with self._ledger.trying(f"account {name}"), suppress(AccountNotFound):
                    if self._rucio.get(route("accounts", name))["status"] != "ACTIVE":
                        self._follow_status(name, "SUSPENDED", new=False)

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

    def _import_store(self, name: str, url: str | None, stated: dict[str, str]) -> None:
        """A store that Kestrel has already keeps its address and its switches."""
        rse = self._rucio.get(route("rses", name))
        if url is None:
            _web_protocol(rse)
            self._kestrel.post(route("rses", name), {"rse_type": rse["rse_type"]})
        for key, value in self._rucio.get(route("rses", name, "attr") + "/").items():
            if key != name and not _SECRET.search(key):
                thing = f"attribute {key} of {name}"
                if not url:  # What was taken was for a namesake that has been removed.
                    self.taken.pop(thing, None)
                take = partial(self._kestrel.post, route("rses", name, "attr", key), {"value": value})
                self._follow(thing, as_text(value), stated.get(key), take, new=not url)
        if not url:
            protocol = _web_protocol(rse)
            self._kestrel.put(route("rses", name), {switch: rse[switch] for switch in SWITCHES})
            self._kestrel.post(route("rses", name, "protocols", protocol["scheme"]), protocol)
        ours = self._kestrel.get(route("rses", name))
        if laxer := [switch for switch in SWITCHES if ours[switch] and not rse[switch]]:
            self._ledger.problems[f"switches of {name}"] = f"Rucio has {' and '.join(laxer)} off, and Kestrel has not."
        self._protocols[name] = rse["protocols"]
        prefixes = [urlsplit(url or "").path, *(protocol["prefix"] for protocol in rse["protocols"])]
        roots = [single_slashes(f"/{prefix}/") for prefix in prefixes if prefix]
        self._roots[name] = sorted(roots, key=len, reverse=True)
        self._ledger.count("stores")

    def _follow(self, thing: str, theirs: str, ours: str | None, take: Callable[[], object], *, new: bool) -> None:
        """Takes Rucio's value only if ours is still what an import last took."""
        with self._ledger.trying(thing):
            if not new:
                self.taken.presume(thing, theirs)
            if ours not in (theirs, self.taken.get(thing)):
                raise UnsupportedOperation(
                    f"It is {theirs} in Rucio, and {ours or 'not set'} in Kestrel. Change either."
                )
            if ours != theirs:
                take()
            self.taken.note({thing: theirs})

    def require_account(self, name: str) -> None:
        """Rucio lists only active accounts, and the others may still own something."""
        with self._adding_account:
            if name not in self._accounts:
                self._accounts.add(name)
                with self._ledger.trying(f"account {name}"):
                    self._import_account(name)

    def _import_account(self, name: str) -> None:
        path = route("accounts", name)
        account = self._rucio.get(path)
        new, recorded = False, self._is_recorded(name)
        with suppress(Duplicate):
            self._kestrel.post(path, {"type": account["account_type"], "email": account["email"]})
            new = True
        self._ledger.count("accounts")
        self._follow_status(name, "ACTIVE" if account["status"] == "ACTIVE" else "SUSPENDED", new=recorded)
        if account["status"] != "ACTIVE":  # Rucio tells nothing more of such an account.
            return
        stated = {one["key"]: _label(one["value"]) for one in self._kestrel.get(f"{path}/attr")}
        for attribute in self._rucio.get(f"{path}/attr/"):
            key, value = attribute["key"], attribute["value"]
            take = partial(self._kestrel.post, path + route("attr", key), {"value": value})
            if key != "admin":
                self._follow(f"attribute {key} of account {name}", _label(value), stated.get(key), take, new=recorded)
            elif new:
                take()
            elif str(value).lower() in ("true", "1") and not self._kestrel.get(path)["admin"]:
                # The right may have been taken away here since an earlier run.
                self._ledger.problems[f"rights of {name}"] = "It is an administrator in Rucio, and not in Kestrel."
        theirs = {one["identity"] for one in self._rucio.values(f"{path}/identities") if one["type"] == "OIDC"}
        for identity in sorted(theirs - {one["identity"] for one in self._kestrel.get(f"{path}/identities")}):
            with self._ledger.trying(f"identity {identity} of {name}"):
                if not new:  # It may have been removed here since an earlier run.
                    raise UnsupportedOperation(
                        "It is a member in Rucio, and not in Kestrel. Add it, or remove it there."
                    )
                self._kestrel.post(f"{path}/identities", {"identity": identity, "authtype": "OIDC"})
        limits = self._rucio.get(f"{path}/limits/local")
        for expression, limit in self._rucio.get(f"{path}/limits/global").items():
            limits[expression] = min(limit["limit"], limits.get(expression, math.inf))
        ours = {one["expression"]: one["limit"] for one in self._kestrel.get("/v1/quotas", account=name)}
        for expression, size in limits.items():
            limit = ours.get(expression, -1)
            thing = f"limit of {name} on {expression}"
            theirs_in_words = "unlimited" if size == math.inf else f"{int(size)} bytes"
            if limit is not None and limit <= size:  # An operator may have raised it.
                body = {"bytes": -1 if size == math.inf else int(size)}
                take = partial(self._kestrel.post, path + route("limits", "global", expression), body)
                ours_in_words = None if limit < 0 else f"{limit} bytes"
                self._follow(thing, theirs_in_words, ours_in_words, take, new=recorded)
            elif not recorded:
                self.taken.presume(thing, theirs_in_words)
            self._ledger.count("limits")

    def _is_recorded(self, name: str) -> bool:
        """Whether the account is newer than an import that kept no values. That is noted before it is made."""
        if self.taken.get(UNRECORDED):
            try:
                self._kestrel.get(route("accounts", name))
            except AccountNotFound:
                self.taken.note({f"account {name}": "added"})
        return f"account {name}" in self.taken

    def _follow_status(self, name: str, theirs: str, *, new: bool) -> None:
        """Takes each of Rucio's suspensions once. It lifts none, since an operator may want it here too."""
        thing, path = f"status of {name}", route("accounts", name)
        ours = self._kestrel.get(path)["status"]
        if not new:
            self.taken.presume(thing, theirs)
        if ours == theirs:
            self.taken.note({thing: theirs})
        elif ours == self.taken.get(thing, "ACTIVE") == "ACTIVE":
            self._kestrel.put(path, {"status": theirs})
            self.taken.note({thing: theirs})
        else:
            self._ledger.problems[thing] = f"It is {theirs} in Rucio, and {ours} in Kestrel. Change either."


def _label(value: Scalar) -> str:
    """As Kestrel gives an account's attribute back."""
    text = as_text(value)
    return text.lower() if text.lower() in ("true", "false") else text


def _web_protocol(rse: dict[str, Any]) -> dict[str, Any]:
    """The WebDAV address that Rucio prefers for reading."""
    offered = [protocol for protocol in rse["protocols"] if protocol["scheme"] in WEB_SCHEMES]
    if not offered:
        raise UnsupportedOperation("It has no https or davs protocol. Add a store of its name first, or give it one.")
    best = min(offered, key=lambda protocol: protocol["domains"]["wan"]["read"] or math.inf)
    return {key: best[key] for key in ("scheme", "hostname", "port", "prefix")}
