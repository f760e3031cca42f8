"""After each step of a seeded history, every byte has the one payer that a simple model names, and limits hold."""

import asyncio
import random
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import pytest

from kestrel.catalogue.copies import files
from kestrel.catalogue.lifecycle import collections, upload_steps, uploads
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import evaluation, keepers, limits, rules
from kestrel.decisions.deletion.sparing import spare
from kestrel.decisions.files.consequences import tallies
from kestrel.decisions.uploads.attempts import Faulty, Verified
from kestrel.model.counts import PAID_FOR
from kestrel.model.errors import DuplicateRule, InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.rules import Clause, Grouping, RuleRequest, Terms
from tests.support.rig import only
from tests.support.rule_steps import new_account, new_scope

LIMITS = {"mei": {"*": 120}, "raj": {"A": 50, "B|C": 70, "C": 40}}
STEPS = 150


@dataclass
class Modelled:
    id: int
    owner: int
    size: int
    open: dict = field(default_factory=dict)  # The attempts at each store.
    arrived: set = field(default_factory=set)
    once_locked: set = field(default_factory=set)
    datasets: set = field(default_factory=set)


class World:
    def __init__(self, rig, chance, accounts, datasets):
        self.rig, self.chance, self.accounts, self.datasets = rig, chance, accounts, datasets
        self.files, self.promised, self.seen = {}, {}, Counter()

    async def standing(self, account):
        return (await self.rig.db.read(lambda tx: limits.standings(tx, [account])))[account]

    def room(self, standing, store):
        """Beside all that the account pays for."""
        covering = {self.rig.db.grid.index.matching(where): size for where, size in standing.limits.items()}
        used = standing.bytes + standing.held
        return min(size - limits.total(used, stores) for stores, size in covering.items() if store in stores)

    async def upload(self):
        """Several at once, of new files and of known ones."""
        owner = self.chance.choice(list(self.accounts))
        names = {Did(self.accounts[owner], f"f{self.chance.randrange(12)}") for _ in range(3)}
        store, before = self.rig.store(self.chance.choice("ABC")), await self.standing(owner)
        sizes = {
            did: self.files[did].size if did in self.files else self.chance.randint(1, 20) for did in sorted(names)
        }
        wanted = [uploads.Upload(did, size, 1, store.name, Author(owner)) for did, size in sizes.items()]
        outcomes = await asyncio.gather(*(self.rig.db.run(partial(uploads.start, uploads=[one])) for one in wanted))
        after = await self.standing(owner)
        assert after.held == before.held or self.room(after, store.id) >= 0
        for one, [outcome] in zip(wanted, outcomes, strict=True):
            if isinstance(outcome, InsufficientAccountLimit):
                assert self.room(after, store.id) < one.bytes
                self.seen["upload refused"] += 1
                continue
            file = self.files.setdefault(one.did, Modelled(outcome.file.id, owner, one.bytes))
            if store.id not in file.arrived:
                file.open.setdefault(store.id, []).append(outcome.replica)

    async def conclude(self):
        if not (unfinished := [did for did, file in self.files.items() if file.open]):
            return
        file = self.files[did := self.chance.choice(unfinished)]
        store, attempts = file.open.popitem()
        fault = self.chance.choice([None, None, "it is missing"])
        for one in attempts:
            event = Faulty(fault) if fault else Verified(one.attempt.final)
            await self.rig.db.run(partial(upload_steps.advance, steps=[upload_steps.Step(file.id, one, event)]))
        if not fault:
            file.arrived.add(store)
        elif not file.open and not file.arrived:
            del self.files[did]

    async def attach_or_detach(self):
        if not self.files:
            return
        did, dataset = self.chance.choice(list(self.files)), self.chance.choice(list(self.datasets))
        file, author = self.files[did], Author(self.datasets[dataset])
        with suppress(InsufficientAccountLimit):
            if dataset in file.datasets:
                await self.rig.db.run(lambda tx: collections.detach(tx, dataset, [did], author))
                for on, ids in self.promised.values():
                    ids -= {file.id} if on == dataset else set()
            else:
                request = collections.Attachment(dataset, [did], author)
                only(await self.rig.db.run(lambda tx: collections.attach(tx, [request])))
            file.datasets ^= {dataset}

    async def add_rule(self):
        dataset, account = self.chance.choice(list(self.datasets)), self.chance.choice(list(self.accounts))
        clause = self.chance.choice([Clause(1, "A"), Clause(1, "B|C"), Clause(2, "*")])
        request = RuleRequest(dataset, account, Terms((clause,), self.chance.choice(list(Grouping))))
        with suppress(InsufficientAccountLimit, DuplicateRule):
            only(await self.rig.db.run(partial(rules.add, requests=[request])))
            self.promised[request.uuid] = dataset, {f.id for f in self.files.values() if dataset in f.datasets}

    async def remove_rule(self):
        if self.promised:
            del self.promised[uuid := self.chance.choice(list(self.promised))]
            await self.rig.db.run(partial(rules.remove, uuid=uuid, author=Author(1, admin=True)))

    async def evaluate(self):
        await (
            self.rig.evaluate()
            if self.chance.random() < 0.5
            else self.rig.db.run(partial(evaluation.evaluate, bulk=False))
        )

    def keeper(self, file):
        makers = [maker for dataset, maker in self.datasets.items() if dataset in file.datasets]
        return makers[0] if makers and file.owner not in makers else file.owner

    def unlocked_payers(self, file, locks):
        """One for each copy that no lock pays for, and that is not just waiting to be deleted."""
        locked = {lock.store for lock in locks if lock.store > 0}
        file.once_locked |= file.arrived & locked
        payers = [file.owner] * len(file.open.keys() - locked)
        waiting = [file.owner] * len(file.arrived - file.once_locked)
        keeper, kept = self.keeper(file), len(file.once_locked - locked)
        unmet = {lock.account for lock in locks if lock.store not in file.arrived}  # No mover runs: as if paused.
        if unmet and file.owner not in unmet and kept > (not locked and not waiting):
            keeper = min(unmet)
        waiting += [keeper] * kept if unmet else []
        if file.arrived and not locked:
            waiting[:1] = [keeper]
            self.seen["kept by another"] += keeper != file.owner
        return payers + waiting

    def check_that_what_must_stay_is_paid(self, file):
        paid = {store for kind, _, store in tallies(file) if kind in PAID_FOR}
        kept = {one.store for one in file.available if one not in spare(file)}
        assert kept <= paid

    async def check(self):
        await self.rig.db.run(keepers.review)
        found = await self.rig.db.read(lambda tx: files.look(tx, (file.id for file in self.files.values())))
        unlocked, locked = Counter(), Counter()
        for file in self.files.values():
            locks = [lock for lock in found[file.id].locks if lock.store > 0]
            for lock in locks:
                locked[lock.account] += file.size
            for payer in self.unlocked_payers(file, found[file.id].locks):
                unlocked[payer] += file.size
            self.check_that_what_must_stay_is_paid(found[file.id])
        for account in self.accounts:
            standing = await self.standing(account)
            assert standing.held.total() == unlocked[account]
            assert standing.bytes.total() >= locked[account]  # The rest is reserved.
            for where, size in standing.limits.items():
                assert limits.total(standing.bytes, self.rig.db.grid.index.matching(where)) <= size
        for uuid, rule in (await self.rig.db.read(lambda tx: rules.get(tx, self.promised))).items():
            short = {file.id for file in found.values() if any(x.rule == rule.id and x.store < 0 for x in file.locks)}
            assert not short & self.promised[uuid][1]


@pytest.mark.parametrize("seed", range(4))
async def test_every_byte_has_one_payer_and_no_charge_passes_a_limit(rig, seed):
    accounts, datasets = {}, {}
    for name, quotas in LIMITS.items():
        accounts[account := await new_account(rig, name, quotas)] = name
        await new_scope(rig, name)
        for dataset in (Did(name, "one"), Did(name, "two")):
            await rig.db.run(partial(collections.create, did=dataset, kind=DidKind.DATASET, author=Author(account)))
            datasets[dataset] = account
    world = World(rig, random.Random(seed), accounts, datasets)
    weights = {world.upload: 3, world.conclude: 4, world.attach_or_detach: 6}
    weights |= {world.add_rule: 2, world.remove_rule: 2, world.evaluate: 2}
    for step in world.chance.choices(list(weights), list(weights.values()), k=STEPS):
        await step()
        await world.check()
    assert world.seen["upload refused"] and world.seen["kept by another"]
