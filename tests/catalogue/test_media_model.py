"""Random histories of drains, outages and deaths, beneath rules that allow both disks and tapes.

No move lowers a file's number of copies, or of those on tape. A lost copy is replaced while a disk can take it.
A drain waits for no failing heir beside a healthy one. All ends well once there are stores enough.
Copies are made and deleted in the catalogue alone.
"""

import random
from functools import partial
from itertools import product

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.policy import crowding
from kestrel.daemons import evaluator
from kestrel.decisions import planner
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.catalogue.test_undo_model import World
from tests.support.rig import running_rig
from tests.support.rule_steps import change_store, settle, sql
from tests.support.tapes import DATA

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
]
# The copies that are still wanted at the stores $1 have failed for days, and no others have.
FAIL = """
UPDATE tasks t SET blamed = store, since = catalogue_now() - '9 days'::interval, error = 'no answer',
    attempts = 999 * EXISTS (
    SELECT FROM file_states f, unpacked_locks(f.locks) l, stores s
    WHERE (l.rule, l.store, s.id) = (t.rule, t.store, t.store) AND NOT l.leaving AND s.name = ANY($1::text[])
        AND NOT EXISTS (SELECT FROM unpacked_replicas(f.replicas) r WHERE r.store = s.id))::int
WHERE job = 'copy'
"""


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


