"""Sets what was asked for against what the stores did, copy by copy."""

from collections import defaultdict
from typing import NamedTuple

from benchmarks.background import Dataset
from benchmarks.mix.records import NEVER, Seen, name_in
from benchmarks.mix.scenario import OLDEST, Rule
from benchmarks.mix.trace import Step, key_of
from kestrel.model.names import is_clients_path
from kestrel.standin import synthetic

CLOCKS = 0.02  # Seconds by which the clocks of two machines may differ.

LOCKED = "P4: a listed replica with a lock was handed to deletion"
DOOMED = "P4: a listed replica was handed to deletion while a rule asked for it"
UNEXPLAINED = "P4: a file left a store while a rule asked for it there"
NEVER_LISTED = "A copy was given up and cleaned away without ever being listed"
ALREADY_DOOMED = "An unlocked replica was handed to deletion before the rule was acknowledged"


class Work(NamedTuple):
    due: float
    done: float
    stores: tuple[str | None, ...] = ()  # Where it is done, and then its source if that is known.
    name: str = ""  # Of its file.
    rule: Rule | None = None
    came: float = NEVER  # Of a copy, by its store's log, whether or not it counts as done.


class Stay(NamedTuple):
    """A path's time at its store, by the store's log, and its steps in the catalogue."""

    came: float
    left: float
    path: str
    steps: list[Step]

    def doomed_between(self, first, last):
        return any(step.dooms_listed and first + CLOCKS < step.began < last - CLOCKS for step in self.steps)

    def explanation(self, acknowledged):
        """Why its deletion broke no promise to a rule. Only a whole record explains it, never the lack of one."""
        match self.steps:
            case [Step(was="copying", became="leftover"), Step(was="leftover", became="deleting")]:
                return NEVER_LISTED
            case [Step(began, "available", "deleting", locked=False)] if began <= acknowledged + CLOCKS:
                return ALREADY_DOOMED
        return None

    def __str__(self):
        return "; ".join([f"{self.path} stayed from {self.came:.2f} to {self.left:.2f} s", *map(str, self.steps)])


class Report(NamedTuple):
    kind: str
    text: str
    stays: tuple[Stay, ...] = ()
    rule: Rule | None = None  # One that asked for the file.
    name: str | None = None


