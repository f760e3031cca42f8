"""What a record proves. It uses no code of Kestrel's."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

from tests.support.stored import name_first


def did_at(path):
    return "ann:" + name_first(path).partition(".")[0]


@dataclass
class Copy:
    """The right bytes at one path, with the longest time for which they may have been there."""

    store: str
    path: str
    since: float
    until: float = inf
    deleted: float = inf  # At the earliest.
    damaged: float = inf  # By a fault.


@dataclass
class Rule:
    id: str
    account: str
    dataset: str
    stores: list[str]
    copies: int
    accepted: float
    removal_began: float = inf
    removed: float = inf
    undo_began: float = inf  # Of the erasure that ended it.
    back: float = inf
    moved: float = 0
    former: tuple[str, ...] = ()  # Its stores until then.

    def allowed(self, moment):
        return {*self.stores, *(self.former if moment < self.moved else ())}


class Facts:
    def __init__(self, record):
        self.all, self.done = defaultdict(list), defaultdict(list)  # By op, in order of their ends.
        for entry in sorted(record, key=lambda entry: entry.ended):
            self.all[entry.op].append(entry)
            if 200 <= getattr(entry, "status", 0) < 300:
                self.done[entry.op].append(entry)
        self.calls = [entry for entry in record if hasattr(entry, "status")]
        self.events = [event for page in self.done["events"] for event in page.answer["events"]]
        self.confirmed = {entry.did: entry.ended for entry in self.all["confirmed"]}
        self.clients_paths = {put.path for put in self.all["put"]}
        self.files, self.members = {}, defaultdict(set)
        for call in self.all["start"]:
            self.files |= {file["did"]: (file["bytes"], file["adler32"]) for file in call.body["files"]}
            self.members[call.dataset] |= {file["did"] for file in call.body["files"]}
        self._read_rules()
        self._read_lifetimes()
        self._read_erasures()
        self.lasting = [r for r in self.rules.values() if r.accepted < inf == r.removal_began or r.back < inf]
        self._read_copies()

    def _read_rules(self):
        self.rules = {}
        for call in self.done["add rule"]:
            accepted = inf if call.answer[0]["error"] else call.ended
            self.rules[call.rule] = Rule(call.rule, call.account, call.dataset, call.stores, call.copies, accepted)
        for call in self.all["remove rule"]:
            self.rules[call.rule].removal_began = call.began
        for call in self.done["remove rule"]:
            self.rules[call.rule].removed = call.ended
        for call in self.done["move"]:
            rule = self.rules[call.rule]
            rule.moved, rule.former, rule.stores = call.ended, tuple(rule.stores), call.stores

    def _read_lifetimes(self):
        """Such a rule has ended once an answer lacks it, and by the census at the latest."""
        for added in (call for call in self.done["add rule"] if hasattr(call, "lifetime")):
            rule = self.rules[added.rule]
            lacking = [c.ended for c in self.done["progress"] if rule.id in c.body["ids"] and rule.id not in c.answer]
            rule.removal_began = added.began + added.lifetime
            rule.removed = min(lacking + [call.began for call in self.final("progress")], default=inf)
            rule.removed = max(rule.removed, rule.removal_began)

    def _read_erasures(self):
        self.doomed = {}  # The files that must go, each with the earliest moment at which it may.
        undos = {call.dataset: call for call in self.done["undo"] if call.answer["cancelled"]}
        shared = {call.did for call in self.done["share"]}
        for call in self.done["erase"]:
            rules = [rule for rule in self.rules.values() if rule.dataset == call.dataset and rule.accepted < inf]
            undo = undos.get(call.dataset)
            for rule in (rule for rule in rules if rule.account == call.account):
                rule.removal_began, rule.removed = call.began, call.ended
                if undo:
                    rule.undo_began, rule.back = undo.began, undo.ended
            if not undo and all(rule.account == call.account for rule in rules):
                self.doomed |= dict.fromkeys(self.members[call.dataset] - shared, call.began + call.window)

    def _read_copies(self):
        self.copies = defaultdict(list)
        for change in sorted(self.all["stored"] + self.all["damaged"] + self.all["deleted"], key=lambda one: one.ended):
            copies = self.copies[did := did_at(change.path)]
            there = [c for c in copies if (c.store, c.path, c.until) == (change.store, change.path, inf)]
            if change.op == "stored" and did in self.files and change.adler32 in (None, self.files[did][1]):
                copies.append(Copy(change.store, change.path, change.began))
            for copy in there:
                if change.op == "damaged":
                    copy.damaged = min(copy.damaged, change.ended)
                elif change.op == "deleted":
                    copy.deleted, copy.until = change.began, change.ended

    def held(self, did, began, ended):
        """Kestrel's own copies that may have been there in that time. A damaged one counts: it may be unnoticed."""
        return [
            c for c in self.copies[did] if c.since <= ended and began < c.until and c.path not in self.clients_paths
        ]

    def confirmed_in(self, dataset, moment):
        return {did for did in self.members[dataset] if self.confirmed.get(did, inf) <= moment}

    def size(self, dids):
        return sum(self.files[did][0] for did in dids)

    def final(self, op):
        return [call for call in self.done[op] if hasattr(call, "final")]

    def states(self):
        for call in self.done["progress"]:
            yield from ((call, self.rules[id_], state) for id_, state in call.answer.items())

    def killed(self, *roles):
        return any(fault.kind == "kill" and fault.role in roles for fault in self.all["fault"])
