"""Random histories of drains, outages, deaths, changed stores and undos, beneath rules that allow disks and tapes.

No move lowers a file's number of copies, or of those on tape. No rule is OK with fewer tapes than it began with.
A lost copy is replaced while a disk can take it. A drain waits for no failing heir beside a healthy one, and takes no
tape for a disk then. All ends well once there are stores enough, and each rule has just its number of tapes again.
Copies are made and deleted in the catalogue alone, which has one cell or three.
"""

import random
from datetime import timedelta
from functools import partial
from itertools import product

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.grid import stores
from kestrel.catalogue.policy import crowding
from kestrel.daemons import evaluator
from kestrel.decisions.placing import planner
from kestrel.model.cells import home_of
from kestrel.model.rules import Grouping
from tests.catalogue import test_undo_model
from tests.support.cells import change_grid, running_cells
from tests.support.rule_steps import return_to_disks, sql
from tests.support.tapes import DATA
from tests.support.world import World

DISKS, TAPES = "ABCDE", "TUVWX"  # Rules name the first three of each. Every file also stays at S, where it came in.
STORIES = [
    "down U, drain T U, rest, kill A, rest",
    "down U, drain T U, rest, drain T V, rest",
    "down W, drain T W, rest, kill A, rest",
    "down W, drain T W, rest, drain T X, rest",
    "down W, drain T W, rest, drain T W|X, rest",
    "drain T W, begin, down W, rest, kill A, rest",
    "drain T W, begin, drain T X, rest",
    "drain T W, begin, kill A, begin, kill W, rest",
    "drain T W, rest, drain W, rest, change T, rest",
    "starve U, starve V, drain T, rest, kill A, rest",
    "drain T W, begin, kill W, rest",
    "erase, drain T W, rest, undo, rest",
    "erase, change T, rest, undo, rest, kill A, rest",
    "drain A D|E, begin, down D, rest",
    "drain A, rest, kill T, rest",
    "forget, drain T W, begin, kill A, rest, change U, rest",
]
ON_THREE_CELLS = [
    "stop, change T, touch, rest, start, rest",
    "forget, stop, change T, touch, rest, start, drain A, rest",
    "erase, drain T W, rest, undo, rest, kill A, rest",
]
WITHOUT_A_NUMBER = [
    (1, "drain T W, begin, starve U, starve V, kill W, rest"),
    (1, "down W, drain T W, rest, kill A, rest"),
    (1, "starve U, starve V, kill T U, rest"),
    (3, "change T, begin, change U, kill A, rest"),
]
HOME = 1  # Of the rules. Each dataset has one file there, and one in the next cell.
# The copies that are still wanted at the stores $1 have failed for days, and no others have.
FAIL = """
UPDATE tasks t SET blamed = store, since = catalogue_now() - '9 days'::interval, error = 'no answer',
    attempts = 999 * EXISTS (
    SELECT FROM all_states f, unpacked_locks(f.locks) l, stores s
    WHERE (l.rule, l.store, s.id) = (t.rule, t.store, t.store) AND NOT l.leaving AND s.name = ANY($1::text[])
        AND NOT EXISTS (SELECT FROM unpacked_replicas(f.replicas) r WHERE r.store = s.id))::int
WHERE job = 'copy'
"""
SICK = "UPDATE stores SET sick_writing_since = catalogue_now() - $2::interval WHERE name = $1"
NO_RETURN = "it does not return to its number of tapes"
NEEDLESS_TAPE = "a tape is used for a disk that has a healthy heir"


async def set_tier(rigs, name, tier):
    await change_grid(rigs, lambda tx: stores.change(tx, name, attributes={"tier": tier}))


def story_of(seed):
    chance, steps, closed, dead, down = random.Random(seed), [], set(), set(), set()
    while len(steps) < 10:
        medium = chance.choice([DISKS, TAPES, TAPES])
        live = sorted({*medium[:4]} - dead)
        store = chance.choice(live + 3 * sorted(closed.intersection(live)))
        heirs = chance.sample(sorted({*medium} - closed - {store}), chance.choice([0, 1, 1, 2]))
        verb = chance.choice(["drain", "drain", "drain", "kill", "cancel", "up", "down", "change", "starve"])
        if verb == "up" and down:
            down.remove(store := chance.choice(sorted(down)))
            steps.append(f"up {store}")
        elif verb == "down" and closed and heirs:
            down.add(heirs[0])
            steps.append(f"down {heirs[0]}")
        elif verb in ("change", "starve"):
            steps.append(f"{verb} {store}")
        elif verb == "cancel" and store in closed:
            closed.remove(store)
            steps.append(f"cancel {store}")
        elif verb in ("drain", "kill") and len((closed | {store}) & {*medium}) <= 2:
            if heirs and chance.random() < 0.5:
                down.add(heirs[0])
                steps.append(f"down {heirs[0]}")
            closed.add(store)
            dead.update(store * (verb == "kill"))
            steps.append(f"{verb} {store} {'|'.join(heirs)}".strip())
        else:
            continue
        steps.append(chance.choice(["rest", "rest", "begin"]))
    return ", ".join(steps)


