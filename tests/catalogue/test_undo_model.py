"""An erasure that is taken back leaves each rule with the copies that it had, whatever state it was in.

Random histories check two things: no tape copy that a rule held goes in between, and each rule ends up where it was.
Copies are made and deleted in the catalogue alone.
"""

import random
from collections import defaultdict
from contextlib import suppress
from datetime import timedelta
from functools import partial
from itertools import product

import msgspec
import pytest

from kestrel.catalogue.admin import drain_reports, draining
from kestrel.catalogue.copies import files
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.lifecycle import deletion
from kestrel.catalogue.policy import planning, revision, rules
from kestrel.decisions.deletion import sparing
from kestrel.decisions.deletion.dooming import Intent
from kestrel.decisions.files import transitions
from kestrel.model.errors import DuplicateRule
from kestrel.model.files import DISCARDED, DidKind, ReplicaState
from kestrel.model.rules import Grouping
from tests.support.orders import DAY
from tests.support.rule_steps import (
    add_as,
    change_store,
    expire,
    new_account,
    pass_time,
    return_to_disks,
    revising,
    settle,
    sql,
)
from tests.support.tapes import DATA, erase, rig_with_tapes, undo

TAPES = ("T", "U", "SLOW")


@pytest.fixture
async def rig(database_url, tmp_path):
    async with rig_with_tapes(database_url, tmp_path) as rig:
        yield rig


class World:
    """A dataset in a container."""

    def __init__(self, rig, name="set"):
        self.rig, self.name, self.ids = rig, name, []

    async def fill(self, count):
        await self.rig.create(f"box.{self.name}", DidKind.CONTAINER)
        await self.rig.create(self.name)
        await self.rig.attach(f"box.{self.name}", self.name)
        self.ids = [(await self.rig.upload(f"{self.name}.{n}", "A", DATA, self.name)).id for n in range(count)]
        return self

    async def look(self):
        return (await self.rig.db.read(lambda tx: files.look(tx, self.ids))).values()

    async def copy(self, wanted=lambda file, store: True):
        """Makes the copies that the locks ask for."""

        async def work(tx):
            async with files.hold(tx, self.ids) as held:
                for file in held.values():
                    for id_ in sorted({lock.store for lock in file.locks if lock.store > 0} - {*file.holders}):
                        if wanted(file, store := tx.grid.stores[id_]):
                            transitions.admit(
                                file, transitions.begin(file, id_, ReplicaState.COPYING), store, on_tape=True
                            )

        await settle(self.rig)
        await self.rig.db.run(work)
        await settle(self.rig)

    async def reap(self):
        """Deletes all that the catalogue lets go."""

        async def work(tx, store):
            intents = [
                Intent(file, replica, tuple(sparing.witnesses(file, replica, tx.grid)[:1]))
                for file in (await files.look(tx, self.ids)).values()
                for replica in sparing.spare(file)
                if replica.store == store and replica.state is ReplicaState.AVAILABLE
            ]
            await deletion.commit(tx, intents)

        for store in self.rig.db.grid.stores:
            await self.rig.db.run(partial(work, store=store))

    async def forget_discarded(self):
        async def work(tx):
            async with files.hold(tx, self.ids) as held:
                for file in held.values():
                    for replica in file.replicas:
                        if replica.state in DISCARDED:
                            file.forget(replica)

        await self.rig.db.run(work)

    def _named(self, stores):
        return {self.rig.db.grid.stores[store].name for store in stores}

    async def copies(self):
        return [self._named(file.holders) for file in await self.look()]

    async def on_tape(self):
        return {(n, store) for n, stores in enumerate(await self.copies()) for store in stores if store in TAPES}

    async def chosen(self):
        """The stores of each rule and file."""
        uuids, found = dict(await sql(self.rig, "SELECT id, uuid FROM rules")), defaultdict(set)
        for file in await self.look():
            for lock in file.locks:
                if not lock.leaving:
                    found[uuids[lock.rule], file.id].add(lock.store)
        return found

    async def retry_stuck(self):
        await settle(self.rig)
        for (id_,) in await sql(self.rig, "SELECT id FROM rules WHERE shortfall IS NOT NULL AND NOT ended"):
            await self.rig.db.run(partial(revision.replace, id_=id_))
        await return_to_disks(self.rig)
        await settle(self.rig)


