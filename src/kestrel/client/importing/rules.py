"""Imports rules. One counts only if Kestrel then has it under its id, keeping as much for as long as Rucio's does."""

from collections.abc import Container
from datetime import datetime
from email.utils import parsedate_to_datetime
from typing import Any

import msgspec

from kestrel.client.batches import batches
from kestrel.client.importing.accounts import AccountImport
from kestrel.client.importing.dates import SAME_TIME, seconds_until
from kestrel.client.importing.expressions import Expressions
from kestrel.client.importing.job import Job
from kestrel.client.importing.source import did_of
from kestrel.client.transport import route
from kestrel.model.errors import InvalidObject
from kestrel.model.rules import DEFAULT_ACTIVITY, DEFAULT_PRIORITY, NOTIFICATIONS, meta_text

BATCH = 500
SUSPENDED = "SUSPENDED"
EXPRESSIONS = {"where": "rse_expression", "source": "source_replica_expression"}
NOT_FOLLOWED = ("grouping", "activity", "priority", "purge_replicas", "comments")
IF_UNSET = {"activity": DEFAULT_ACTIVITY, "priority": DEFAULT_PRIORITY}

Rule = dict[str, Any]  # In Rucio's form, which Kestrel answers in too.


class RuleImport:
    def __init__(self, job: Job, accounts: AccountImport, expressions: Expressions) -> None:
        self._job, self._kestrel, self._ledger = job, job.kestrel, job.ledger
        self._accounts, self._expressions = accounts, expressions

    def run(self, left_out: Container[str]) -> None:
        kept = (
            "account",
            "copies",
            "locked",
            "expires_at",
            "notification",
            "meta",
            "paused",
            "weight",
            *EXPRESSIONS.values(),
            *NOT_FOLLOWED,
        )
        ours = {rule["id"]: {key: rule[key] for key in kept} for rule in self._kestrel.stream("GET", "/rules")}
        for batch in batches(self._job.rucio.values("/rules/"), BATCH):
            for rule in batch:
                if rule["id"] not in ours and did_of(rule) in left_out:  # That name may be of other data here.
                    self._report(rule, f"It is on {did_of(rule)}, which was left out.")
            rules = list(filter(self._may_be_imported, batch))
            self._note(new := [rule for rule in rules if rule["id"] not in ours])
            taken = self._job.taken
            taken.note({thing: state for thing, state in map(_pause, new) if state or thing in taken})
            # Any difference in a rule without a record may have been made in Kestrel.
            self._note([rule for rule in rules if f"rule {rule['id']}" not in self._job.taken])
            requests = []
            for rule in rules:
                with self._ledger.trying(f"rule {rule['id']}"):
                    if rule["id"] in ours:
                        self._follow(rule, ours[rule["id"]])
                    else:
                        requests.append(self._request(rule))
            self._add([] if self._job.dry_run else requests)
            for rule in rules:
                if rule.get("child_rule_id"):
                    self._report(
                        rule,
                        f"Rucio is moving it to rule {rule['child_rule_id']}, so here it has no end. "
                        "Remove it once that rule is OK.",
                    )
                self._ledger.leave_rest("rule", rule["id"], rule)
                if f"rule {rule['id']}" not in self._ledger.problems:
                    self._ledger.count("rules")
                    if rule["state"] == SUSPENDED:
                        self._ledger.count("paused rules")

    def _note(self, rules: list[Rule]) -> None:
        self._job.taken.note({f"rule {rule['id']}": _terms(rule) for rule in rules})

    def _report(self, rule: Rule, problem: str) -> None:
        self._ledger.problems.setdefault(f"rule {rule['id']}", problem)

    def _may_be_imported(self, rule: Rule) -> bool:
        self._accounts.require(rule["account"])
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

    def _follow(self, rule: Rule, ours: Rule) -> None:
        """Since an earlier run it may have been extended or locked. Nothing is shortened or unlocked."""
        path, end, ends_here = route("v1", "rules", rule["id"]), _end(rule), _end(ours)
        change: dict[str, Any] = {}
        if ends_here and (end is None or end > ends_here + SAME_TIME):
            change["lifetime"] = _lifetime(rule)
        if rule["locked"] and not ours["locked"]:
            change["locked"] = True
        if change and _terms(rule) == self._job.taken[f"rule {rule['id']}"]:
            self._report(rule, "It was shortened or unlocked in Kestrel, and not in Rucio. Change either.")
        else:
            if change:
                self._job.put(path, change)
            self._note([rule])
        if (told := self._for_the_workflow(rule)) != (had := self._for_the_workflow(ours)):
            if had == self._for_the_workflow({}):
                self._job.put(path, told)
            else:
                self._ledger.leave("rule: notification or meta, where Kestrel has another", rule["id"])
        if rule["account"] != ours["account"]:  # Either side may have handed it over.
            self._report(rule, f"It is {rule['account']}'s in Rucio, and {ours['account']}'s in Kestrel.")
        if ours["copies"] < rule["copies"]:
            self._report(rule, f"It asks for {rule['copies']} copies in Rucio, and for {ours['copies']} in Kestrel.")
        elif ours["copies"] > rule["copies"]:
            self._ledger.leave("rule: copies, where Kestrel has more", rule["id"])
        theirs = rule | {"weight": rule["weight"] and self._expressions.renaming.key(rule["weight"])}
        for key in (*NOT_FOLLOWED, "weight"):
            if (theirs[key] or IF_UNSET.get(key)) != (ours[key] or None):
                self._ledger.leave(f"rule: {key}, where Kestrel has another", rule["id"])
        (thing, state), here = _pause(rule), SUSPENDED * ours["paused"]
        if state or here or thing in self._job.taken:
            self._job.follow(thing, state, here, lambda: self._job.put(path, {"paused": bool(state)}), recorded=True)
        for option, key in EXPRESSIONS.items():
            if rule[key]:
                self._follow_expression(rule, option, rule[key], ours[key] or "*")
            elif ours[key]:
                self._report(rule, f"It has no {option} in Rucio, and {ours[key]} in Kestrel. Change either.")

    def _follow_expression(self, rule: Rule, option: str, theirs: str, ours: str) -> None:
        """Earlier versions took Rucio's words as they were, whatever they meant here."""
        if self._expressions.renaming.expression(theirs) == ours or self._expressions.agrees(theirs, ours):
            self._expressions.compare(theirs, ours)
        elif ours.strip("()") == theirs.strip("()"):
            self._job.put(route("v1", "rules", rule["id"]), {option: self._expressions.translated(theirs)})
        else:
            self._expressions.compare(theirs, ours)
            self._report(rule, f"It says {theirs} in Rucio, and {ours} in Kestrel, which picks other stores.")

    def _request(self, rule: Rule) -> dict[str, Any]:
        return {
            **{key: rule[key] for key in ("id", "account", "copies", "grouping", "locked")},
            **{key: rule[key] for key in ("activity", "priority") if rule[key]},
            **{option: self._words(rule, key) for option, key in EXPRESSIONS.items() if rule[key]},
            "did": did_of(rule),
            "weight": rule["weight"] and self._expressions.renaming.key(rule["weight"]),
            "purge": bool(rule["purge_replicas"]),
            "comment": rule["comments"],
            "lifetime": _lifetime(rule),
            "ignore_availability": bool(rule.get("ignore_availability")),
            "paused": rule["state"] == SUSPENDED,
            **self._for_the_workflow(rule),
        }

    def _words(self, rule: Rule, key: str) -> str:
        """A store that was switched since Rucio chose it is named as well, or the rule's data would leave it."""
        out = self._expressions.switched_out(rule[key]) if key == "rse_expression" else set()
        locks = self._job.rucio.values(route("rules", rule["id"], "locks")) if out else ()
        return self._expressions.translated(rule[key], also=out & {lock["rse"] for lock in locks})

    def _for_the_workflow(self, rule: Rule) -> dict[str, Any]:
        """Its `notify` and `meta`. Neither is worth losing the rule for."""
        letters = {word: letter for letter, word in NOTIFICATIONS.items()}
        if (word := rule.get("notification") or "NO") not in letters:
            self._ledger.leave(f"rule: notification {word}", rule["id"])
        try:
            meta = msgspec.json.decode(rule.get("meta") or "null")
        except (ValueError, RecursionError):
            meta = rule["meta"]
        try:
            meta_text(meta)
        except InvalidObject:
            self._ledger.leave("rule: meta", rule["id"])
            meta = None
        return {"notify": letters.get(word, "N"), "meta": meta}


def _end(rule: Rule) -> datetime | None:
    """Rucio keeps a rule that it is moving past its date, until the new one is OK."""
    return parsedate_to_datetime(rule["expires_at"]) if rule["expires_at"] and not rule.get("child_rule_id") else None


def _lifetime(rule: Rule) -> str | None:
    return f"{seconds_until(rule['expires_at']):.0f}s" if _end(rule) else None


def _pause(rule: Rule) -> tuple[str, str]:
    return f"state of rule {rule['id']}", SUSPENDED * (rule["state"] == SUSPENDED)


def _terms(rule: Rule) -> str:
    return f"{_end(rule) or ''}{' locked' * rule['locked']}"
