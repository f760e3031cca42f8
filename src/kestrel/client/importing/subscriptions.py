"""Imports subscriptions. They come last, and get only the collections that Rucio's own have not looked at yet."""

import json
import re
from contextlib import suppress
from functools import partial
from hashlib import blake2b
from typing import Any

import msgspec

from kestrel.client.batches import batches
from kestrel.client.importing.accounts import AccountImport
from kestrel.client.importing.dates import seconds_until
from kestrel.client.importing.expressions import Expressions
from kestrel.client.importing.job import Job
from kestrel.client.importing.lags import Lags
from kestrel.client.importing.source import named
from kestrel.client.transport import route
from kestrel.model.errors import InvalidObject, SubscriptionNotFound
from kestrel.model.metadata import KEPT_BY_RUCIO
from kestrel.model.rules import NOTIFICATIONS
from kestrel.model.subscriptions import Template

DAY = 86400
AT_ONCE = 100
RULES = list[dict[str, Any]]
LIVE = ("ACTIVE", "UPDATED")
# Options of a subscription's rule that change neither where its copies go nor who pays. Any other is refused.
PASSED_OVER = ("asynchronous", "ignore_availability", "delay_injection", "wildcard")
# What Rucio matches a filter against, where nobody has set one of its columns.
UNSET_IN_RUCIO = {
    **dict.fromkeys(("project", "datatype", "run_number", "stream_name", "prod_step", "version", "campaign"), "None"),
    **dict.fromkeys(("phys_group", "task_id", "panda_id", "lumiblocknr", "provenance", "events", "eol_at"), "None"),
    **dict.fromkeys(KEPT_BY_RUCIO - {"availability", "is_new", "updated_at"}, "None"),
    **dict.fromkeys(("hidden", "obsolete", "suppressed", "transient"), "False"),
}