async def one_history(rig, seed):
    chance = random.Random(seed)
    world = await World(rig, f"s{seed}").fill(4)
    target = chance.choice([world.name, f"box.{world.name}"])

    def somewhere():
        return "|".join(chance.sample([*TAPES, "B"], chance.choice([1, 2, 2, 3])))

    stated = []
    for _ in range(chance.randint(2, 5)):
        with suppress(DuplicateRule):
            if stated and chance.random() < 0.3:
                await rig.db.run(revising(chance.choice(stated), where=somewhere()))
            else:
                grouping = chance.choice([Grouping.NONE, Grouping.NONE, Grouping.DATASET, Grouping.ALL])
                stated.append(await rig.add_rule(target, somewhere(), grouping=grouping))
        await world.copy(lambda file, store: chance.random() < 0.7)
        await world.reap()
    if chance.random() < 0.5:  # The erasure then waits.
        await add_as(rig, await new_account(rig, f"bob{seed}", {"*": None}), target, "A")
        await settle(rig)
    chosen = await world.chosen()
    locked = [{rig.db.grid.stores[lock.store].name for lock in file.locks} for file in await world.look()]
    held = {(n, store) for n, store in await world.on_tape() if store in locked[n]}
    for step in (erase, undo) * chance.randint(1, 3):
        await step(rig, target)
        for _ in range(chance.randint(0, 3)):
            await chance.choice([settle, settle, expire])(rig)
            await world.reap()
            assert held <= await world.on_tape(), seed
        if step is erase and chance.random() < 0.3:
            await rig.set_quota("*", chance.choice([0, None]))
    await rig.set_quota("*", None)
    await world.retry_stuck()
    await world.reap()
    assert held <= await world.on_tape(), seed
    assert await world.chosen() == chosen, seed


@pytest.mark.parametrize("first", [0, 15])
async def test_an_undo_puts_each_rule_back_with_every_tape_copy_that_it_had(rig, first):
    for seed in range(first, first + 15):
        await one_history(rig, seed)


async def drain(rig, world, name):
    """As far as it gets."""
    await rig.db.run(lambda tx: draining.start(tx, name, None, move_rules=True, dead=False))
    await rig.db.refresh_grid()
    await settle(rig)
    for _ in range(2):
        await sql(rig, "UPDATE drains SET pass_from = catalogue_now()")
        await draining.advance(rig.db)
    await world.copy()
    await world.reap()


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("leaver", ["live", "ended", "ended, store removed", "ended, no quota", "ended, too wide"])
@pytest.mark.parametrize("where", ["T", "type=tape"])
async def test_a_drain_between_an_erasure_and_its_undo_leaves_as_many_tape_copies(
    rig, monkeypatch, grouping, leaver, where
):
    """One rule has its copy at T, which is drained, and another has one at U. The erasure ends one of them."""
    worlds, bob = [], await new_account(rig, "bob", {"*": None})
    for other in Grouping:
        worlds.append(world := await World(rig, f"beside-{other}").fill(3))
        at_t, at_u = (bob, rig.author.account) if leaver == "live" else (rig.author.account, bob)
        rule = await add_as(rig, at_t, f"box.{world.name}", "T", grouping=grouping)
        await add_as(rig, at_u, f"box.{world.name}", "U", grouping=other)
        await world.copy()
        await rig.db.run(revising(rule, where=where))
        await erase(rig, f"box.{world.name}")
    world.ids = [id_ for one in worlds for id_ in one.ids]
    await settle(rig)
    await drain(rig, world, "T")
    if leaver.endswith("removed") and where != "T":
        await world.forget_discarded()
        await store_removal.remove(rig.db, "T", rig.db.run)
        await rig.db.refresh_grid()
    elif leaver.endswith("quota"):
        await rig.set_quota("*", 0)
    elif leaver.endswith("wide"):
        await sql(rig, "DELETE FROM ended_placements")
        monkeypatch.setattr(planning, "MOST_UNITS", 0)
    for one in worlds:
        await undo(rig, f"box.{one.name}")
    await settle(rig)
    await rig.set_quota("*", None)
    await world.retry_stuck()
    await (drain(rig, world, "T") if where == "T" else world.copy())
    assert [stores & {*TAPES} for stores in await world.copies()] == [{"U", "SLOW"}] * 9


