"""Random histories that cross every way of ending data with rules, attachments, undos and changes of rights.

Each step is one call, so a seed replays. KESTREL_SEEDS=200 runs more of them.
"""

import os
import random
import zlib
from collections import Counter
from contextlib import nullcontext, suppress
from dataclasses import replace
from datetime import timedelta

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.copies import files
from kestrel.catalogue.erasure import erasures, held
from kestrel.catalogue.lifecycle import collections, replicas, uploads
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts, scopes
from kestrel.catalogue.policy import rules
from kestrel.daemons import evaluator, expirer, mover, reaper, verifier
from kestrel.launcher.restoring import backup
from kestrel.model.errors import AccessDenied, UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from tests.catalogue.endings import WINDOW, WITH_DATASET, Model, Order, Rule, Thing
from tests.support.restoring import restored_beside
from tests.support.rig import only
from tests.support.rule_steps import expire, new_account, pass_time, retire, revising, settle

SEEDS = range(int(os.environ.get("KESTREL_SEEDS", 4)))
STEPS = 220
ALL_RULES = "SELECT r.id, d.name FROM rules r JOIN dids d ON d.id = r.did WHERE r.ended IS NOT TRUE"
WEIGHTS = {
    "upload": 10, "create": 6, "attach": 10, "detach": 4, "make_monotonic": 1.5, "pass_through": 3,
    "add_rule": 7, "remove_rule": 6, "lock": 2, "extend": 4,
    "erase": 8, "give_lifetime": 4, "undo": 3, "erase_held": 1, "undo_held": 1, "lose": 3, "write_off": 2,
    "give_scope": 2, "suspend": 1.5, "demote": 1, "retire": 0.6,
    "drain": 3, "evaluate": 5, "wait": 12, "expire": 4,
}  # fmt: skip


class NothingToPick(Exception):
    pass