class Files(test_undo_model.World):
    """Those of one cell."""

    def __init__(self, rig, ids):
        super().__init__(rig)
        self.ids = [id_ for id_ in ids if home_of(id_) == rig.db.grid.cell]


class History:
    """Each rule has a container of its own, with two datasets of two files."""

    def __init__(self, rigs):
        self.world, self.rigs, self.running, self.cells = World(rigs), rigs, rigs, []
        self.rules, self.least, self.tapes, self.breaches, self.boxes, self.erased = {}, {}, {}, {}, [], False
        self.heirs, self.dead, self.failing, self.changed, self.starved = {}, set(), set(), set(), set()

    async def state_rules(self, chance):
        world, wider = self.world, {}
        for n, (copies, grouping, _) in enumerate(product([1, 2, 3], Grouping, range(2))):
            named = {"A", "T", *chance.sample("BCUV", chance.randint(max(0, copies - 2), 3))}
            await world.container(box := f"box{n}", HOME)
            self.boxes.append(box)
            ids = await self.add_dataset(box, f"{box}.a") + await self.add_dataset(box, f"{box}.b")
            first = chance.sample(sorted(named), copies)
            rule = await world.add_rule(box, "|".join(first), copies, grouping=grouping)
            wider[rule] = f"({'|'.join(sorted(named))})&tier=1", copies
            self.rules |= dict.fromkeys(ids, (rule, named, copies, grouping.value))
            self.tapes[rule] = len({*first} & {*TAPES})
        self.cells = [Files(rig, self.rules) for rig in self.rigs]
        await self.copy()
        for rule, terms in wider.items():
            await world.revise(rule, *terms)
        await self.note_copies()

    async def add_dataset(self, box, name):
        await self.world.create(name, cell=HOME)
        await self.world.attach(box, name)
        return [(await self.world.upload(f"{name}.{n}", "S", DATA, name, HOME + n)).id for n in range(2)]

    async def note_copies(self):
        self.least = {id_: (len(at), len(at & {*TAPES})) for id_, at in (await self.live_copies()).items()}

    def _named(self, ids):
        return self.cells[0]._named(ids)

    def _at_work(self):
        return [cell for cell in self.cells if cell.rig in self.running and cell.ids]

    async def look(self):
        return [file for cell in self.cells for file in await cell.look()]

    async def live_copies(self):
        return {file.id: self._named(file.holders) - self.dead - {"S"} for file in await self.look()}

    async def settle(self):
        if self.running is self.rigs:
            await self.world.evaluate()
        for rig in () if self.running is self.rigs else self.running:
            await test_undo_model.settle(rig)

    async def copy(self, *wanted):
        await self.settle()
        for cell in self._at_work():
            await cell.copy(*wanted)
        await self.settle()

    async def retry_stuck(self):
        await self.settle()
        for rig in self.running:
            stuck = await sql(rig, "SELECT id FROM rules WHERE shortfall IS NOT NULL AND NOT ended")
            await evaluator.replace_all(rig.db, [id_ for (id_,) in stuck])
            await self.settle()
            await return_to_disks(rig)
        await self.settle()

    async def stop(self):
        """The daemons of the rules' home."""
        self.running = [rig for rig in self.rigs if rig is not self.world.rig(HOME)]

    async def start(self):
        self.running = self.rigs

    async def touch(self):
        """The files outside the rules' home are evaluated again, once their cell has heard of all changes."""
        await self.settle()
        await self.world.create("other", cell=HOME + 1)
        await self.world.attach("other", *(f"{box}.{dataset}.1" for box in self.boxes for dataset in "ab"))

    async def forget(self):
        """The rules are as an earlier release stored them."""
        await self.settle()
        for box in self.boxes:
            statement = f"UPDATE rules SET tapes = NULL WHERE did = {self.world.ids[box]}"
            await self.world.change(box, lambda tx, statement=statement: tx.execute(statement))

    async def erase(self):
        """Copies may go meanwhile."""
        for box in self.boxes:
            await self.world.erase(box)
        self.least, self.erased = dict.fromkeys(self.least, (0, 0)), True
        await self.settle()

    async def undo(self):
        for box in self.boxes:
            await self.world.undo(box)
        self.erased = False

    def breach(self, id_, what, at):
        rule, named, copies, grouping = self.rules[id_]
        where = f"{copies} of {'|'.join(sorted(named))} by {grouping}, at {''.join(sorted(at))}"
        self.breaches.setdefault((rule, what), f"{what}: {where}, after step {self.steps}")

    async def play(self, story):
        for self.steps, step in enumerate(story.split(", ")):
            verb, *arguments = step.split()
            await getattr(self, verb)(*arguments)
            for rig in self.rigs:
                await rig.db.refresh_grid()

    async def drain(self, name, to=None):
        self.heirs[name] = {*to.split("|")} if to else self.heirs.get(name, set())
        start = partial(draining.start, name=name, destination=to, move_rules=bool(to), dead=name in self.dead)
        await change_grid(self.rigs, start)

    async def kill(self, name, to=None):
        self.dead.add(name)
        await self.down(name)
        await self.drain(name, to)
        for id_, at in (await self.live_copies()).items():
            self.least[id_] = tuple(map(min, self.least[id_], (len(at), len(at & {*TAPES}))))

    async def cancel(self, name):
        del self.heirs[name]
        await change_grid(self.rigs, partial(draining.cancel, name=name))

    async def change(self, name):
        """It stops matching the rules, or matches them again."""
        self.changed ^= {name}
        await set_tier(self.rigs, name, "2" if name in self.changed else "1")

    async def starve(self, name):
        self.starved.add(name)
        await self.rigs[0].set_quota(name, 0)

    async def down(self, name):
        self.failing.add(name)
        for rig in self.rigs:
            await sql(rig, SICK, name, timedelta(days=9))

    async def up(self, name):
        if name not in self.dead:
            self.failing.remove(name)
            for rig in self.rigs:
                await sql(rig, SICK, name, None)

    async def work(self, wanted=lambda file: True):
        await self.settle()
        for name, cell in product(self.dead, self._at_work()):
            store = cell.rig.store(name).id
            await cell.rig.db.run(partial(draining._look_at, store=store, ids=cell.ids, dead=True))
        await self.copy(lambda file, store: wanted(file) and store.name not in self.failing | self.heirs.keys())
        for cell in self._at_work():
            await cell.reap()
            await cell.forget_discarded()
        met = {rule for rule in self.tapes if not self.erased and (await self.world.progress(rule)).state == "OK"}
        for id_, at in (found := await self.live_copies()).items():
            if len(at) < self.least[id_][0]:
                self.breach(id_, "a copy fewer", at)
            if len(at & {*TAPES}) < self.least[id_][1]:
                self.breach(id_, "a tape copy fewer", at)
            if (rule := self.rules[id_][0]) in met and len(at & {*TAPES}) < self.tapes[rule]:
                self.breach(id_, "it is OK with too few tapes", at)
        return found

    async def begin(self):
        """Half of the files get their copies."""
        await self.work(lambda file: file.name.endswith("0"))

    async def rest(self):
        """All that the daemons would do, given time."""
        for _ in range(3):
            await self.retry_stuck()
            for rig in self.running:
                await sql(rig, FAIL, sorted(self.failing))
                stranded = await rig.db.peek(crowding.stranded)
                await evaluator.replace_all(rig.db, stranded, stranded)
            found = await self.work()
        for file in () if self.erased else await self.look():
            (rule, named, copies, _), at = self.rules[file.id], found[id_ := file.id]
            wanted = self._named(lock.store for lock in file.locks if lock.store > 0 and not lock.leaving)
            free = {*DISKS, *TAPES} - at - self.failing - self.starved - self.heirs.keys()
            if len(at) < copies and free & named & {*DISKS} - self.changed:
                self.breach(id_, "a lost copy is not replaced", at)
            waiting = at & self.heirs.keys()
            alone = len(waiting) == 1 and waiting <= named and len(at) == copies and at.isdisjoint(self.changed)
            if alone and free & self.heirs[min(waiting)] - named and (wanted - at - named) & self.failing:
                self.breach(id_, "a healthy heir is not used", at)
            disks = {heir for name in self.heirs.keys() & named for heir in self.heirs[name]} & {*DISKS}
            if len(at & wanted & {*TAPES}) > self.tapes[rule] and free & disks - named:
                self.breach(id_, NEEDLESS_TAPE, at)

    async def end(self):
        for name in sorted(self.starved):
            await self.rigs[0].set_quota(name, None)
        for name in sorted(self.changed):
            await self.change(name)
        for name in sorted(self.failing):
            await self.up(name)
        for name in self.heirs:
            await self.drain(name, "|".join(sorted({*DISKS, *TAPES} - self.heirs.keys())))
        await self.work()
        await self.retry_stuck()
        states = {}
        for id_, at in (await self.work()).items():
            rule, _, copies, _ = self.rules[id_]
            states[rule] = states.get(rule) or await self.world.progress(rule)
            if states[rule].state != "OK" or len(at) != copies or at & self.heirs.keys():
                self.breach(id_, f"it does not end well ({states[rule].error})", at)
            if len(at & {*TAPES}) != self.tapes[rule]:
                self.breach(id_, NO_RETURN, at)