class History(World):
    """Each rule has a container of its own, with two datasets of two files."""

    def __init__(self, rig):
        super().__init__(rig)
        self.rules, self.least, self.breaches = {}, {}, {}
        self.heirs, self.dead, self.failing, self.changed, self.starved = {}, set(), set(), set(), set()

    async def state_rules(self, chance):
        rig = self.rig
        for n, (copies, grouping, _) in enumerate(product([1, 2, 3], Grouping, range(2))):
            named = {"A", "T", *chance.sample("BCUV", chance.randint(max(0, copies - 2), 3))}
            await rig.create(box := f"box{n}", DidKind.CONTAINER)
            ids = []
            for dataset in f"{box}.a", f"{box}.b":
                await rig.create(dataset)
                await rig.attach(box, dataset)
                ids += [(await rig.upload(f"{dataset}.{n}", "S", DATA, dataset)).id for n in range(2)]
            rule = await rig.add_rule(box, f"({'|'.join(sorted(named))})&tier=1", copies, grouping=grouping)
            self.rules |= dict.fromkeys(ids, (rule, named, copies, grouping.value))
        self.ids = list(self.rules)
        await self.copy()
        self.least = {id_: (len(at), len(at & {*TAPES})) for id_, at in (await self.live_copies()).items()}

    async def live_copies(self):
        return {file.id: self._named(file.holders) - self.dead - {"S"} for file in await self.look()}

    def breach(self, id_, what, at):
        rule, named, copies, grouping = self.rules[id_]
        where = f"{copies} of {'|'.join(sorted(named))} by {grouping}, at {''.join(sorted(at))}"
        self.breaches.setdefault((rule, what), f"{what}: {where}, after step {self.steps}")

    async def play(self, story):
        for self.steps, step in enumerate(story.split(", ")):
            verb, *arguments = step.split()
            await getattr(self, verb)(*arguments)
            await self.rig.db.refresh_grid()

    async def drain(self, name, to=None):
        self.heirs[name] = {*to.split("|")} if to else self.heirs.get(name, set())
        start = partial(draining.start, name=name, destination=to, move_rules=bool(to), dead=name in self.dead)
        await self.rig.db.run(start)

    async def kill(self, name, to=None):
        self.dead.add(name)
        await self.down(name)
        await self.drain(name, to)
        for id_, at in (await self.live_copies()).items():
            self.least[id_] = tuple(map(min, self.least[id_], (len(at), len(at & {*TAPES}))))

    async def cancel(self, name):
        del self.heirs[name]
        await self.rig.db.run(partial(draining.cancel, name=name))

    async def change(self, name):
        """It stops matching the rules, or matches them again."""
        self.changed ^= {name}
        await change_store(self.rig, name, attributes={"tier": "2" if name in self.changed else "1"})

    async def starve(self, name):
        self.starved.add(name)
        await self.rig.set_quota(name, 0)

    async def down(self, name):
        self.failing.add(name)
        await sql(
            self.rig,
            "UPDATE stores SET sick_writing_since = catalogue_now() - '9 days'::interval WHERE name = $1",
            name,
        )

    async def up(self, name):
        if name not in self.dead:
            self.failing.remove(name)
            await sql(self.rig, "UPDATE stores SET sick_writing_since = NULL WHERE name = $1", name)

    async def work(self, wanted=lambda file: True):
        await settle(self.rig)
        for name in self.dead:
            store = self.rig.store(name).id
            await self.rig.db.run(partial(draining._look_at, store=store, ids=self.ids, dead=True))
        await self.copy(lambda file, store: wanted(file) and store.name not in self.failing | self.heirs.keys())
        await self.reap()
        await self.forget_discarded()
        for id_, at in (found := await self.live_copies()).items():
            if len(at) < self.least[id_][0]:
                self.breach(id_, "a copy fewer", at)
            if len(at & {*TAPES}) < self.least[id_][1]:
                self.breach(id_, "a tape copy fewer", at)
        return found

    async def begin(self):
        """Half of the files get their copies."""
        await self.work(lambda file: file.name.endswith("0"))

    async def rest(self):
        """All that the daemons would do, given time."""
        for _ in range(3):
            await self.retry_stuck()
            await sql(self.rig, FAIL, sorted(self.failing))
            stranded = await self.rig.db.peek(crowding.stranded)
            await evaluator.replace_all(self.rig.db, stranded, stranded)
            found = await self.work()
        for file in await self.look():
            (_, named, copies, _), at = self.rules[file.id], found[id_ := file.id]
            wanted = self._named(lock.store for lock in file.locks if lock.store > 0 and not lock.leaving)
            free = {*DISKS, *TAPES} - at - self.failing - self.starved - self.heirs.keys()
            if len(at) < copies and free & named & {*DISKS} - self.changed:
                self.breach(id_, "a lost copy is not replaced", at)
            waiting = at & self.heirs.keys()
            alone = len(waiting) == 1 and waiting <= named and len(at) == copies and at.isdisjoint(self.changed)
            if alone and free & self.heirs[min(waiting)] - named and (wanted - at - named) & self.failing:
                self.breach(id_, "a healthy heir is not used", at)

    async def end(self):
        for name in sorted(self.starved):
            await self.rig.set_quota(name, None)
        for name in sorted(self.changed):
            await self.change(name)
        for name in sorted(self.failing):
            await self.up(name)
        for name in self.heirs:
            await self.drain(name, "|".join(sorted({*DISKS, *TAPES} - self.heirs.keys())))
        await self.rig.db.refresh_grid()
        await self.work()
        await self.retry_stuck()
        states = {}
        for id_, at in (await self.work()).items():
            rule, _, copies, _ = self.rules[id_]
            states[rule] = states.get(rule) or await self.rig.progress(rule)
            if states[rule].state != "OK" or len(at) != copies or at & self.heirs.keys():
                self.breach(id_, f"it does not end well ({states[rule].error})", at)


@pytest.mark.parametrize("seed", range(len(STORIES) + 3))
async def test_unasked_moves_keep_copies_and_tape_copies_and_come_to_an_end(database_url, tmp_path, monkeypatch, seed):
    monkeypatch.setattr(planner, "CHANCE", random.Random(seed))  # Or each run would choose other stores.
    story = STORIES[seed] if seed < len(STORIES) else story_of(seed)
    async with running_rig(database_url, tmp_path, {"S": {}}) as rig:
        for name in DISKS + TAPES:
            await sql(
                rig,
                "INSERT INTO stores (name, url, tape, settling, kind) VALUES ($1, $2, $3, '0', 'standin')",
                *(name, f"https://127.0.0.1:1/{name}", name in TAPES),
            )
            await rig.db.refresh_grid()
            await change_store(rig, name, attributes={"tier": "1"})
        history = History(rig)
        await history.state_rules(random.Random(seed))
        await history.play(story + ", end")
        assert not history.breaches, "\n".join([story, *history.breaches.values()])