@pytest.mark.parametrize("groupings", list(product(Grouping, repeat=2)), ids="-".join)
async def test_rules_that_come_back_from_two_drained_stores_keep_apart(rig, groupings):
    await change_store(rig, "B", tape=True)
    world = await World(rig).fill(2)
    for store, grouping in zip("TU", groupings, strict=True):
        rule = await rig.add_rule("box.set", store, grouping=grouping)
        await world.copy()
        await rig.db.run(revising(rule, where=f"{store}|SLOW|B"))
    await erase(rig, "box.set")
    await settle(rig)
    for store in "TU":
        await change_store(rig, store, draining=True)
    await undo(rig, "box.set")
    await world.copy()
    await world.reap()
    assert await world.copies() == [{"B", "SLOW"}] * 2


async def test_a_drain_names_the_rule_that_came_back_and_still_keeps_a_copy(rig):
    world, rule = await moving_from_t_to_u(rig)
    await world.copy(lambda file, store: False)
    for step in (erase, undo):
        await step(rig, "set")
        await settle(rig)
    await rig.db.run(lambda tx: draining.start(tx, "T", None, move_rules=True, dead=False))
    for _ in range(2):
        await draining.advance(rig.db)
    report = await rig.db.read(lambda tx: drain_reports.report(tx, "T"))
    assert [(group.cause, group.rule) for group in report.groups] == [("rule", rule.hex)]


async def moving_from_t_to_u(rig, **options):
    world = await World(rig).fill(1)
    await add_as(rig, await new_account(rig, "bob", {"*": None}), "set", "A")
    rule = await rig.add_rule("set", "T", **options)
    await world.copy()
    await rig.db.run(revising(rule, where="U"))
    await settle(rig)
    return world, rule


async def test_a_moving_rule_that_says_delete_after_keeps_its_old_copy_while_the_erasure_waits(rig):
    world, rule = await moving_from_t_to_u(rig)
    await rig.db.run(lambda tx: rules.set_lifetime(tx, rule, timedelta(days=1), rig.author, erases=True))
    for _ in range(3):
        await pass_time(rig, 2 * DAY)
        await expire(rig)
        await settle(rig)
        await world.reap()
    assert await world.copies() == [{"A", "T"}]


async def test_a_moving_rule_keeps_its_old_copy_however_often_it_is_erased_and_comes_back(rig):
    world, _ = await moving_from_t_to_u(rig)
    for step in (erase, undo) * 3:
        await step(rig, "set")
        await settle(rig)
        await world.reap()
        await rig.set_quota("*", 0)
    assert await world.copies() == [{"A", "T"}]


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_a_rule_that_must_leave_a_draining_store_keeps_its_copy_and_shares_no_other(rig, grouping):
    world = await World(rig).fill(8)
    flexible = await rig.add_rule("set", "T", grouping=grouping)
    await rig.add_rule("set", "U", grouping=grouping)
    await world.copy()
    await rig.db.run(revising(flexible, where="T|U|SLOW"))
    await erase(rig, "set")
    await settle(rig)
    await change_store(rig, "T", draining=True)
    await undo(rig, "set")
    await settle(rig)
    await world.reap()
    assert await world.on_tape() == {(n, store) for n in range(8) for store in "TU"}
    await world.copy()
    await world.reap()
    assert await world.copies() == [{"SLOW", "U"}] * 8


