"""Random histories of rules, drains, cancels, removals and undos. Copies come and go in the catalogue alone.

No drain may cost a copy unseen, of the files that were there or of those that come later, and none may change a rule's
words. Where there are stores enough, every drain ends and every rule is met. DRAIN_SEEDS sets the number of histories.
"""

import os
import random
from collections import defaultdict
from contextlib import suppress
from functools import partial
from itertools import combinations

import pytest

from kestrel.catalogue.admin import drain_reports, draining
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.policy import shortfalls
from kestrel.daemons import evaluator
from kestrel.model.errors import DuplicateRule
from kestrel.model.rules import Grouping
from tests.catalogue.test_undo_model import World
from tests.support.rig import running_rig
from tests.support.rule_steps import settle, sql
from tests.support.tapes import DATA, erase, undo

NAMED, SPARE = "BCDEF", "GHIJKLMNOPQR"
CHOSEN = """
SELECT uuid, coalesce(r.stores, p.stores) FROM rules r
LEFT JOIN placements p ON p.rule = r.id AND grouping = 'DATASET' AND dataset = (SELECT id FROM dids WHERE name = $1)
"""


class History:
    def __init__(self, rig, seed, *, roomy, cancels):
        self.rig, self.chance, self.roomy, self.cancels = rig, random.Random(seed), roomy, cancels
        self.open, self.drained, self.story = list(NAMED), [], []
        self.words, self.tops, self.copies = {}, {}, {}  # By rule.
        self.heirs_then = {}  # By rule: the stores that had been made heirs when it was stated.
        self.heirs, self.reopened = set(), set()
        self.apart = set()  # Datasets, each with two rules that had chosen different stores for it before some drain.

    async def begin(self):
        await self.rig.set("upload.keep", "0s")
        self.world = await World(self.rig).fill(self.chance.choice([0, 1, 2]))
        await self.join("empty")

    async def join(self, name):
        await self.rig.create(name)
        await self.rig.attach("box.set", name)

    async def state_a_rule(self):
        chance = self.chance
        top = chance.choice(["box.set", "box.set", "set", "empty", *["set.0"] * bool(self.world.ids)])
        heirs = [name for name in self.open if name in self.heirs]
        stores = chance.sample(self.open, chance.choice([1, 1, 1, 2]))
        stores = [chance.choice(heirs)] if heirs and chance.random() < 0.4 else stores
        copies, grouping = chance.randint(1, len(stores)), chance.choice(list(Grouping))
        with suppress(DuplicateRule):
            rule = await self.rig.add_rule(top, "|".join(stores), copies, grouping=grouping)
            self.words[rule], self.tops[rule], self.heirs_then[rule] = stores, top, set(self.heirs)
            self.copies[rule] = copies
            self.story.append(f"{copies} of {'|'.join(stores)} on {top} by {grouping}")

    async def start_a_drain(self):
        used = {store for locks in (await self.locks()).values() for stores in locks.values() for store in stores}
        likely = [name for name in self.open if name in used.union(self.heirs, *self.words.values())]
        heirs = [name for name in self.open if name in self.heirs]
        self.open.remove(name := self.chance.choice(likely + 3 * heirs or self.open))
        to = [*self.chance.sample(self.open, self.chance.choice([1, 2, 2])), *SPARE * self.roomy]
        self.heirs.update(to)
        self.drained.append(name)
        self.story.append(f"drain {name} to {'|'.join(to)}")
        await self.rig.db.run(partial(draining.start, name=name, destination="|".join(to), move_rules=True, dead=False))
        await self.rig.db.refresh_grid()

    async def cancel_some(self, likelihood):
        for name in [name for name in self.drained if self.cancels and self.chance.random() < likelihood]:
            self.drained.remove(name)
            self.open.append(name)
            self.reopened.add(name)
            self.story.append(f"cancel {name}")
            await self.rig.db.run(partial(draining.cancel, name=name))
            await self.rig.db.refresh_grid()
            await self.rest()

    async def rest(self):
        for _ in range(4):
            await settle(self.rig)
            await sql(self.rig, "UPDATE drains SET pass_from = pass_from - interval '1 hour'")
            await draining.advance(self.rig.db)
            await settle(self.rig)
            await evaluator.retry_hopeful(self.rig.db, shortfalls.Outlooks({}, {}))
            await self.world.copy()
            await self.world.reap()
            await self.world.forget_discarded()

    async def locks(self):
        """By file and rule: the names of the stores at which it keeps a copy, be it leaving or not."""
        uuids, found = dict(await sql(self.rig, "SELECT id, uuid FROM rules")), defaultdict(lambda: defaultdict(set))
        for file in await self.world.look():
            for lock in file.locks:
                if lock.store in file.holders and uuids[lock.rule] in self.words:
                    found[file.name][uuids[lock.rule]].add(self.rig.db.grid.stores[lock.store].name)
        return found

    async def note_separate_choices(self):
        for dataset in "set", "empty":
            chosen = dict(await sql(self.rig, CHOSEN, dataset))
            chosen = {
                rule: set(chosen[rule])
                for rule, top in self.tops.items()
                if top in (dataset, "box.set") and chosen[rule]
            }
            self.apart |= {
                (dataset, *pair) for pair in combinations(chosen, 2) if chosen[pair[0]].isdisjoint(chosen[pair[1]])
            }

    async def check_that_separate_choices_hold_for_later_files(self):
        locks = await self.locks()
        for dataset, one, other in self.apart:
            shared = locks[f"{dataset}.f"][one] & locks[f"{dataset}.f"][other]
            assert shared <= set(self.words[one]) & set(self.words[other]), (dataset, self.story)

    async def check_that_separate_copies_stay_so(self, before):
        """Two rules come to share one only at a store that both their owners named."""
        for file, locks in (await self.locks()).items():
            for one, other in combinations(before.get(file, ()), 2):
                if before[file][one].isdisjoint(before[file][other]):
                    named = set(self.words[one]) & set(self.words[other])
                    assert locks[one] & locks[other] <= named, (file, self.story)

    async def check_that_unlike_words_share_nothing(self):
        """Unless one of the rules named a store that was an heir by then."""
        for file, locks in (await self.locks()).items():
            for pair in combinations(locks, 2):
                knew = any(self.heirs_then[rule].intersection(self.words[rule]) for rule in pair)
                if not knew and set(self.words[pair[0]]).isdisjoint(self.words[pair[1]]):
                    assert locks[pair[0]].isdisjoint(locks[pair[1]]), (file, self.story)

    async def check_that_rules_with_stores_enough_are_met(self):
        for rule, copies in self.copies.items():
            if len(set(self.words[rule]).intersection(self.open)) >= copies:
                found = await self.rig.progress(rule)
                assert found.state == "OK", (self.words[rule], self.tops[rule], found.error, self.story)

    async def unfinished(self):
        reports = [await self.rig.db.read(partial(drain_reports.report, name=name)) for name in self.drained]
        return [report.store for report in reports if not report.done]

    async def one_round(self):
        for _ in range(self.chance.randint(1, 3)):
            await self.state_a_rule()
        await self.world.copy()
        before = await self.locks()
        await self.note_separate_choices()
        erased = self.chance.random() < 0.25 and self.chance.choice(["box.set", "set"])
        if erased:
            await erase(self.rig, erased)
            await settle(self.rig)
        for _ in range(self.chance.choice([1, 1, 2]) if len(self.open) > 4 else 1):
            await self.start_a_drain()
        if erased:
            await self.rest()
            await undo(self.rig, erased)
        await self.rest()
        await self.cancel_some(0.3)
        await self.check_that_separate_copies_stay_so(before)
        await self.check_that_rules_with_stores_enough_are_met()
        for name in sorted(set(self.drained) - set(await self.unfinished())):
            if self.chance.random() < 0.5:
                await store_removal.remove(self.rig.db, name, self.rig.db.run)
                await self.rig.db.refresh_grid()
                self.drained.remove(name)
                self.story.append(f"remove {name}")


