"""The five invariants, judged from the API's answers and the stores' disks."""

import asyncio
import logging
import math
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import combinations
from pathlib import Path
from urllib.parse import urlsplit

from kestrel.standin.spec import PREFIX
from tests.simulation.terms import ARCHIVE_DELAY, BUFFER, READ_DIRECTLY, TAPES
from tests.simulation.witnesses import Witnesses
from tests.support.stored import name_first

log = logging.getLogger(__name__)

LOSS, WRONG, UNLOCKED, CHECK, UNSETTLED = "1 loss", "2 wrong answer", "3 copy taken", "4 check", "5 unsettled"
PATIENCE = 300  # Seconds after the last fault.


@dataclass(eq=False)
class Copy:
    """A path that has had a file's right bytes."""

    store: str
    since: float
    until: float = math.inf
    listed: bool = False
    damaged: bool = False  # By the story.
    must_be_missed: bool = False  # Kestrel must find that out with no reader's help.
    struck: bool = False  # Damaged, and by no power cut. Those may cost a copy, but never a confirmed file.
    rotten: bool = False  # It is still there, with its size and its cached checksum.
    listed_at: float = 0  # When it was last seen listed.
    locked_at: float = 0  # When it was last seen locked. It became spare after that.
    readings: list[float] = field(default_factory=list)  # When its store read it whole, while it was good.
    reports: list[float] = field(default_factory=list)


def _counts(copy, asked_at):
    """For a rule that was asked about then. What the story has damaged may not have been noticed yet."""
    archived = copy.store not in TAPES or copy.since + ARCHIVE_DELAY <= time.time() + 0.5
    return copy.damaged or (copy.until >= asked_at and archived)