@pytest.mark.parametrize("record", ["too wide", "of 0.2"])
async def test_a_rule_that_is_a_file_short_at_a_closed_store_keeps_its_copies_there(rig, record, monkeypatch):
    world = await World(rig).fill(3)
    await add_as(rig, await new_account(rig, "bob", {"*": None}), "set", "A")
    await change_store(rig, "U", can_write=False)
    await rig.add_rule("box.set", "T|U")
    await world.copy(lambda file, store: file.id != world.ids[0])
    await change_store(rig, "U", can_write=True)
    await erase(rig, "box.set")
    await settle(rig)
    await sql(rig, "DELETE FROM ended_placements")
    if record == "too wide":
        monkeypatch.setattr(planning, "MOST_UNITS", 0)
    else:
        await as_of_the_last_release(rig)
    await change_store(rig, "T", can_write=False)
    await undo(rig, "box.set")
    await settle(rig)
    await world.reap()
    assert await world.on_tape() == {(1, "T"), (2, "T")}


async def test_a_copy_that_its_rule_no_longer_allows_is_kept_until_the_rule_is_met_again(rig):
    world = await World(rig).fill(1)
    await add_as(rig, await new_account(rig, "bob", {"*": None}), "set", "A")
    await change_store(rig, "T", attributes={"tier": "1"})
    await rig.add_rule("box.set", "tier=1")
    await world.copy()
    await erase(rig, "box.set")
    await settle(rig)
    await change_store(rig, "U", attributes={"tier": "1"})
    await change_store(rig, "T", attributes={"tier": "2"})
    await undo(rig, "box.set")
    await settle(rig)
    await world.reap()
    assert await world.on_tape() == {(0, "T")}
    await world.copy()
    await world.reap()
    assert await world.on_tape() == {(0, "U")}


async def as_of_the_last_release(rig):
    fields = "uuid", "account", "terms", "expires_at", "subscription", "by_upload", "clause_ends"
    for id_, ended in await sql(rig, "SELECT did, ended FROM erasures"):
        older = msgspec.json.encode([{name: rule[name] for name in fields} for rule in ended]).decode()
        await sql(rig, "UPDATE erasures SET ended = $2::text::jsonb WHERE did = $1", id_, older)
    for table in ("former_locks", "former_rules", "ended_placements"):
        await sql(rig, f"DELETE FROM {table}")


@pytest.mark.parametrize("record", ["new", "of 0.2", "of 0.2, erased again"])
async def test_a_rule_comes_back_with_the_time_that_it_had_left(rig, record):
    await World(rig).fill(1)
    request = rig.request("set", "T", lifetime=3)
    await rig.db.run(lambda tx: rules.add(tx, [request]))
    await erase(rig, "set")
    if record != "new":
        await as_of_the_last_release(rig)
    await sql(rig, "SELECT pg_sleep_until(expires_at) FROM rules")
    if record.endswith("again"):
        await erase(rig, "set")
    assert (await undo(rig, "set")).restored_rules == [request.uuid.hex]
    [(left,)] = await sql(rig, "SELECT expires_at - created_at FROM rules WHERE NOT ended")
    assert timedelta() < left < timedelta(seconds=3)


@pytest.mark.parametrize("outcome", ["final", "undone"])
async def test_the_record_of_former_locks_goes_once_no_undo_can_want_it(rig, outcome):
    world = await World(rig).fill(2)
    await rig.add_rule("box.set", "T")
    await settle(rig)
    await erase(rig, "box.set")
    await settle(rig)
    if outcome == "undone":
        await undo(rig, "box.set")
    await pass_time(rig, 2 * DAY)
    await expire(rig)
    assert len(await sql(rig, "SELECT FROM former_locks")) == 2
    await world.copy()
    await pass_time(rig, 2 * DAY)
    await expire(rig)
    assert not await sql(rig, "SELECT FROM former_locks UNION ALL SELECT FROM former_rules")