class SubscriptionImport:
    def __init__(self, job: Job, accounts: AccountImport, expressions: Expressions) -> None:
        self._job, self._ledger, self._accounts, self._expressions = job, job.ledger, accounts, expressions

    def run(self, unseen: list[str]) -> None:
        ours = {(one["account"], one["name"]): one for one in self._job.kestrel.stream("GET", "/subscriptions")}
        theirs, whole = [], True
        with suppress(SubscriptionNotFound):  # So Rucio says that there are none.
            theirs = list(self._job.rucio.values("/subscriptions/"))
        for one in theirs:
            thing = f"subscription {one['name']} of {one['account']}"
            self._accounts.require(one["account"])
            with self._ledger.trying(thing):
                self._import(thing, one, ours.get((one["account"], one["name"])))
            if thing not in self._ledger.problems:
                self._ledger.leave_rest("subscription", one["name"], one)
                self._ledger.count("subscriptions")
            elif _is_live(one):
                whole = False
            elif (one["account"], one["name"]) not in ours:
                del self._ledger.problems[thing]
                self._ledger.leave("subscription that is inactive, and that Kestrel refuses", one["name"])
        if whole:
            self._offer(unseen)

    def _import(self, thing: str, theirs: dict[str, Any], ours: dict[str, Any] | None) -> None:
        job, path = self._job, route("subscriptions", theirs["account"], theirs["name"])
        options = _options(
            theirs, [self._template(theirs, one) for one in _decoded(theirs["replication_rules"], RULES)]
        )
        options["filter"] = {key: _as_rucio_reads(key, given) for key, given in options["filter"].items()}
        end = theirs["lifetime"] if _is_live(theirs) and theirs["lifetime"] else ""

        def lifetime() -> dict[str, float]:
            return {"lifetime": max(1.0, seconds_until(end)) / DAY if end else False}

        here = _version(_options(ours, json.loads(ours["replication_rules"]))) if ours else ""
        take = partial(job.put if ours else job.post, path, {"options": options | ({} if ours else lifetime())})
        if here not in (_version(options), job.taken.get(thing, "")):
            raise InvalidObject(f"It is {'otherwise' if ours else 'gone'} in Kestrel. Change either.")
        job.follow(thing, _version(options), here, take, recorded=True)
        dated = end or (_is_live(theirs) and ours and ours["lifetime"])
        if dated and thing not in self._ledger.problems:
            thing = f"lifetime of {thing}"
            lags, shown = Lags(job, {thing: ""}), ours["lifetime"] if ours else end

            def give() -> None:
                job.taken.note(lags.unknown(thing))
                job.put(path, {"options": lifetime()})

            here = lags.spelt_like(thing, shown, end, job.taken.get(thing, ""))
            job.follow(thing, end, here, give, recorded=True)
            if thing not in self._ledger.problems:
                lags.note({thing: (shown if here == end else end, end)})

    def _template(self, subscription: dict[str, Any], rule: dict[str, Any]) -> dict[str, Any]:
        rule = {key: value for key, value in rule.items() if value is not None}
        for key in PASSED_OVER:
            if rule.pop(key, None):
                self._ledger.leave(f"subscription's rule: {key}", subscription["name"])
        if rule.get("notify", "N") not in NOTIFICATIONS:
            self._ledger.leave(f"subscription's rule: notify {rule.pop('notify')}", subscription["name"])
        if rule.get("account") == subscription["account"]:
            del rule["account"]
        if "comments" in rule:
            rule["comment"] = rule.pop("comments")
        for key in rule.keys() & {"rse_expression", "source_replica_expression"}:
            rule[key] = self._expressions.translated(str(rule[key]))
        if "weight" in rule:
            rule["weight"] = self._expressions.renaming.key(str(rule["weight"]))
        return rule

    def _offer(self, unseen: list[str]) -> None:
        """Once, so that a rule which is then removed does not come back."""
        for some in batches((did for did in unseen if f"offer of {did}" not in self._job.taken), AT_ONCE):
            with self._ledger.trying(f"offer of {some[0]} to the subscriptions"):
                self._job.post(
                    "/dids/bulkdidsmeta", {"dids": [named(did) | {"meta": {"is_new": True}} for did in some]}
                )
                self._job.taken.record(*(f"offer of {did}" for did in some))


def _as_rucio_reads(key: str, given: Any) -> Any:
    """Here, only a pattern that spells None matches a key that is not set."""
    values = given if isinstance(given, list) else [given]
    with suppress(re.error):  # Kestrel refuses it, with the reason.
        if key in UNSET_IN_RUCIO and (met := [one for one in map(str, values) if re.match(one, UNSET_IN_RUCIO[key])]):
            return given if any("None" in one for one in met) else [*values, "None$"]
    return given


def _is_live(subscription: dict[str, Any]) -> bool:
    end = subscription["lifetime"]
    return subscription["state"] in LIVE and not (end and seconds_until(end) == 0)


def _decoded(text: str, kind: Any) -> Any:
    try:
        return msgspec.json.decode(text, type=kind)
    except msgspec.DecodeError as error:
        raise InvalidObject(f"Its filter or its rules cannot be read: {error}.") from None


def _options(subscription: dict[str, Any], rules: list[dict[str, Any]]) -> dict[str, Any]:
    """In one spelling, whichever system gave it."""
    try:
        templates = msgspec.convert(rules, list[Template], strict=False)
    except msgspec.ValidationError as error:
        raise InvalidObject(f"Kestrel cannot make its rules: {error}.") from None
    return {
        "filter": _decoded(subscription["filter"], dict[str, Any]),
        "replication_rules": msgspec.to_builtins(templates),
        "comments": subscription["comments"] or "",
        "priority": subscription["policyid"],
        "state": "ACTIVE" if _is_live(subscription) else "INACTIVE",
    }


def _version(options: dict[str, Any]) -> str:
    return blake2b(json.dumps(options, sort_keys=True).encode(), digest_size=16).hexdigest()
