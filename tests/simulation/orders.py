"""What users have been told, and so what may be deleted. It uses no code of Kestrel's.

A call whose outcome is unknown is taken the way that promises less.
"""

import math
import time
from dataclasses import dataclass, field

from tests.simulation.terms import ERASURE_WINDOW, TAPES


@dataclass(eq=False)
class Did:
    name: str
    data: bytes | None = None  # Of a file.
    parents: list["Did"] = field(default_factory=list)
    confirmed: bool = False
    written: bool = False  # Rucio's client has reported success, before any registration.
    erased_at: float = math.inf  # When the erasure that stands was ordered.
    wanted_at: float = 0.0  # No undo window that counts began before this.
    doomed: bool = False  # Its erasure may have become final.


@dataclass(eq=False)
class Rule:
    id: str
    did: Did
    stores: set[str]
    copies: int
    ends_at: float = math.inf
    dormant: bool = False  # An erasure has ended it, and an undo would bring it back.
    former_stores: set[str] = field(default_factory=set)
    met: dict[str, tuple[int, int]] = field(default_factory=dict)  # By file: its copies, and those on tape.

    @property
    def stands(self):
        return not self.dormant and time.time() < self.ends_at

    def move(self, stores, copies, drained):
        """It keeps the old copies until it has the new, and its number of tapes as far as open ones allow."""
        tapes = min(copies, len(stores & set(TAPES) - drained))
        self.met = {name: (min(total, copies), min(taped, tapes)) for name, (total, taped) in self.met.items()}
        self.former_stores |= self.stores
        self.stores, self.copies = stores, copies


class Orders:
    def __init__(self):
        self.dids, self.rules = {}, []
        self.heirs = {}  # Of each store that was ever drained.
        self.apart = {}  # Two rules with no store in common, and a file for which both were met before any drain.

    def add(self, name, data=None):
        return self.dids.setdefault(name, Did(name, data))

    @property
    def files(self):
        """Those that must be kept."""
        return [did for did in self.dids.values() if did.confirmed and not did.doomed]

    def above(self, did):
        """With itself."""
        return [] if did.doomed else [did, *(one for parent in did.parents for one in self.above(parent))]

    def rules_over(self, did):
        above = self.above(did)
        return [rule for rule in self.rules if rule.did in above]

    def allowed(self, stores):
        more = stores.union(*(self.heirs.get(store, ()) for store in stores))
        return stores if more == stores else self.allowed(more)

    def catch_up(self):
        """Before anything is changed or judged."""
        now = time.time()
        for did in sorted(self.dids.values(), key=lambda one: one.data is not None):
            if did.doomed:
                continue
            if any(rule.stands for rule in self.rules_over(did)):
                did.wanted_at = now
            with_its_datasets = did.data is not None and did.parents and all(one.doomed for one in did.parents)
            due = now >= did.wanted_at + ERASURE_WINDOW
            did.doomed = due and bool(with_its_datasets or now >= did.erased_at + ERASURE_WINDOW)

    def forget_copies(self, concerns):
        """Of each rule and file that it `concerns`."""
        for rule in self.rules:
            rule.met = {name: had for name, had in rule.met.items() if not concerns(rule, self.dids[name])}
        self.apart = {(*two, file): None for *two, file in self.apart if not any(concerns(one, file) for one in two)}

    def note_lapse(self, file):
        """It was attached, or an upload has found it at its store. That calls off its own erasure."""
        file.erased_at = math.inf
        for rule in self.rules:
            rule.ends_at = 0 if rule.did is file and rule.dormant else rule.ends_at

    def note_undo(self, did, restored):
        """It was accepted, so the erasure was not final."""
        did.erased_at = math.inf
        did.doomed = False
        for file in self.dids.values():
            file.doomed &= not (did in file.parents and file.erased_at == math.inf)
        for rule in self.rules:
            if rule.did is did and rule.dormant:
                drained = self.allowed(rule.stores | rule.former_stores) & self.heirs.keys()
                rule.met = {} if drained else {name: (0, tapes) for name, (_, tapes) in rule.met.items()}
                rule.dormant, rule.ends_at = False, rule.ends_at if rule.id in restored else 0
