"""What a restore of a lost cell may take back, as docs/backup.md admits, and what such a run must show besides.

A complaint is excused only if it is a `Contradiction`, of a fact that is in doubt, by an answer from while it was so.
"""

import re
from datetime import datetime

from tests.faults.history import Contradiction, cell_in, cell_of_event, file_of
from tests.faults.record import NEVER
from tests.faults.schedule import CELL_LOST
from tests.faults.session import LATE, ONCE

MOST_LOST_SECONDS = 6  # Three cuts.
DYING_SECONDS = 2  # From the note of a machine's end until its power is cut.
_OF_RULES = ("add rule", "extend", "move", "remove rule")
_TOLD_AT_HOME = ("dataset.created", "container.created", "rule.added")


class Loss:
    def __init__(self, h, fault, restore):
        self._h, self.cell, self.began, self.end = h, fault.cell, fault.began, fault.began + DYING_SECONDS
        said = " ".join(call.answer for call in [restore, *h.calls["repeated command"]])
        moments = (datetime.fromisoformat(one).timestamp() for one in re.findall(r"(?:Restored|WAL) to (\S+Z)", said))
        self.start = min(moments)  # A repeat after the swap finds the restored cell's own backup.
        self.silent_until, self.restored = restore.sent, restore.answered
        resumptions = (call for call in h.calls["command"] if call.done and "resume" in call.about["words"])
        self.recovered = min((call.answered for call in resumptions), default=NEVER)
        self._homes = {file_of(c.about["path"]): cell_in(c.about["path"]) for c in reversed(h.calls["put"])}
        pages = (call.answer["events"] for call in h.calls["births"] + h.calls["events"] if call.done)
        for event in (event for page in pages for event in page):
            if event["kind"] in _TOLD_AT_HOME and datetime.fromisoformat(event["at"]).timestamp() <= self.end:
                self._homes.setdefault(event["did"].partition(":")[2], cell_of_event(event))
        self._last_rules = {id_ for call in h.final("progress") if call.done for id_ in call.answer}
        self._doubts = dict([*self._writes(), *self._files(), *self._erasures(), *self._access()])  # And until when.
        for fact, call in self._signs():
            if fact in self._doubts and self.silent_until < call.answered:
                self._doubts[fact] = min(self._doubts[fact], call.answered)

    @classmethod
    def of(cls, h):
        """The cell is lost with the second of its three machines."""
        faults = sorted((fault for fault in h.faults if fault.kind == CELL_LOST), key=lambda fault: fault.began)[-2:]
        restores = (call for call in h.calls["command"] if call.done and "--cell" in call.about["words"])
        return next((cls(h, *pair) for pair in zip(faults, restores, strict=False)), None)

    def excuses(self, complaint):
        if not isinstance(complaint, Contradiction) or complaint.call.answered <= self.silent_until:
            return False
        return sum(complaint.call.sent < self._doubts.get(fact, -NEVER) for fact in complaint.facts) >= complaint.denied

    def may_have_shrunk(self, rule, moment):
        facts = [*rule.grounds, *(("attach", rule.did, name) for name in self._h.children[rule.did])]
        return self.silent_until < moment and any(moment < self._doubts.get(fact, -NEVER) for fact in facts)

    def called_off(self, did):
        return bool(self._ended_by(did) & self._last_rules)

    def _ended_by(self, did):
        """The rules in the backup that nothing but the DID's erasure can have ended."""
        removed = {call.about["rule"] for call in self._h.calls["remove rule"]}
        rules = (rule for rule in self._h.rules_on[did] if rule.accepted < min(self.start, rule.until))
        return {rule.id for rule in rules if rule.until < NEVER and not rule.lifetime} - removed

    def _is_own(self, name):
        """The other cells keep the events of their collections' births, so one without any was born here."""
        return self._homes.get(name, self.cell) == self.cell

    def _is_only_here(self, name):
        """A cell that has a member has the collection too, and gives it back with its rules."""
        members = (child for child, link in self._h.children[name].items() if link.since <= self.end)
        return self._is_own(name) and all(map(self._is_only_here, members))

    def _unsaved(self, *ops):
        """The calls that the cell may have answered after its backup's end."""
        calls = (call for op in ops for call in self._h.calls[op])
        return (call for call in calls if call.sent <= self.end and self.start <= call.answered < self.silent_until)

    def _writes(self):
        h = self._h
        for call in self._unsaved("create", "close", "undo", "prepare", *_OF_RULES):
            name = call.about.get("rule") or call.about.get("did")
            if self._is_only_here(h.rules[name].did if call.op in _OF_RULES else name):
                yield (call.op, name), self.restored if call.op == "undo" else NEVER
        for call in self._unsaved("label", "write off", "sole finish"):  # No other cell has a copy of these.
            if self._is_own(name := call.about.get("file") or call.about["did"]):
                yield (call.op, name), self.recovered if call.op == "sole finish" else NEVER
        for call in self._unsaved("upload", "attach", "detach"):
            for child in filter(self._is_only_here, call.about.get("children") or [call.about["file"]]):
                yield ("detach" if call.op == "detach" else "attach", call.about["did"], child), NEVER
        asked = {call.about["did"] for call in self._unsaved("its effect", ONCE)}
        for call in h.calls[ONCE]:  # One that got no answer may have landed just before it was seen.
            if call.about["did"] in asked and self.start <= call.answered and self._is_own(call.about["did"]):
                yield (ONCE, call.about["did"]), NEVER
        for call in h.calls["add rule"] + h.calls["remove rule"]:  # Only the home announces them.
            if call.sent <= self.end and self.start <= call.answered and self._is_own(h.rules[call.about["rule"]].did):
                yield ("event", call.op, call.about["rule"]), NEVER

    def _files(self):
        """The stores are ahead of the cell until the operator has had them audited, and has recovered the files."""
        h = self._h
        saved = {(store, path) for call, _, _, store, path in h.listings() if call.answered < self.start}
        listed = {(store, path) for call, _, _, store, path in h.listings() if call.answered < self.silent_until}
        listed_again = {(store, path) for call, _, _, store, path in h.listings() if self.silent_until <= call.answered}
        begun = {call.about["file"] for call in h.calls["upload"] if call.sent <= self.start}
        for file in (file for file in h.files.values() if self._is_own(file.name)):
            if self.start <= file.verified < self.silent_until:
                yield ("finish", file.name), self.recovered
            elif file.verified == NEVER and file.name in begun:
                yield ("unfinished", file.name), NEVER
            for copy in file.copies + file.sent:
                place = copy.store, copy.path
                if self.start <= copy.written < self.silent_until or (place in listed and place not in saved):
                    yield ("written", *place), NEVER
                    if place not in listed_again:  # It may go as a dark file, which has no replica's event.
                        yield ("event", "deleted", *place), NEVER
                if self.start <= copy.deleted < self.silent_until:
                    yield ("deleted", *place), self.recovered
                    yield ("event", "deleted", *place), NEVER

    def _erasures(self):
        """Those of its own collections are called off. Cell 0 suspends all accounts, so then any may lapse."""
        h = self._h
        asked = {call.about["did"] for call in h.calls["erase"] if call.sent <= self.end}
        asked |= {c.about["did"] for c in h.calls["add rule"] if c.about.get("erases") and c.sent <= self.end}
        denials = (call for call in h.calls["files"] + h.calls["look up"] if call.status == 404)
        denied = ((call.about.get("did") or call.about["dids"][0], call.answered) for call in denials)
        gone = {did for did, at in denied if at < (self.start if self._is_own(did) else self.silent_until)}
        staying = {call.about["did"] for call in h.final("files") if call.done} - gone
        staying |= {call.about["file"] for call in h.calls["after the loss"] if _lists_a_replica(call)} - gone
        for did in asked:
            if did in staying and (self._is_own(did) or not self.cell) and self._ended_by(did) <= self._last_rules:
                yield ("erase", did), NEVER
            for name in filter(self._is_own, h.children[did].keys() & staying):  # It is put in a dataset of its own.
                yield ("erase", name), NEVER

    def _access(self):
        """Cell 0 ends all sign-ins and suspends all accounts. A try that was held back may have an old token."""
        calls = {} if self.cell else {call.id: call for calls in self._h.calls.values() for call in calls}
        for call in calls.values():
            if call.about.get("account", "").startswith("token-"):
                if call.sent < self.silent_until:
                    yield ("sign in", call.about["account"]), NEVER
            elif call.op == LATE and calls[call.about["of"]].sent < self.recovered:
                yield ("sign in", call.id), NEVER
            elif call.op == "add account" and call.sent <= self.end:
                yield (call.op, call.about.get("name")), NEVER

    def _signs(self):
        """What the restored cell has once shown or acknowledged is in doubt no more."""
        for call in (call for call in self._h.calls["progress"] if call.done):
            yield from ((("add rule", id_), call) for id_ in call.answer)
        for call in (call for call in self._h.calls["files"] if call.done):
            yield ("create", call.about["did"]), call
            yield from ((("attach", call.about["did"], row["name"]), call) for row in call.answer)
        yield from ((("finish", file.name), call) for call, _, file, _, _ in self._h.listings())
        for call in (call for op in ("label", "remove rule") for call in self._h.calls[op] if call.done):
            yield (call.op, call.about.get("rule") or call.about["did"]), call


