"""Sets what was asked for against what the stores did, copy by copy."""

from collections import Counter, defaultdict
from typing import NamedTuple

from benchmarks.background import Dataset
from benchmarks.mix.records import NEVER, Seen, name_in
from benchmarks.mix.scenario import OLDEST
from kestrel.standin import synthetic

CLOCKS = 0.02  # Seconds by which the clocks of two machines may differ.


class Work(NamedTuple):
    due: float
    done: float


class Ledger:
    """`copies`, `deletions` and `repairs` list the work that does not need the hung store."""

    def __init__(self, scenario, machines):
        self.scenario = scenario
        self.seen = _merge([seen for machine in machines for seen in machine.loads])
        self.stores = {name: evidence for machine in machines for name, evidence in machine.stores.items()}
        if absent := set(scenario.stores) - set(self.stores):
            raise ValueError(f"There is no evidence from {', '.join(sorted(absent))}.")
        self.rules = {rule.id: rule for rule in scenario.expiring}
        self.breaches = list(self.seen.breaches)
        self.wronged = []  # The rule and the file's name, for each breach of a rule.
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

    def _read_log(self, store, evidence):
        written, deleted, paths = self._written[store], self._deleted[store], self._paths[store]
        big = self.scenario.big_rule
        for change in evidence.changes:
            if change.op != "delete":
                written[change.path] = change.time
                paths[name_in(change.path)].append(change.path)
            elif synthetic.name_in(change.path) is None:
                deleted[change.path] = change.time
            else:
                self.breaches.append(f"P4: {store} lost {change.path}, which a lasting rule locks")
        if store == big.store:
            for name in [name for name in paths if name.startswith(big.dataset)]:
                self.big_copies.append(self._stay(store, name, big.at, big.expires, NEVER)[0])
        self.breaches += [f"P1: {path} is missing or damaged on {store}'s disk" for path in evidence.damaged]

    def _stay(self, store, name, since, locked_until, promised):
        """When the file came to the store for a lock, and when it had left again. Notes the promises broken.

        `promised` is when Kestrel said that it was there. A copy deleted before then may have been a failed attempt.
        """
        written, deleted = self._written[store], self._deleted[store]
        stays = [(written[path], deleted.get(path, NEVER)) for path in self._paths[store].get(name, ())]
        stays = [(came, left) for came, left in stays if came < locked_until + OLDEST and left > since]
        lasting = [came for came, left in stays if left >= locked_until - CLOCKS]
        if min(lasting, default=NEVER) > promised + CLOCKS:
            self.breaches.append(f"P1/P3/P4: {name} was promised at {store} at {promised:.2f} s, and stayed {stays}")
        elif stays and not lasting:
            self.breaches.append(f"P4: {name} was locked at {store} until {locked_until:.2f} s, and stayed {stays}")
        copied = min((came for came in lasting if came >= since - CLOCKS), default=NEVER)  # An older one is no copy.
        return copied, max((left for _, left in stays), default=NEVER)

    def _follow(self, rule, name, due, promised, verified):
        known = len(self.breaches)
        came, left = self._stay(rule.store, name, due, rule.expires, promised)
        if len(self.breaches) > known:
            self.wronged.append((rule, name))
        if self.scenario.needs_hung(rule):
            self.left_out += int(due) in self.scenario.shape.window
            return
        self.copies.append(Work(due, came if verified else NEVER))
        if came < NEVER:
            self.deletions.append(Work(rule.expires, left))

    def _verified(self, rule):
        """A copy in a store's log counts only if its rule turned OK, or still has time to."""
        return rule.id in self.seen.ok_at or rule.complete + OLDEST > self.scenario.shape.window.stop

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
                self._stay(rule.source, upload.name, upload.due, NEVER, upload.available)
            if upload.available < NEVER and rule.id in self.seen.accepted:
                ok_at = self.seen.ok_at.get(rule.id, NEVER)
                promised = ok_at if upload.available < self.seen.ok_asked.get(rule.id, 0) else NEVER
                self._follow(rule, upload.name, upload.due, promised, rule.id in waiting or self._verified(rule))
            elif self.scenario.needs_hung(rule):
                self.left_out += int(upload.due) in self.scenario.shape.window

    def _follow_losses(self):
        for loss in self.scenario.losses:
            listed = self.seen.repaired_at.get(loss.path, NEVER)
            self._stay(loss.dataset.stores[0], loss.dataset.file(0), 0, NEVER, listed)
            if not self.scenario.needs_hung(loss):
                self.repairs.append(Work(loss.at, listed))

    def _check_sightings(self):
        for sighting in self.seen.sightings:
            store, path = sighting.store, sighting.path
            came, left = self._written[store].get(path, NEVER), self._deleted[store].get(path, NEVER)
            there = came <= sighting.answered + CLOCKS and left >= sighting.asked - CLOCKS
            if not there and synthetic.name_in(path) is None:
                self.breaches.append(f"P1: {path} was listed at {store} at {sighting.asked:.2f} s, and was not there")


def _merge(parts):
    whole = Seen(lookups=defaultdict(list), failures=Counter())
    for part in parts:
        for field in ("uploads", "big_progress", "sightings", "breaches", "lags"):
            getattr(whole, field).extend(getattr(part, field))
        for field in ("accepted", "ok_asked", "ok_at", "repaired_at", "failures"):
            getattr(whole, field).update(getattr(part, field))
        for second, delays in part.lookups.items():
            whole.lookups[second] += delays
        whole.calls += part.calls
        whole.connections += part.connections
    return whole