class MixedHistory(History):
    """Each rule finds its datasets with different splits, so it has no number to return to."""

    async def state_rules(self, chance):
        world, passing, boxes = self.world, [], {}
        for n, (copies, grouping, _) in enumerate(product([1, 2, 3], [Grouping.DATASET, Grouping.NONE], range(2))):
            others, ids = chance.sample("BCUV", chance.randint(copies - 1, 3)), []
            await world.container(box := f"box{n}", HOME)
            for first in "AT":
                ids += await self.add_dataset(box, dataset := f"{box}.{first.lower()}")
                passing.append(await world.add_rule(dataset, "|".join([first, *others[: copies - 1]]), copies))
            boxes[box] = ids, {"A", "T", *others}, copies, grouping
        self.cells = [Files(rig, [id_ for ids, *_ in boxes.values() for id_ in ids]) for rig in self.rigs]
        await self.copy()
        for box, (ids, named, copies, grouping) in boxes.items():
            rule = await world.add_rule(box, f"({'|'.join(sorted(named))})&tier=1", copies, grouping=grouping)
            self.rules |= dict.fromkeys(ids, (rule, named, copies, grouping.value))
            self.tapes[rule] = 0
        await self.settle()
        for rule in passing:
            await world.remove_rule(rule)
        await self.note_copies()

    def breach(self, id_, what, at):
        if what not in (NO_RETURN, NEEDLESS_TAPE):
            super().breach(id_, what, at)