class History:
    """Does each thing to the catalogue and, once that has acknowledged it, to the model."""

    def __init__(self, rig, seed):
        self.rig, self.run, self.chance = rig, rig.db.run, random.Random(seed)
        self.model = Model({"t": "ada", "u": "bob"}, {"ada", "bob", "cho", "dan", "boss"}, {"boss"})
        self.ids, self.dids, self.uuids, self.retired, self.done = {"ada": 1}, {}, [], set(), Counter()
        self.all_rules = set()

    async def set_up(self):
        for name in sorted(self.model.active - {"ada"}):
            self.ids[name] = await new_account(self.rig, name, {"*": None})
        await self.run(lambda tx: accounts.change(tx, "boss", admin=True))
        await self.run(lambda tx: scopes.add(tx, "u", "bob"))
        await self.rig.set("erasure.window", f"{WINDOW}min")
        await self.rig.set("upload.keep", "0s")

    def pick(self, among):
        if not among:
            raise NothingToPick
        return self.chance.choice(sorted(among))

    def thing(self, *kinds):
        """Often one that an erasure threatens, since that is where features cross."""
        names = [name for name, thing in self.model.things.items() if not kinds or thing.kind in kinds]
        threatened = [name for name in names if self.model.above(name) & self.model.orders.keys()]
        return self.pick(threatened if threatened and self.chance.random() < 0.4 else names)

    def someone(self, owners=()):
        """Mostly one who has the right."""
        usual = set(owners) & self.model.active
        if not usual or self.chance.random() < 0.2:
            usual |= self.model.admins & self.model.active
        return self.pick(usual if owners and usual and self.chance.random() < 0.9 else self.model.active)

    def author(self, account):
        return Author(self.ids[account], account in self.model.admins, account)

    def new_name(self, kind):
        scope = self.pick(self.model.scopes)
        name = f"{kind}{len(self.dids)}x"
        self.dids[name] = Did(scope, name)
        return name, Thing(kind, scope, self.someone([self.model.scopes[scope]]))

    def check_right(self, name, account):
        assert account in self.model.owners(name) | self.model.admins

    async def upload(self):
        name, thing = self.new_name("file")
        upload = uploads.Upload(self.dids[name], 1, zlib.adler32(b"x"), "A", self.author(thing.maker))
        file, replica = only(await self.run(lambda tx: uploads.start(tx, [upload])))
        await self.rig.arrive(file, replica, b"x")
        self.model.things[name] = thing
        for _ in range(self.chance.choice([0, 1, 1, 2])):
            await self.attach(name)

    async def create(self):
        name, thing = self.new_name(self.chance.choice(["dataset"] * 3 + ["container"]))
        await self.run(
            lambda tx: collections.create(tx, self.dids[name], DidKind(thing.kind), self.author(thing.maker))
        )
        self.model.things[name] = thing

    async def attach(self, child=None):
        child = child or self.thing("file", "dataset")
        parent = self.thing("dataset" if self.model.things[child].kind == "file" else "container")
        if parent in self.model.things[child].parents:
            return
        author = self.author(account := self.someone(self.model.owners(parent)))
        request = collections.Attachment(self.dids[parent], [self.dids[child]], author)
        outcomes = await self.run(lambda tx: collections.attach(tx, [request]))
        if self.model.things[parent].monotonic and self.may_not_hold(account, child):
            assert isinstance(outcomes[0], AccessDenied)
            return
        only(outcomes)
        self.model.attach(child, parent, account)

    async def detach(self, child=None):
        child = child or self.thing("file", "dataset")
        parent = self.pick(self.model.things[child].parents)
        author = self.author(self.someone(self.model.owners(parent)))
        await self.run(lambda tx: collections.detach(tx, self.dids[parent], [self.dids[child]], author))
        self.model.things[child].parents.remove(parent)
        self.model.things[child].released = self.model.now

    async def pass_through(self):
        """In and out of a collection, before the expirer looks."""
        child = self.pick([name for name in self.model.orders if self.model.things[name].kind != "container"])
        await self.attach(child)
        self.model.watch_windows()
        await self.detach(child)

    async def make_monotonic(self):
        name = self.thing("dataset", "container")
        author = self.author(account := self.someone(self.model.owners(name)))
        members = (child for child, thing in self.model.things.items() if name in thing.parents)
        with pytest.raises(AccessDenied) if any(self.may_not_hold(account, one) for one in members) else nullcontext():
            await self.run(lambda tx: collections.set_status(tx, self.dids[name], author, monotonic=True))
            self.model.things[name].monotonic = True

    def may_not_hold(self, account, name):
        """In something monotonic."""
        return self.model.things[name].kind != "file" and account not in self.model.owners(name) | self.model.admins

    async def add_rule(self):
        name, chance = self.thing(), self.chance
        account, left = self.someone(self.model.owners(name)), chance.choice([None, 35, 85, 185])
        erases = left is not None and chance.random() < 0.5
        rule = Rule(name, account, left, chance.random() < 0.15, erases, by_upload=chance.random() < 0.3)
        expression = "A|B" + "|B" * len(self.uuids)  # So that no two are twins.
        request = replace(
            self.rig.request(name, expression, lifetime=left and left * 60, locked=rule.locked),
            did=self.dids[name], account=self.ids[account], erases=erases, by_upload=rule.by_upload,
        )  # fmt: skip
        self.uuids.append(only(await self.run(lambda tx: rules.add(tx, [request]))).uuid)
        rule.erases &= account in self.model.owners(name)
        rule.order = Order("delete after", account, account, self.model.now)
        self.model.rules[self.uuids[-1]] = rule
        self.model.keep(name)

    def rule(self):
        return self.uuids[self.pick([n for n, uuid in enumerate(self.uuids) if uuid in self.model.rules])]

    async def remove_rule(self):
        uuid = self.rule()
        author = self.author(self.someone([self.model.rules[uuid].account]))
        await self.run(lambda tx: rules.remove(tx, uuid, author))
        rule = self.model.rules.pop(uuid)
        assert not rule.locked
        self.model.things[rule.on].released = self.model.now

    async def extend(self):
        rule, left = self.model.rules[uuid := self.rule()], self.chance.choice([None, None, 85])
        author = self.author(self.someone([rule.account]))
        await self.run(lambda tx: rules.set_lifetime(tx, uuid, left and timedelta(minutes=left), author))
        rule.left, rule.erases = left, rule.erases and left is not None

    async def lock(self):
        rule = self.model.rules[uuid := self.rule()]
        await self.run(revising(uuid, locked=not rule.locked))
        rule.locked = not rule.locked

    async def erase(self):
        account = self.someone(self.model.owners(name := self.thing()))
        await self.run(lambda tx: erasures.erase(tx, self.dids[name], self.author(account)))
        self.check_right(name, account)
        self.model.order(name, "erase", account)
        self.model.begin(name)

    async def give_lifetime(self):
        account = self.someone(self.model.owners(name := self.thing()))
        minutes = self.chance.choice([35, 135])

        async def work(tx):
            entry = (await dids.find(tx, [self.dids[name]]))[self.dids[name]]
            await erasures.set_lifetime(tx, entry, timedelta(minutes=minutes), self.author(account))

        await self.run(work)
        self.check_right(name, account)
        self.model.call_off(name)
        self.model.order(name, "lifetime", account, minutes)

    async def undo(self):
        account = self.someone(self.model.owners(name := self.pick(self.model.orders)))
        assert (await self.run(lambda tx: erasures.undo(tx, self.dids[name], self.author(account)))).cancelled
        self.model.call_off(name)

    async def erase_held(self):
        owner = self.someone()
        giver = self.pick({owner} | self.model.admins & self.model.active)
        found, _ = await self.run(lambda tx: held.erase(tx, held.Selection(self.ids[owner]), 0, self.author(giver)))
        for name in (file.did.partition(":")[2] for file in found.values()):
            assert self.model.things[name].maker == owner and not self.model.covering(name)
            if any(order.withdrawn for order in self.model.orders_on(name)):
                self.model.lapse(name)
            self.model.add_order(name, Order("held", owner, giver, self.model.now))

    async def undo_held(self):
        owner = self.someone()
        await self.run(lambda tx: held.undo(tx, held.Selection(self.ids[owner]), 0, self.author(owner)))
        for name in list(self.model.orders):
            self.model.take_back(name, lambda order: (order.cause, order.owner) == ("held", owner))

    async def lose(self):
        name = self.thing("file")

        async def work(tx):
            id_ = (await dids.find(tx, [self.dids[name]]))[self.dids[name]].id
            holders = (await files.look(tx, [id_]))[id_].holders
            await replicas.declare_bad(tx, [(id_, store) for store in holders], "a fire", None)

        await self.run(work)
        for path in self.rig.on_disk(name).values():
            path.unlink()
        self.model.things[name].lost = True
        await self.write_off(name)

    async def write_off(self, name=None):
        lost = [name for name, thing in self.model.things.items() if thing.lost]
        name = name or (self.pick(lost) if self.chance.random() < 0.8 else self.thing("file"))
        account = self.someone(self.model.owners(name))
        [refusal] = await self.rig.write_off(self.dids[name], author=self.author(account))
        assert (refusal is None) == self.model.may_write_off(name, account), refusal
        if refusal:
            raise refusal
        self.model.write_off(name)

    async def give_scope(self):
        scope, account = self.pick(self.model.scopes), self.someone()
        await self.run(lambda tx: scopes.assign(tx, {scope: account}))
        self.model.give_scope(scope, account)

    async def suspend(self):
        """Or lets one in again."""
        account = self.pick(self.ids.keys() - self.retired - self.model.active or self.model.active)
        status = "suspended" if account in self.model.active else "active"
        await self.run(lambda tx: accounts.change(tx, account, status=status))
        self.model.active ^= {account}
        self.model.gain(account, "active")

    async def demote(self):
        """Or promotes."""
        account = self.pick(self.model.admins or self.model.active)
        await self.run(lambda tx: accounts.change(tx, account, admin=account not in self.model.admins))
        self.model.admins ^= {account}
        self.model.gain(account, "admin")

    async def retire(self):
        if len(self.retired) < 2:
            leaver = self.pick(self.model.active)
            await retire(self.rig, leaver, heir := self.pick(self.model.active - {leaver}))
            self.retired.add(leaver)
            self.model.retire(leaver, heir)

    async def drain(self):
        """It is cancelled again before long, since uploads need the store. Its rules linger."""
        await self.run(lambda tx: draining.start(tx, "A", "B", move_rules=True, dead=False))
        await draining.advance(self.rig.db)
        await self.expire()
        await expirer.end_moves(self.rig.db)
        await self.run(lambda tx: draining.cancel(tx, "A"))

    async def evaluate(self):
        await settle(self.rig)
        await expirer.end_moves(self.rig.db)

    async def wait(self):
        minutes = self.chance.choice([10, 20, 50])
        await pass_time(self.rig, minutes)
        self.model.now += minutes
        for rule in self.model.rules.values():
            rule.left = None if rule.left is None else rule.left - minutes
        await self.expire()

    async def expire(self):
        await expire(self.rig)
        self.model.expire()
        gone = self.model.things.keys() - await self.live()
        self.done.update(f"erased {self.model.things[name].kind}" for name in gone)
        listed = await self.rig.db.read(lambda tx: erasures.page(tx, account=None, after=0, size=1000))
        put_off = {row["did"].partition(":")[2]: row["account"] for row in listed if row["cause"] == WITH_DATASET}
        await self.note_ended_rules()
        self.model.follow(gone, put_off)

    async def note_ended_rules(self):
        """They are read from the catalogue, since the model does not know the rules of a drain."""
        earlier, self.all_rules = self.all_rules, set(map(tuple, await self.rig.db.read(lambda tx: tx.rows(ALL_RULES))))
        for name in {name for _, name in earlier - self.all_rules} & self.model.things.keys():
            self.model.things[name].loosened = self.model.now

    async def live(self):
        return {did.name for did in await self.rig.db.read(lambda tx: dids.find(tx, self.dids.values()))}

    async def step(self, action):
        with suppress(NothingToPick, AccessDenied, UnsupportedOperation):
            await getattr(self, action)()
            self.done[action] += 1
        self.model.watch_windows()
        await self.note_ended_rules()
        assert await self.live() == self.model.things.keys(), action
        stated = await self.rig.db.read(lambda tx: rules.get(tx, self.uuids))
        expected = {uuid: self.ids[rule.account] for uuid, rule in self.model.rules.items()}
        assert {uuid: rule.account for uuid, rule in stated.items()} == expected, action

    async def go_on(self, steps):
        for number, action in enumerate(self.chance.choices(list(WEIGHTS), list(WEIGHTS.values()), k=steps)):
            print(number, action)
            await self.step(action)
            if number % 50 == 49:
                assert await self.rig.breaches() == []

    async def play_out(self):
        """Until nothing more can end by itself."""
        model = self.model
        for _ in range(60):
            expiring = any(rule.left is not None and not rule.locked for rule in model.rules.values())
            if not expiring and all(order.begun and model.held_up(name) for name, order in model.orders.items()):
                return
            await self.step("evaluate")
            await self.step("wait")
        raise AssertionError(f"an erasure never happens: {model.orders}")


