"""What a run may break if a cell was lost and restored, as docs/backup.md admits, and what it must show besides."""

import re
from datetime import datetime

from tests.faults.bystanders import cell_in
from tests.faults.census import FILES_LOST
from tests.faults.history import file_of
from tests.faults.record import NEVER
from tests.faults.schedule import CELL_LOST
from tests.faults.session import LATE, PATIENCE_SECONDS, QUESTIONS, TRY_SECONDS

MOST_LOST_SECONDS = 6  # Three cuts.
DYING_SECONDS = 2  # From one machine's end to the last one's.
NEVER_EXCUSED = ("P4 the last", "P4 every file", "P4 a write-off", "P5", "`kestrel check`", "No call", "A lost cell")


class Loss:
    _revoked = frozenset()

    def __init__(self, h, fault, restore):
        self._h, self.cell, self.end = h, fault.cell, fault.began + DYING_SECONDS
        self.start = datetime.fromisoformat(re.search(r"Restored to (\S+)\.", restore.answer)[1]).timestamp()
        self.restored = restore.answered
        births = {file_of(call.about["path"]): cell_in(call.about["path"]) for call in h.calls["put"]}
        self.elsewhere = {name for name, cell in births.items() if cell != self.cell}
        self.doubtful = set(self._changed_meanwhile()) - self.elsewhere
        if not self.cell:  # The restore ends all sign-ins. A try that was held back may have an old token.
            used = {c.about.get("account", "") for cs in h.calls.values() for c in cs if c.sent < restore.answered}
            self._revoked = {account for account in used if account.startswith("token-")}
            self._revoked |= {late.id for late in h.calls[LATE] if late.sent < restore.answered + 2 * PATIENCE_SECONDS}

    @classmethod
    def of(cls, h):
        faults = (fault for fault in h.faults if fault.kind == CELL_LOST)
        restores = (call for call in h.calls["command"] if call.done and "--cell" in call.about["words"])
        return next((cls(h, *pair) for pair in zip(faults, restores, strict=False)), None)

    def _changed_meanwhile(self):
        """The files, collections and rules that were written to after the backup's end."""
        for call in (call for op, calls in self._h.calls.items() if op not in QUESTIONS for call in calls):
            about, last = call.about, call.answered if call.done else call.sent + TRY_SECONDS
            if self.start <= last and (call.answered if call.done else call.sent) <= self.end:
                yield from [about["file"]] if "file" in about else filter(None, map(about.get, ("did", "rule")))
        for event in self._h.events:  # Its record in the catalogue comes a little later.
            if self.start - TRY_SECONDS <= event.time <= self.end:
                yield file_of(event.path)

    def excuses(self, promise, complaint):
        h, named = self._h, set(re.findall(r"[\w-]+", complaint))
        if promise.startswith(NEVER_EXCUSED):
            return False
        if promise == "P3 every rule ends OK":  # An upload that was open may have been confirmed since, so it is lost.
            files = (name for id_ in named & h.rules.keys() for name in h.children[h.rules[id_].did])
            return FILES_LOST in complaint and any(map(self._was_open, files))
        if promise == "An erased file is gone":  # The restore calls erasures off.
            dids = (did for name in named & h.files.keys() for did in h.parents[name])
            return any(h.erasures[did].sent <= self.end for did in dids)
        if "status=401" in complaint:
            return bool(named & self._revoked)
        return bool(named & self.doubtful)

    def _was_open(self, name):
        begun = any(call.about["file"] == name and call.sent <= self.end for call in self._h.calls["upload"])
        return begun and name not in self.elsewhere and self._h.files[name].verified == NEVER


def a_lost_cell_comes_back(h):
    if any(fault.kind == CELL_LOST for fault in h.faults):
        resumed = any(call.done and "resume" in call.about["words"] for call in h.calls["command"])
        yield "A lost cell is restored", not resumed and "Deletion was not resumed."
    loss = Loss.of(h)
    for call in (call for call in h.calls["events"] if call.status == 410):
        yield "A lost cell alone ends a cursor", not (loss and loss.end < call.answered) and f"{call}"
    if not loss:
        return
    lacks = loss.end - DYING_SECONDS - loss.start
    yield "A lost cell's backup lacks only seconds", lacks > MOST_LOST_SECONDS and f"It lacks {lacks:.1f} s."
    for call in h.calls["after the loss"]:
        if not any(did in h.erasures for did in h.parents[call.about["file"]]):
            listed = call.done and call.answer and call.answer[0]["rses"]
            yield "A lost cell's confirmed files come back, and the others' stay", not listed and f"{call}"
    for call in h.final("files"):
        shown = {row["name"] for row in call.answer} if call.done else set()
        for name in h.files_under(call.about["did"], call.sent, call.answered) & loss.elsewhere:
            yield "A lost cell takes no other's file from its collections", name not in shown and f"{name}: {call}"
