"""The rig's verbs over all the cells of a catalogue, be it one or several. They find names by the directory."""

from dataclasses import replace
from datetime import timedelta
from functools import partial

from kestrel.catalogue.cells import checking, lending
from kestrel.catalogue.erasure import erasing, erasures
from kestrel.catalogue.lifecycle import collections, spread_collections, uploads
from kestrel.catalogue.names import dids, homes
from kestrel.catalogue.parts import comparison, spreading
from kestrel.catalogue.policy import progress, revision, rule_homes, rules
from kestrel.daemons import evaluator
from kestrel.decisions.files.births import Birth
from kestrel.model.cells import home_of
from kestrel.model.errors import DataIdentifierNotFound, RuleNotFound
from kestrel.model.files import DidKind
from kestrel.model.rules import Clause
from tests.support.rig import Rig, did, only

TIMED = (
    *(erasing.expire_rules, revision.end_clauses, erasing.review_orders, erasing.review_withdrawn),
    *(erasing.begin_due, erasing.look_at_waiting, erasing.make_final, erasing.empty_datasets),
)


class World:
    """Cells are counted modulo their number, so that one history runs on any. With None, `births` chooses."""

    author = Rig.author

    def __init__(self, rigs):
        self.rigs, self.db = rigs, rigs[0].db
        self.ids = {}  # By name, for tests that look into one cell.

    def rig(self, cell):
        return self.rigs[cell % len(self.rigs)]

    def home(self, name):
        return self.rig(home_of(self.ids[name]))

    async def id_of(self, name):
        async def taken(tx, names):
            return await uploads.known_names(tx, names)

        for known in (await homes.read(self.db, [did(name)], taken)).values():
            return known.id
        raise DataIdentifierNotFound(f"There is no {name}.")

    async def subject_of(self, uuid):
        for id_ in (await rule_homes.subjects(self.db, [uuid])).values():
            return id_
        raise RuleNotFound(f"There is no rule {uuid.hex}.")

    async def claim(self, name, cell, beside=None):
        """The name's cell, which is another than the one wished if it was claimed before."""
        if cell is None or len(self.rigs) == 1:
            return (await homes.claim(self.db, [Birth(did(name), beside and did(beside))]))[did(name)]
        return (await self.db.insist(partial(self.db.directory.ask, {did(name): cell % len(self.rigs)})))[did(name)]

    async def change(self, name, work):
        return await spread_collections.change(self.db, await self.id_of(name), work)

    async def change_rule(self, uuid, work):
        return await spread_collections.change(self.db, await self.subject_of(uuid), work)

    async def create(self, name, kind=DidKind.DATASET, cell=0):
        self.ids[name] = await self.rig(await self.claim(name, cell)).create(name, kind)
        return self.ids[name]

    async def container(self, name, cell=0):
        return await self.create(name, DidKind.CONTAINER, cell)

    def spreading(self, name, cell):
        return partial(spreading.spread, ids=[self.ids[name]], cell=cell % len(self.rigs))

    async def spread(self, name, cell):
        await self.change(name, self.spreading(name, cell))

    async def start_upload(self, name, store, data=b"physics", dataset=None, cell=0):
        """Returns the file and its replica, for the `arrive` of the cell's rig."""
        cell = await self.claim(name, cell, dataset)
        if dataset:
            await self.spread(dataset, cell)
        file, replica = await self.rig(cell).start_upload(name, store, data, dataset)
        self.ids[name] = file.id
        return file, replica

    async def upload(self, name, store, data=b"physics", dataset=None, cell=0):
        file, replica = await self.start_upload(name, store, data, dataset, cell)
        return await self.rig(home_of(file.id)).arrive(file, replica, data)

    def attaching(self, parent, *children):
        request = collections.Attachment(did(parent), [did(child) for child in children], self.author)

        async def work(tx):
            await spread_collections.attach(tx, [request])

        return work

    async def attach(self, parent, *children):
        """Files to a dataset, or collections to a container."""
        await self.change(parent, self.attaching(parent, *children))

    async def detach(self, parent, *children):
        names = [did(child) for child in children]
        await self.change(parent, lambda tx: spread_collections.detach(tx, did(parent), names, self.author))

    async def close(self, name, open=False, **status):
        await self.change(name, lambda tx: collections.set_status(tx, did(name), self.author, open=open, **status))

    def request(self, *arguments, **options):
        return self.rigs[0].request(*arguments, **options)

    async def state(self, request):
        return only(await self.change(request.did.name, lambda tx: rules.add(tx, [request]))).uuid

    async def add_rule(self, *arguments, **options):
        return await self.state(self.request(*arguments, **options))

    async def remove_rule(self, uuid, **options):
        await self.change_rule(uuid, lambda tx: rules.remove(tx, uuid, self.author, **options))

    async def revise(self, uuid, expression=None, copies=1, **terms):
        if expression:
            terms["clauses"] = (Clause(copies, expression),)

        async def work(tx):
            rule = await rules.take(tx, uuid, self.author)
            await revision.revise(tx, rule, replace(rule.terms, **terms))

        await self.change_rule(uuid, work)

    async def set_lifetime(self, uuid, seconds, erases=None):
        """With `erases`, it is a "delete after"."""
        lifetime = None if seconds is None else timedelta(seconds=seconds)
        await self.change_rule(uuid, lambda tx: rules.set_lifetime(tx, uuid, lifetime, self.author, erases=erases))

    async def erase(self, name):
        return await self.change(name, lambda tx: erasures.erase(tx, did(name), self.author))

    async def undo(self, name):
        return await self.change(name, lambda tx: erasures.undo(tx, did(name), self.author))

    async def progress(self, uuid):
        async def read(tx):
            rule = (await rules.get(tx, [uuid]))[uuid]
            return (await progress.of(tx, [rule.id]))[rule.id]

        return await self.rig(home_of(await self.subject_of(uuid))).db.run(read)

    async def file(self, name):
        return await self.rig(home_of(await self.id_of(name))).file(name)

    async def exists(self, name):
        return did(name) in await homes.read(self.db, [did(name)], dids.find_part)

    async def locked_at(self, name):
        locks = (await self.file(name)).locks
        return {self.db.grid.stores[lock.store].name for lock in locks if lock.store > 0 and not lock.leaving}

    async def sql(self, statement, *arguments):
        """Its first column, from each cell."""
        return [await rig.db.run(lambda tx: tx.column(statement, *arguments)) for rig in self.rigs]

    async def evaluate(self):
        """Until no cell has anything pending, stirred or drifted. One cell's work may give another some."""
        busy = "SELECT 1 FROM pending UNION SELECT 1 FROM stirred UNION SELECT 1 FROM drifts"
        for _ in range(50):
            moved = False
            for rig in self.rigs:
                moved |= await evaluator.follow_stores(rig.db)
                await rig.evaluate()
            if not (moved or any(await self.sql(busy))):
                return
        raise AssertionError("the cells keep giving each other work")

    async def advance(self, by):
        for rig in self.rigs:
            await rig.advance(by)

    async def expire(self):
        """Each timed step, in each cell, for all that is due."""
        for step in TIMED:
            for rig in self.rigs:
                while await rig.db.run(step):
                    pass

    async def differences(self):
        """Between any part and its home, and between allowances and what they are of."""
        of_parts = [found for rig in self.rigs for found in await comparison.compare(rig.db)]
        return of_parts + await lending.differences(self.db)

    async def breaches(self):
        return [outcome for outcome in await checking.everything(self.db) if outcome.breaches]