@pytest.mark.parametrize("seed", sorted({*SEEDS, 14}))  # In 14, an attachment withdraws a displaced lifetime too.
async def test_data_ends_when_the_model_allows_it_and_never_else(rig, seed):
    history = History(rig, seed)
    await history.set_up()
    await history.go_on(STEPS)
    await history.play_out()
    print(history.done)
    assert history.done["erased file"] + history.done["erased dataset"], "the history tried nothing"
    await history.step("evaluate")
    things = history.model.things
    async with rig.running(evaluator, mover, verifier, reaper):
        for name in history.dids.keys() - things.keys():
            await rig.until_on_disk(name, "")
    assert all(rig.on_disk(name) for name, thing in things.items() if thing.kind == "file" and not thing.lost)


@pytest.mark.parametrize("seed", SEEDS)
async def test_a_restore_ends_nothing_that_would_have_lived_without_it(rig, seed, postgres_server, tmp_path):
    history = History(rig, f"restore {seed}")
    await history.set_up()
    await history.go_on(STEPS // 2)
    await backup.back_up(rig.config.database_url, tmp_path / "backup")
    backed_up, then = set(history.model.things), history.model.now
    await history.go_on(STEPS // 4)
    async with restored_beside(rig, postgres_server, tmp_path / "backup", history.model.now - then) as restored:
        for _ in range(12):
            await pass_time(restored, 2 * WINDOW)
            await expire(restored)
            await settle(restored)
        left = {did.name for did in await restored.db.read(lambda tx: dids.find(tx, history.dids.values()))}
    await history.play_out()
    assert backed_up & history.model.things.keys() <= left