def _lists_a_replica(call):
    return call.done and call.answer and call.answer[0]["rses"]


def a_lost_cell_comes_back(h):
    loss = Loss.of(h)
    if any(fault.kind == CELL_LOST for fault in h.faults):
        yield "A lost cell is restored", not (loss and loss.recovered < NEVER) and "Deletion was not resumed."
    for call in (call for call in h.calls["events"] if call.status == 410):
        yield "A lost cell alone ends a cursor", not (loss and loss.silent_until < call.answered) and f"{call}"
    if not loss:
        return
    lacks = loss.began - loss.start
    yield "A lost cell's backup lacks only seconds", lacks > MOST_LOST_SECONDS and f"It lacks {lacks:.1f} s."
    for call in (call for calls in h.calls.values() for call in calls if "401" in call.failed_tries):
        due = not loss.cell and loss.silent_until < min(call.answered, call.given_up) and call.sent < loss.recovered
        yield "A lost cell 0 alone ends sign-ins", not due and f"{call}"
    for call in h.calls["after the loss"]:
        erased = h.parents[call.about["file"]].keys() & h.erasures
        if all(h.surely_undone(did) or loss.called_off(did) for did in erased):
            missing = not _lists_a_replica(call)
            yield "A lost cell's confirmed files come back, and the others' stay", missing and f"{call}"