@pytest.mark.parametrize("cancels", [False, True], ids=["lasting", "cancels"])
@pytest.mark.parametrize("roomy", [False, True], ids=["tight", "roomy"])
@pytest.mark.parametrize("seed", range(int(os.environ.get("DRAIN_SEEDS", "8"))))
async def test_no_drain_costs_a_copy_unseen(database_url, tmp_path, seed, roomy, cancels):
    async with running_rig(database_url, tmp_path, {name: {} for name in "A" + NAMED + SPARE * roomy}) as rig:
        history = History(rig, seed, roomy=roomy, cancels=cancels)
        await history.begin()
        for _ in range(2):
            await history.one_round()
        await history.join("later")
        for name in ("set", "empty", "later"):
            history.world.ids.append((await rig.upload(f"{name}.f", "A", DATA, name)).id)
        await history.rest()
        await history.cancel_some(0.7)
        await history.check_that_rules_with_stores_enough_are_met()
        await history.check_that_unlike_words_share_nothing()
        await history.check_that_separate_choices_hold_for_later_files()
        if roomy:
            errors = {rule: found.error for rule in history.words if (found := await rig.progress(rule)).state != "OK"}
            assert not errors and not await history.unfinished(), (errors, history.story)
        stored = dict(await sql(rig, "SELECT uuid, clauses -> 0 ->> 'expression' FROM rules WHERE NOT ended"))
        for rule, words in history.words.items():  # One that stays at an heir leaves its text to a new twin.
            text = stored[rule].replace("&*", "") if history.reopened.intersection(words) else stored[rule]
            assert text.split("|") == words
        assert await rig.breaches() == []