class Ledger:
    """`copies`, `deletions` and `repairs` list the work that does not need the hung store."""

    def __init__(self, scenario, machines, steps):
        self.scenario, self._steps = scenario, steps
        self.seen = _merge([seen for machine in machines for seen in machine.loads])
        self.stores = {name: evidence for machine in machines for name, evidence in machine.stores.items()}
        if absent := set(scenario.stores) - set(self.stores):
            raise ValueError(f"There is no evidence from {', '.join(sorted(absent))}.")
        self.rules = {rule.id: rule for rule in scenario.expiring}
        self.breaches = [Report(*breach.split(": ", 1)) for breach in self.seen.breaches]
        self.cleared = []  # Reports that look like breaches in a store's log, and that the steps explain.
        self.wasted = 0  # Copies that arrived whole, and were given up.
        self.copies, self.deletions, self.repairs, self.big_copies = [], [], [], []
        self.left_out = 0  # Copies due in the measured time.
        self._written = defaultdict(dict)  # By store and path.
        self._deleted = defaultdict(dict)
        self._paths = defaultdict(lambda: defaultdict(list))  # By store and name.
        for name, evidence in self.stores.items():
            self._read_log(name, evidence)
        self._follow_rules()
        self._follow_uploads()
        self._follow_losses()
        self._check_sightings()
        self.harmed = {name for machine in machines for name in machine.harmed}
        if self.harmed:  # Their copies may come and go at any time, so they are held only to `lost`.
            self.breaches = [each for each in self.breaches if each.name not in self.harmed]
        self._check_steps()

    def lost(self):
        """The confirmed uploads of which no store has the right bytes at the end."""
        whole = {
            name_in(path)
            for store, evidence in self.stores.items()
            for path in self._written[store].keys() - self._deleted[store].keys() - set(evidence.damaged)
        }
        return [upload.name for upload in self.seen.uploads if upload.available < NEVER and upload.name not in whole]

    def writes(self, name):
        """Each store that got its right bytes at a path of Kestrel's own, with the time at which that ended."""
        return [
            (store, self._written[store][path]) for store, paths in self._paths.items() for path in paths.get(name, ())
        ]

    def _read_log(self, store, evidence):
        written, deleted, paths = self._written[store], self._deleted[store], self._paths[store]
        big = self.scenario.big_rule
        for change in evidence.changes:
            if change.op != "delete":
                written[change.path] = change.time
                if not is_clients_path(change.path):  # Only an upload that has been sealed is a replica.
                    paths[name_in(change.path)].append(change.path)
            elif synthetic.name_in(change.path) is None:
                deleted[change.path] = change.time
            else:
                self.breaches.append(Report("P4: a lasting replica was deleted", f"{store} lost {change.path}"))
        if store == big.store:
            for name in [name for name in paths if name.startswith(big.dataset)]:
                self.big_copies.append(self._stay(store, name, big.at, NEVER, big)[0])
        self.breaches += [
            Report("P1: a file is missing or damaged", f"{path} at {store}", name=name_in(path))
            for path in evidence.damaged
        ]
        self.wasted += sum(steps[0].was == "copying" for path in written if (steps := self._steps.get(key_of(path))))

    def _stay(self, store, name, since, promised, rule=None):
        """When the file came to the store for a lock, and when it had left again. Notes the promises broken.

        `promised` is when Kestrel said that it was there. Without a `rule`, the lock is a lasting one.
        """
        acknowledged, until = (self.seen.accepted.get(rule.id, NEVER), rule.expires) if rule else (since, NEVER)
        written, deleted = self._written[store], self._deleted[store]
        stays = tuple(
            Stay(written[path], deleted.get(path, NEVER), path, self._steps.get(key_of(path), ()))
            for path in self._paths[store].get(name, ())
            if written[path] < until + OLDEST and deleted.get(path, NEVER) > since
        )
        lasting = [stay.came for stay in stays if stay.left >= until - CLOCKS]

        def note(reports, kind):
            text = f"{name} was asked for at {store} from {acknowledged:.2f} to {until:.2f} s"
            text += f", and promised at {promised:.2f} s" if promised < NEVER else ""
            reports.append(Report(kind, text, stays, rule, name))

        if min(lasting, default=NEVER) > promised + CLOCKS:
            note(self.breaches, "P1/P3/P4: a file was promised, and was not there or did not stay")
        elif any(stay.doomed_between(acknowledged, until) for stay in stays):
            note(self.breaches, DOOMED)
        elif stays and not lasting:
            if all(explanations := [stay.explanation(acknowledged) for stay in stays]):
                note(self.cleared, explanations[-1])
            else:
                note(self.breaches, UNEXPLAINED)
        copied = min((came for came in lasting if came >= since - CLOCKS), default=NEVER)  # An older one is no copy.
        return copied, max((stay.left for stay in stays), default=NEVER)

    def _follow(self, rule, name, due, promised, verified):
        came, left = self._stay(rule.store, name, due, promised, rule)
        if self.scenario.needs_hung(rule):
            self.left_out += int(due) in self.scenario.shape.window
            return
        self.copies.append(Work(due, came if verified else NEVER, (rule.store, rule.source), name, rule, came))
        if came < NEVER:
            self.deletions.append(Work(rule.expires, left, (rule.store,), name, rule))

    def _verified(self, rule):
        """A copy in a store's log counts only if its rule turned OK, or still has time to."""
        shape = self.scenario.shape
        return rule.id in self.seen.ok_at or rule.complete + shape.oldest > shape.window.stop

    def _follow_rules(self):
        for rule in self.scenario.rules:
            if rule.id in self.seen.accepted:
                promised, verified = self.seen.ok_at.get(rule.id, NEVER), self._verified(rule)
                for name in map(Dataset(rule.dataset, rule.files, ()).file, range(rule.files)):
                    self._follow(rule, name, rule.at, promised, verified)

    def _follow_uploads(self):
        # A failed upload is counted as that. It also keeps its rule from being OK until it is given up.
        waiting = {upload.rule for upload in self.seen.uploads if upload.available == NEVER}
        for upload in self.seen.uploads:
            rule = self.rules[upload.rule]
            if upload.available < NEVER:
                self._stay(rule.source, upload.name, upload.due, upload.available)
            if upload.available < NEVER and rule.id in self.seen.accepted:
                ok_at = self.seen.ok_at.get(rule.id, NEVER)
                promised = ok_at if upload.available < self.seen.ok_asked.get(rule.id, 0) else NEVER
                self._follow(rule, upload.name, upload.due, promised, rule.id in waiting or self._verified(rule))
            elif self.scenario.needs_hung(rule):
                self.left_out += int(upload.due) in self.scenario.shape.window

    def _follow_losses(self):
        for loss in self.scenario.losses:
            listed = self.seen.repaired_at.get(loss.path, NEVER)
            self._stay(loss.dataset.stores[0], loss.dataset.file(0), 0, listed)
            if not self.scenario.needs_hung(loss):
                self.repairs.append(Work(loss.at, listed, name=loss.dataset.file(0)))

    def _check_sightings(self):
        for sighting in self.seen.sightings:
            store, path = sighting.store, sighting.path
            came, left = self._written[store].get(path, NEVER), self._deleted[store].get(path, NEVER)
            there = came <= sighting.answered + CLOCKS and left >= sighting.asked - CLOCKS
            if not there and synthetic.name_in(path) is None:
                text = f"{path} was listed at {store} at {sighting.asked:.2f} s"
                self.breaches.append(Report("P1: a listed replica was not there", text, name=name_in(path)))

    def _check_steps(self):
        """This covers every replica, and also a deletion that has not reached its store."""
        self.breaches += [
            Report(LOCKED, f"The path ending in {key}: {step}")
            for key, steps in self._steps.items()
            for step in steps
            if step.dooms_listed and step.locked
        ]


def _merge(parts):
    whole = Seen(lookups=defaultdict(list))
    for part in parts:
        for field in ("uploads", "big_progress", "big_failures", "sightings", "breaches", "lags"):
            getattr(whole, field).extend(getattr(part, field))
        for field in ("accepted", "ok_asked", "ok_at", "repaired_at"):
            getattr(whole, field).update(getattr(part, field))
        for second, delays in part.lookups.items():
            whole.lookups[second] += delays
        for total, tally in ((whole.warm_up, part.warm_up), (whole.measured, part.measured)):
            total.calls += tally.calls
            total.failures.update(tally.failures)
        whole.connections += part.connections
    return whole
