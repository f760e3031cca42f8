"""Imports accounts, with their attributes, identities, limits and scopes."""

import math
import threading
from contextlib import suppress
from functools import partial
from typing import Any

from kestrel.client.importing.expressions import Expressions
from kestrel.client.importing.job import Job
from kestrel.client.transport import route
from kestrel.model.accounts import identity_type
from kestrel.model.errors import AccountNotFound, UnsupportedOperation
from kestrel.model.grid_file import Scalar, as_text
from kestrel.model.subjects import respelt


class AccountImport:
    def __init__(self, job: Job, expressions: Expressions) -> None:
        self._job, self._rucio, self._kestrel, self._ledger = job, job.rucio, job.kestrel, job.ledger
        self._expressions = expressions
        self._ours = {one["account"]: one for one in self._kestrel.stream("GET", "/accounts")}
        self._seen: set[str] = set()
        self._adding = threading.Lock()

    def run(self) -> list[str]:
        """Returns the scopes."""
        for account in self._rucio.values("/accounts/"):
            self.require(account["account"])
        scopes, owners = [], {one["scope"]: one["account"] for one in self._kestrel.get("/scopes/owner")}
        for scope in self._rucio.get("/scopes/owner/"):
            name, owner = scope["scope"], scope["account"]
            with self._ledger.trying(f"scope {name}"):
                self.require(owner)
                if name not in owners:
                    self._job.post(route("accounts", owner, "scopes", name))
                scopes.append(name)
                if owners.get(name, owner) != owner:
                    raise UnsupportedOperation(f"It is {owner}'s in Rucio, and {owners[name]}'s in Kestrel.")
                self._ledger.leave_rest("scope", name, scope)
                self._ledger.count("scopes")
        self._follow_unlisted()
        return scopes

    def _follow_unlisted(self) -> None:
        """An account that owns nothing is named nowhere in Rucio once it is suspended."""
        for name in [name for name, one in self._ours.items() if one["status"] == "ACTIVE" and name not in self._seen]:
            if self._is_recorded(name) and f"status of {name}" not in self._job.taken:
                continue  # No import has met it.
            with self._ledger.trying(f"account {name}"), suppress(AccountNotFound):
                if self._rucio.get(route("accounts", name))["status"] != "ACTIVE":
                    self._follow_status(name, "SUSPENDED", "ACTIVE")

    def require(self, name: str) -> None:
        """Rucio lists only active accounts, and the others may still own something."""
        with self._adding:
            if name not in self._seen:
                self._seen.add(name)
                with self._ledger.trying(f"account {name}"):
                    self._import_account(name)

    def _import_account(self, name: str) -> None:
        job, path = self._job, route("accounts", name)
        theirs, new = self._rucio.get(path), False
        try:
            ours = self._kestrel.get(path)
        except AccountNotFound:
            job.taken.record(f"account {name}")
            job.post(path, {"type": theirs["account_type"], "email": theirs["email"]})
            ours, new = theirs | {"status": "ACTIVE", "admin": False}, True
        self._ledger.count("accounts")
        self._ledger.leave_rest("account", name, theirs)
        for key in ("account_type", "email"):
            if theirs[key] and theirs[key] != ours[key]:
                self._ledger.leave(f"account: {key}, where Kestrel has another", name)
        self._follow_status(name, "ACTIVE" if theirs["status"] == "ACTIVE" else "SUSPENDED", ours["status"])
        if theirs["status"] != "ACTIVE":
            self._ledger.leave("account: what Rucio does not tell of one that is not active", name)
            return
        self._import_attributes(name, new=new, admin=ours["admin"])
        self._import_identities(name, new=new)
        self._import_limits(name, new=new)
        job.taken.record(f"account {name}")

    def _is_recorded(self, name: str) -> bool:
        return f"account {name}" in self._job.taken

    def _import_attributes(self, name: str, *, new: bool, admin: bool) -> None:
        path = route("accounts", name, "attr")
        stated = {} if new else {one["key"]: _label(one["value"]) for one in self._kestrel.get(path)}
        for attribute in self._rucio.get(f"{path}/"):
            key, value = attribute["key"], attribute["value"]
            take = partial(self._job.post, path + route(key), {"value": value})
            if key != "admin":
                thing, recorded = f"attribute {key} of account {name}", self._is_recorded(name)
                self._job.follow(thing, _label(value), stated.get(key, ""), take, recorded=recorded)
            elif new:
                take()
            elif str(value).lower() in ("true", "1") and not admin:
                # The right may have been taken away here since an earlier run.
                self._ledger.problems[f"rights of {name}"] = "It is an administrator in Rucio, and not in Kestrel."

    def _import_identities(self, name: str, *, new: bool) -> None:
        path = route("accounts", name, "identities")
        ours = set() if new else {one["identity"] for one in self._kestrel.get(path)}
        for one in self._rucio.values(path):
            is_subject = one["type"] == identity_type(one["identity"]) == "X509"
            stored = respelt(one["identity"]) if is_subject else one["identity"]
            # An earlier release left certificates out, so one that is missing here need not have been removed.
            certificate = is_subject and (new or stored in ours)
            if one["type"] != "OIDC" and not certificate:
                self._ledger.leave(f"identity of type {one['type']}", name)
                continue
            with self._ledger.trying(f"identity {one['identity']} of {name}"):
                if new and stored not in ours:  # Rucio may have both spellings of a subject.
                    self._job.post(path, {"identity": stored, "authtype": one["type"]})
                    ours.add(stored)
                elif stored not in ours:  # It may have been removed here since an earlier run.
                    raise UnsupportedOperation(
                        "It is a member in Rucio, and not in Kestrel. Add it, or remove it there."
                    )
                self._ledger.leave_rest("identity", name, one)
                self._ledger.count("identities")

    def _import_limits(self, name: str, *, new: bool) -> None:
        path = route("accounts", name, "limits")
        limits: dict[str, float] = self._rucio.get(f"{path}/local")
        shared: dict[str, Any] = self._rucio.get(f"{path}/global")
        ours = {} if new else {one["expression"]: one["limit"] for one in self._kestrel.get("/v1/quotas", account=name)}
        for theirs, limit in shared.items():
            limits[theirs] = min(limit["limit"], limits.get(theirs, math.inf))
            self._ledger.leave_rest("limit", f"{name} on {theirs}", limit)
        for theirs, size in limits.items():
            in_words = "unlimited" if size == math.inf else f"{int(size)} bytes"
            expression = self._expressions.renaming.expression(theirs) if theirs in shared else theirs
            thing = f"limit of {name} on {expression}"
            if not self._is_recorded(name):  # Also one that is higher here, or that cannot be taken yet.
                self._job.taken.presume(thing, in_words)
            with self._ledger.trying(thing):
                if theirs in shared:
                    self._expressions.translated(theirs, for_limit=True)
                else:
                    self._expressions.require_store(theirs)
                if (limit := ours.get(expression, -1)) is not None and limit <= size:  # An operator may have raised it.
                    body = {"bytes": -1 if size == math.inf else int(size)}
                    take = partial(self._job.post, path + route("global", expression), body)
                    self._job.follow(thing, in_words, "" if limit < 0 else f"{limit} bytes", take, recorded=True)
                if theirs != expression and theirs in ours and not self._expressions.agrees(theirs, theirs):
                    raise UnsupportedOperation(f"Its limit on {theirs} covers other stores here. Remove that one.")
                if thing not in self._ledger.problems:
                    self._ledger.count("limits")

    def _follow_status(self, name: str, theirs: str, ours: str) -> None:
        """Takes each of Rucio's suspensions once. It lifts none, since an operator may want it here too."""
        thing, taken = f"status of {name}", self._job.taken
        if not self._is_recorded(name):
            taken.presume(thing, theirs)
        if ours == theirs:
            taken.note({thing: theirs})
        elif ours == taken.get(thing, "ACTIVE") == "ACTIVE":
            self._job.put(route("accounts", name), {"status": theirs})
            taken.note({thing: theirs})
        else:
            self._ledger.problems[thing] = f"It is {theirs} in Rucio, and {ours} in Kestrel. Change either."


def _label(value: Scalar) -> str:
    """As Kestrel gives an account's attribute back."""
    text = as_text(value)
    return text.lower() if text.lower() in ("true", "false") else text