class Judge:
    def __init__(self, cluster, orders):
        self.cluster, self.orders = cluster, orders
        self.copies = defaultdict(dict)  # By file, and then by store and path.
        self.breaches, self.seen = [], Counter()  # The second shows that the story has come about.
        self._unnoticed, self._met, self._looks, self._is_settling = [], set(), 0, False
        self._listed_at, self._resting_on_buffer = 0, set()
        cluster.watchers.append(self._note_change)
        cluster.reading_watchers.append(self._note_reading)

    def breach(self, invariant, text):
        log.error("BREACH %s: %s", invariant, text)
        self.breaches.append(f"{invariant}: {text}, at {asyncio.get_running_loop().now:.3f} s")

    def holders(self, name, since=math.inf):
        """The stores that have its right bytes, or have had them since then."""
        return {copy.store for copy in self.copies[name].values() if copy.until >= since}

    def note_confirmation(self, file):
        self.orders.catch_up()
        self.seen["upload confirmed"] += 1
        if not (file.doomed or self.holders(file.name) or self._was_struck(file.name)):
            self.breach(LOSS, f"the upload of {file.name} is confirmed, and no store has its bytes")
        file.confirmed = True

    def note_damage(self, name, copy, *, by_power_cut=False):
        copy.until, copy.damaged, copy.struck = time.time(), True, not by_power_cut
        self.orders.catch_up()
        self.orders.forget_copies(lambda rule, file: file.name == name)
        if self.orders.dids[name] in self.orders.files and not (self.holders(name) or self._was_struck(name)):
            self.breach(LOSS, f"a power cut at {copy.store} took the last good bytes of {name}")

    def note_report(self, name, store):
        for copy in self.copies[name].values():
            if copy.store == store:
                copy.reports.append(time.time())

    def _note_reading(self, store, path):
        copy = self.copies.get(name_first(path).partition(".")[0], {}).get((store, path))
        if copy and copy.until == math.inf:
            copy.readings.append(time.time())
            log.info("%s has read %s", store, path)

    def _was_struck(self, name):
        return any(copy.struck for copy in self.copies[name].values())

    def _is_whole(self, name):
        return not any(copy.damaged for copy in self.copies[name].values())

    def _note_change(self, store, op, paths):
        self.seen["dark file deleted"] += op == "delete" and paths[0].startswith("litter")
        for path in paths:
            if not (file := self.orders.dids.get(name_first(path).partition(".")[0])):
                continue
            place, copy = Path(self.cluster.stores[store].root, path), self.copies[file.name].get((store, path))
            was_good, is_good = copy and copy.until == math.inf, place.is_file() and place.read_bytes() == file.data
            if is_good and not was_good:
                self.copies[file.name][store, path] = Copy(store, time.time())
                self.seen[f"{op} to {'tape' if store in TAPES else 'disk'}"] += 1
                log.info("%s has %s", store, path)
            elif was_good and not is_good:
                copy.until = time.time()
                log.info("%s no longer has %s", store, path)
                self._judge_removal(file, copy)

    def _judge_removal(self, file, copy):
        self.orders.catch_up()
        left = self.holders(file.name)
        self.seen["copy deleted" if left else "last copy deleted"] += copy.listed
        if file.doomed or not (file.confirmed or file.written):
            return
        self._judge_witnesses(file, copy, left)
        for rule in self.orders.rules_over(file) if copy.listed and copy.store not in left else ():
            total, tapes = rule.met.get(file.name, (0, 0))
            allowed = self.orders.allowed(rule.stores | rule.former_stores)
            kept = left & allowed
            short = rule.stands and len(kept) < total
            waits = rule.dormant and time.time() < rule.ends_at and not allowed & self.orders.heirs.keys()
            short_of_tapes = (rule.stands or waits) and copy.store in TAPES and len(kept & set(TAPES)) < tapes
            if copy.store in allowed and (short or short_of_tapes):
                had = f"rule {rule.id} had {total} copies of {file.name}, {tapes} on tape"
                self.breach(UNLOCKED, f"{had}, and the one at {copy.store} went, leaving {sorted(kept)}")

    def _judge_witnesses(self, file, copy, left):
        large = self.cluster.large and len(file.data) > READ_DIRECTLY
        witnesses = Witnesses(self.copies[file.name].values(), large, file.name not in self._resting_on_buffer)
        if not left and not witnesses.excuse(copy):
            self.breach(LOSS, f"the last good bytes of {file.name} went from {copy.store}")
        elif copy.listed and not witnesses.of(copy):
            self.breach(LOSS, f"{file.name} went from {copy.store}, and no witness had been read for that")
        elif left == {BUFFER} and not witnesses.excuse(copy):
            self._resting_on_buffer.add(file.name)
        self.seen["witness failed in the time assumed"] += not left

    async def look(self):
        """Returns the progress of the rules."""
        for crash in self.cluster.crashes:
            self.breach(UNSETTLED, crash)
        self.cluster.crashes.clear()
        await self._look_at_replicas()
        return await self._look_at_rules()

    async def _look_at_replicas(self):
        self.orders.catch_up()
        files, asked_at, self._unnoticed = self.orders.files, time.time(), []
        self._listed_at = asked_at
        if not files:
            return
        dids = [{"scope": "t", "name": file.name} for file in files]
        answer = await self.cluster.call("POST", "/replicas/list", {"dids": dids, "ignore_availability": True})
        self.orders.catch_up()
        listed = {line["name"]: line["rses"] for line in answer.lines} if answer.ok else {}
        if not answer.ok and any(file.doomed for file in files):
            return
        for file in files:
            if file.name not in listed and not file.doomed:
                return self.breach(LOSS, f"{file.name} is no longer registered: {answer.ok or answer}")
            for store, urls in listed.get(file.name, {}).items():
                for url in urls:
                    copy = self.copies[file.name].get((store, path := urlsplit(url).path.removeprefix(PREFIX)))
                    if copy and (copy.damaged or copy.until >= asked_at):
                        copy.listed, copy.listed_at = True, asked_at
                        self._unnoticed += [f"{path} is still listed at {store}"] * copy.must_be_missed
                        self.seen["replica listed"] += 1
                    else:
                        self.breach(WRONG, f"{path} is listed at {store}, which does not have its bytes there")

    async def _look_at_rules(self):
        if not self.orders.rules:
            return {}
        beneath, asked_at = {file: self.orders.rules_over(file) for file in self.orders.files}, time.time()
        ids = [rule.id for rule in self.orders.rules]
        progress = (await self.cluster.call("POST", "/v1/rules/progress", {"ids": ids})).body
        self.orders.catch_up()
        met = {}
        for rule in self.orders.rules:
            if rule.stands and not rule.did.doomed and rule.id not in progress:
                self.breach(WRONG, f"rule {rule.id} has ended unasked")
            elif rule.stands and progress.get(rule.id, {}).get("state") == "OK":
                met[rule] = [
                    one for one, over in beneath.items() if rule in over and rule in self.orders.rules_over(one)
                ]
                for file in met[rule]:
                    self._judge_met(rule, file, asked_at)
        if self._has_news(met):
            await self._look_at_locks(met)
        return progress

    def _judge_met(self, rule, file, asked_at):
        at = {copy.store for copy in self.copies[file.name].values() if _counts(copy, asked_at)}
        self.seen["rule met"] += 1
        if len(at & self.orders.allowed(rule.stores)) < rule.copies:
            wanted = f"{rule.copies} of {sorted(rule.stores)}"
            self.breach(WRONG, f"rule {rule.id} for {wanted} is OK, but {file.name} is at {sorted(at)}")

    def _has_news(self, met):
        """Locks are dear to list, so that is done when a rule has been met anew, and now and then."""
        pairs, self._looks = {(rule, file) for rule, files in met.items() for file in files}, self._looks + 1
        fresh, self._met = pairs - self._met, pairs
        return bool(met) and (fresh or self._looks % 8 == 0 or self._is_settling)

    async def _look_at_locks(self, met):
        """Another rule's copy can hide that a rule has lost its own. Only rules that stay OK meanwhile count."""
        answers = {rule: await self.cluster.call("GET", f"/rules/{rule.id}/locks") for rule in met}
        numbers = {rule: await self.cluster.call("GET", f"/rules/{rule.id}") for rule in met}
        self.orders.catch_up()
        stores = defaultdict(dict)  # By file and rule.
        for rule, files in met.items():
            if not (rule.stands and answers[rule].ok and numbers[rule].ok and numbers[rule].body["state"] == "OK"):
                continue
            for file in files:
                locks = [lock for lock in answers[rule].lines if lock["name"] == file.name]
                if len(locks) == rule.copies and all(lock["state"] == "OK" for lock in locks):
                    stores[file][rule] = own = {lock["rse"] for lock in locks}
                    for copy in self.copies[file.name].values():
                        if copy.store in own and copy.listed_at == self._listed_at:
                            copy.locked_at = self._listed_at
                    self._judge_tapes(rule, file, own, numbers[rule].body.get("tapes"))
        for file, of_rules in stores.items():
            self._judge_apart(file, of_rules)

    def _judge_tapes(self, rule, file, stores, number):
        """A rule that has no number keeps what each file has."""
        had, has = rule.met.get(file.name, (0, 0))[1], len(stores & set(TAPES))
        if has < had:
            self.breach(UNLOCKED, f"rule {rule.id} had {had} on tape, and is OK with {file.name} at {sorted(stores)}")
        if self._is_whole(file.name):
            rule.met[file.name] = rule.copies, max(had, has if number is None else min(has, number))

    def _judge_apart(self, file, stores):
        for one, other in combinations([rule for rule in stores if not rule.former_stores], 2):
            if not (one.stores & other.stores or (one.stores | other.stores) & self.orders.heirs.keys()):
                self.orders.apart[one, other, file] = None
            if (one, other, file) in self.orders.apart and (shared := stores[one] & stores[other]):
                self.breach(UNLOCKED, f"rules {one.id} and {other.id} now share {file.name} at {sorted(shared)}")

    async def check(self):
        for breach in (await self.cluster.call("POST", "/v1/check")).body["breaches"]:
            self.breach(CHECK, breach)

    async def settle(self):
        """Once the faults are over."""
        give_up, self._is_settling = time.time() + PATIENCE, True
        while (unsettled := await self._unsettled()) and time.time() < give_up and not self.breaches:
            await asyncio.sleep(5)
        for text in () if self.breaches else unsettled:
            self.breach(UNSETTLED, text)

    async def _unsettled(self):
        """Only a drain or a lost file is a reason for a rule to stay unmet."""
        progress = await self.look()
        found = list(self._unnoticed)
        lost = [file for file in self.orders.dids.values() if file.data and not self._has_listed_copy(file)]
        for rule in self.orders.rules:
            if (now := progress.get(rule.id)) and now["state"] != "OK":
                lacks_a_file = any(rule.did in (file, *file.parents, *_grandparents(file)) for file in lost)
                has_reason = lacks_a_file or self.orders.allowed(rule.stores) & self.orders.heirs.keys()
                if not (now["state"] == "STUCK" and now["error"] and has_reason):
                    found.append(f"rule {rule.id} for {rule.copies} of {sorted(rule.stores)} is {now}")
        return found

    def _has_listed_copy(self, file):
        return any(copy.listed and copy.until == math.inf for copy in self.copies[file.name].values())


def _grandparents(file):
    return [container for dataset in file.parents for container in dataset.parents]
