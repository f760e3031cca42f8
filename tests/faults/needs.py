"""Which cells a call needs, by the table in docs/running-cells.md and not by what its refusals say."""

from tests.faults.history import cell_in, cell_of_event, file_of
from tests.faults.session import ONCE

_OF_ONE_FILE = ("upload", "finish", "suspect")  # And of its dataset's home.
_OF_NAMES = ("create", "close", "attach", "detach", "files", "stores", "look up", "download", "label", "labels")
_OF_NAMES += ("add rule", "extend", "move", "remove rule", "progress", "rules", "erase", "undo", "prepare", ONCE)
_OF_NAMES += ("its effect",)
_OF_CELL_0 = ("events", "status", "problems")
_TOLD_AT_HOME = ("dataset.created", "container.created", "rule.added")


class Needs:
    def __init__(self, h):
        self._h = h
        self._homes = {}  # A name that went with a lost cell may be born again elsewhere.
        for call in h.calls["put"]:
            self._homes.setdefault(file_of(call.about["path"]), set()).add(cell_in(call.about["path"]))
        pages = (call.answer["events"] for call in h.calls["births"] + h.calls["events"] if call.done)
        for event in (event for page in pages for event in page if event["kind"] in _TOLD_AT_HOME):
            self._homes.setdefault(event["did"].partition(":")[2], set()).add(cell_of_event(event))

    def rule_out(self, call, cell):
        """Whether the record proves that the call has no need of that cell."""
        about = call.about
        if not cell or cell in self._h.directories or "fitting" in about or "tight" in about.get("account", ""):
            return False  # A limit that is new or nearly spent needs all cells.
        if call.op in _OF_ONE_FILE:
            return all(cell not in self._homes.get(about[key], {cell}) for key in ("file", "did") if key in about)
        if call.op in _OF_NAMES:
            rules = about.get("rules") or [about["rule"]] if about.keys() & {"rule", "rules"} else []
            names = [about.get("did"), *about.get("dids", ()), *about.get("children", ())]
            names += [self._h.rules[id_].did for id_ in rules]
            return all(self._is_elsewhere(name, cell) for name in names if name)
        return call.op in _OF_CELL_0

    def _is_elsewhere(self, name, cell):
        members = self._h.children.get(name, ())
        return cell not in self._homes.get(name, {cell}) and all(self._is_elsewhere(m, cell) for m in members)