async def check(server, folder, monkeypatch, seed, story, cells, kind=History):
    monkeypatch.setattr(planner, "CHANCE", random.Random(seed))  # Or each run would choose other stores.
    async with running_cells(server, folder, cells, {"S": {}}) as rigs:
        for name in DISKS + TAPES:
            values = f"'{name}', 'https://127.0.0.1:1/{name}', {name in TAPES}, '0', 'standin'"
            await change_grid(rigs, f"INSERT INTO stores (name, url, tape, settling, kind) VALUES ({values})")
            await set_tier(rigs, name, "1")
        history = kind(rigs)
        await history.state_rules(random.Random(seed))
        await history.play(story + ", end")
        assert not history.breaches, "\n".join([story, *history.breaches.values()])


@pytest.mark.parametrize(("seed", "story"), [*enumerate(STORIES), *((n, story_of(n)) for n in range(11, 14))])
async def test_unasked_moves_keep_copies_and_tape_copies_and_come_to_an_end(
    postgres_server, tmp_path, monkeypatch, seed, story
):
    await check(postgres_server, tmp_path, monkeypatch, seed, story, 1)


@pytest.mark.parametrize(("seed", "story"), list(enumerate(ON_THREE_CELLS)))
async def test_so_they_do_on_three_cells(postgres_server, tmp_path, monkeypatch, seed, story):
    await check(postgres_server, tmp_path, monkeypatch, seed, story, 3)


@pytest.mark.parametrize(("cells", "story"), WITHOUT_A_NUMBER)
async def test_so_they_do_under_rules_without_a_number(postgres_server, tmp_path, monkeypatch, cells, story):
    await check(postgres_server, tmp_path, monkeypatch, 0, story, cells, MixedHistory)
