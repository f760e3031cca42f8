"""After any sequence of changes, the locks and the usage equal what a simple model computes from scratch."""

import contextlib
import itertools
from collections import Counter, defaultdict
from functools import partial

from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import evaluation, revision, rules
from kestrel.model.errors import Conflict, InvalidRSEExpression, NotFound
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.support.rule_steps import add_as, change_store, new_account, revising, settle, sql

SIZES = {"f0": 1, "f1": 10, "f2": 100, "f3": 0}
DATASETS, CONTAINERS = ["d0", "d1", "d2"], ["c0", "c1"]
EXAMPLES = itertools.count()

one_of = st.sampled_from
link = st.tuples(one_of(DATASETS), one_of(list(SIZES))) | st.tuples(one_of(CONTAINERS), one_of(DATASETS + CONTAINERS))
terms = st.tuples(one_of(["A", "A|B", "B|C", "*", "good"]), one_of([1, 1, 2]), one_of(list(Grouping)), one_of([1, 2]))
step = st.one_of(
    st.tuples(one_of(["attach", "attach", "detach"]), link),
    st.tuples(st.just("add"), st.tuples(one_of(["f0", *DATASETS, *CONTAINERS, *CONTAINERS]), terms)),
    st.tuples(st.just("revise"), st.tuples(st.integers(0, 9), terms)),
    st.tuples(st.just("remove"), st.tuples(st.integers(0, 9))),
    st.tuples(st.just("label"), st.tuples(one_of("ABC"), st.booleans())),
    st.tuples(st.just("evaluate_a_little"), st.just(())),
)


class World:
    """Does each step to the catalogue and, if that accepts it, to the model."""

    def __init__(self, rig):
        self.rig, self.suffix = rig, f"-{next(EXAMPLES)}"
        self.members, self.rules, self.good = defaultdict(set), {}, set()

    def name(self, short):
        return short if short in SIZES else short + self.suffix

    async def attach(self, parent, child):
        await self.rig.attach(self.name(parent), self.name(child))
        self.members[parent].add(child)

    async def detach(self, parent, child):
        await self.rig.detach(self.name(parent), self.name(child))
        self.members[parent].remove(child)

    async def add(self, target, terms):
        where, copies, grouping, account = terms
        self.rules[await add_as(self.rig, account, self.name(target), where, copies, grouping=grouping)] = (
            target,
            *terms,
        )

    async def revise(self, index, terms):
        for rule in list(self.rules)[index % (len(self.rules) or 1) :][:1]:
            where, copies, grouping, account = terms
            await self.rig.db.run(revising(rule, where, copies, account, grouping=grouping))
            self.rules[rule] = self.rules[rule][0], *terms

    async def remove(self, index):
        for rule in list(self.rules)[index % (len(self.rules) or 1) :][:1]:
            await self.rig.db.run(partial(rules.remove, uuid=rule, author=Author(1, admin=True)))
            del self.rules[rule]

    async def label(self, store, good):
        await change_store(self.rig, store, attributes={"good": str(good).lower()})
        self.good = self.good | {store} if good else self.good - {store}

    async def evaluate_a_little(self):
        await self.rig.db.run(partial(evaluation.evaluate, bulk=False))

    def beneath(self, name):
        return {name}.union(*map(self.beneath, self.members[name]))

    def allowed_locks(self, target, where, copies, grouping):
        """Every set of locks that would meet the rule."""
        stores = {"*": "ABC", "good": self.good}.get(where, where.split("|"))
        files = self.beneath(target) & SIZES.keys()
        units = [files]
        if grouping is Grouping.NONE:
            units = [{file} for file in files]
        elif grouping is Grouping.DATASET and target in CONTAINERS:
            units = [self.members[name] for name in self.beneath(target) if name in DATASETS and self.members[name]]
        return (
            [
                {(file, store) for unit, chosen in zip(units, choice, strict=True) for file in unit for store in chosen}
                for choice in itertools.product(itertools.combinations(stores, copies), repeat=len(units) * bool(files))
                if files
            ]
            if files
            else [set()]
        )

    async def compare(self):
        locks, usage = defaultdict(set), Counter()
        for rule, file, store, account in await sql(
            self.rig,
            "SELECT r.uuid, f.name, s.name, l.account FROM locks l LEFT JOIN rules r ON r.id = l.rule "
            "JOIN dids f ON f.id = l.file JOIN stores s ON s.id = l.store",
        ):
            locks[rule].add((file, store))
            usage[account, store] += SIZES[file]
        assert locks.keys() <= self.rules.keys()
        for rule, (*wish, account) in self.rules.items():
            state, allowed = (await self.rig.progress(rule)).state, self.allowed_locks(*wish)
            assert (state, locks[rule] in allowed) == (("OK", True) if allowed else ("STUCK", False)), wish
            payers = "SELECT DISTINCT l.account FROM locks l JOIN rules r ON r.id = rule WHERE uuid = $1 AND store > 0"
            assert not allowed or await sql(self.rig, payers, rule) in ([], [(account,)])
        counted = "SELECT subject, name, bytes FROM totals JOIN stores ON id = part "
        counted += "WHERE totals.kind = 'usage' AND bytes <> 0"
        assert {(account, store): size for account, store, size in await sql(self.rig, counted)} == +usage
        assert await sql(self.rig, "SELECT * FROM reservations") == []


@settings(max_examples=50, deadline=None, database=None, suppress_health_check=list(HealthCheck))
@given(links=st.lists(link, min_size=4, max_size=10), steps=st.lists(step, min_size=5, max_size=25))
async def test_failure_20_locks_and_usage_equal_the_models(rig, links, steps):
    if not await sql(rig, "SELECT FROM dids"):
        await new_account(rig, "second", {"*": 10**6})
        for (name, size), store in itertools.product(SIZES.items(), "ABC"):  # So that no lock waits for a copy.
            await rig.upload(name, store, b"x" * size)
    world = World(rig)
    for store in "ABC":
        await world.label(store, store != "C")
    for name in DATASETS + CONTAINERS:
        await rig.create(world.name(name), DidKind.DATASET if name in DATASETS else DidKind.CONTAINER)
    try:
        for action, arguments in [*(("attach", pair) for pair in links), *steps]:
            with contextlib.suppress(Conflict, NotFound, InvalidRSEExpression):
                await getattr(world, action)(*arguments)
        await settle(rig)
        for (short,) in await sql(rig, "SELECT id FROM rules WHERE shortfall IS NOT NULL"):
            await rig.db.run(partial(revision.replace, id_=short))
        await settle(rig)
        await world.compare()
    finally:
        while world.rules:
            await world.remove(0)
        await settle(rig)
