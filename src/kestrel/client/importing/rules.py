"""Imports rules. One counts only if Kestrel then has it under its id, keeping as much for as long as Rucio's does."""

from collections.abc import Container
from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime
from typing import Any

from kestrel.client import Client
from kestrel.client.batches import batches
from kestrel.client.importing.grid import GridImport
from kestrel.client.importing.ledger import Ledger
from kestrel.client.importing.source import Rucio, did_of
from kestrel.client.records import Rule
from kestrel.client.transport import route

BATCH = 500
SAME_TIME = timedelta(minutes=1)


class RuleImport:
    def __init__(self, rucio: Rucio, kestrel: Client, ledger: Ledger, grid: GridImport) -> None:
        self._rucio, self._kestrel, self._ledger, self._grid = rucio, kestrel, ledger, grid

    def run(self, left_out: Container[str]) -> None:
        """A name that was left out may be that of other data here, so it gets no new rule."""
        ours = {rule.id: rule for rule in self._kestrel.rules()}
        for batch in batches(self._rucio.values("/rules/"), BATCH):
            for rule in batch:
                if rule["id"] not in ours and did_of(rule) in left_out:
                    self._report(rule, f"It is on {did_of(rule)}, which was left out.")
            rules = list(filter(self._may_be_imported, batch))
            self._add([_request(rule) for rule in rules if rule["id"] not in ours])
            for rule in rules:
                with self._ledger.trying(f"rule {rule['id']}"):
                    if rule["id"] in ours:
                        self._follow(rule, ours[rule["id"]])
                if rule.get("child_rule_id"):
                    self._report(
                        rule,
                        f"Rucio is moving it to rule {rule['child_rule_id']}, so here it has no end. "
                        "Remove it once that rule is OK.",
                    )
                if f"rule {rule['id']}" not in self._ledger.problems:
                    self._ledger.count("rules")
            self._note([rule for rule in rules if f"rule {rule['id']}" not in self._ledger.problems])

    def _note(self, rules: list[dict[str, Any]]) -> None:
        """A rule that has never had an end or a lock needs no record."""
        taken, terms = self._grid.taken, {f"rule {rule['id']}": _terms(rule) for rule in rules}
        taken.note({thing: value for thing, value in terms.items() if value or thing in taken})

    def _report(self, rule: dict[str, Any], problem: str) -> None:
        self._ledger.problems.setdefault(f"rule {rule['id']}", problem)

    def _may_be_imported(self, rule: dict[str, Any]) -> bool:
        self._grid.require_account(rule["account"])
        if rule["state"] == "WAITING_APPROVAL":
            self._report(rule, "It is waiting for approval, so it was left out.")
        elif f"account {rule['account']}" in self._ledger.problems:
            self._report(rule, f"Its account {rule['account']} was not imported.")
        return f"rule {rule['id']}" not in self._ledger.problems

    def _add(self, requests: list[dict[str, Any]]) -> None:
        """A like rule under another id may end sooner, and may be a user's own. So this one is worded differently."""
        if not requests:
            return
        answers = self._kestrel.call("POST", "/v1/rules", {"rules": requests}, timeout=300)
        live = self._kestrel.post("/v1/rules/progress", {"ids": [request["id"] for request in requests]})
        reworded = []
        for request, answer in zip(requests, answers, strict=True):
            kind = answer["error"] and answer["error"]["ExceptionClass"]
            if kind == "DuplicateRule":
                reworded.append(request | {"where": f"({request['where']})"})
            elif kind and kind != "Duplicate":
                self._report(request, answer["error"]["ExceptionMessage"])
            elif request["id"] not in live and (request["lifetime"] != "0s" or request["locked"]):
                self._report(request, "It has ended in Kestrel. Remove it in Rucio too, or state it anew there.")
        self._add(reworded)

    def _follow(self, rule: dict[str, Any], ours: Rule) -> None:
        """Since an earlier run it may have been extended or locked. Nothing is shortened or unlocked."""
        wanted, end, change = _request(rule), _end(rule), {}
        if ours.expires_at and (end is None or end > ours.expires_at + SAME_TIME):
            change["lifetime"] = wanted["lifetime"]
        if rule["locked"] and not ours.locked:
            change["locked"] = True
        if change:
            self._grid.taken.presume(f"rule {rule['id']}", _terms(rule))
        if change and _terms(rule) == self._grid.taken.get(f"rule {rule['id']}", ""):
            self._report(rule, "It was shortened or unlocked in Kestrel, and not in Rucio. Change either.")
        elif change:
            self._kestrel.put(route("v1", "rules", rule["id"]), change)
        if rule["account"] != ours.account:  # Either side may have handed it over.
            self._report(rule, f"It is {rule['account']}'s in Rucio, and {ours.account}'s in Kestrel.")
        if ours.copies < rule["copies"]:
            self._report(rule, f"It asks for {rule['copies']} copies in Rucio, and for {ours.copies} in Kestrel.")


def _end(rule: dict[str, Any]) -> datetime | None:
    """Rucio keeps a rule that it is moving past its date, until the new one is OK."""
    return parsedate_to_datetime(rule["expires_at"]) if rule["expires_at"] and not rule.get("child_rule_id") else None


def _terms(rule: dict[str, Any]) -> str:
    return f"{_end(rule) or ''}{' locked' * rule['locked']}"


def _request(rule: dict[str, Any]) -> dict[str, Any]:
    end = _end(rule)
    return {
        **{key: rule[key] for key in ("id", "account", "copies", "grouping", "weight", "locked")},
        **{key: rule[key] for key in ("activity", "priority") if rule[key]},
        "did": did_of(rule),
        "where": rule["rse_expression"],
        "source": rule["source_replica_expression"],
        "purge": bool(rule["purge_replicas"]),
        "comment": rule["comments"],
        "lifetime": None if end is None else f"{max(0, (end - datetime.now(UTC)).total_seconds()):.0f}s",
    }
