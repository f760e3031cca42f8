"""Stale dumps of a catalogue that changes all the while: every planted file is found, and no other is touched."""

import asyncio
import os
import random
from datetime import UTC, datetime
from itertools import count

from kestrel.catalogue.audit import dumps
from kestrel.catalogue.lifecycle import replicas
from kestrel.model.names import incarnation_of, replica_path
from kestrel.standin.log import read_log
from tests.support.rig import eventually

SEED = int(os.environ.get("SEED", "1"))
RATE = 25  # Stories a second. Each makes at least two changes, and most make more.
ROUNDS = 4
MOST_OPEN = 100  # Stories share one core with all the daemons, and on a busy machine would pile up for ever.


class Churn:
    """Starts stories on schedule, unless far too many have not ended."""

    def __init__(self, rig, chance):
        self.rig, self.chance = rig, chance
        self.stories, self.declared, self.names = [], set(), []

    async def run(self):
        loop = asyncio.get_running_loop()
        start = loop.time()
        for number in count():
            await asyncio.sleep(start + number / RATE - loop.time())
            if sum(not story.done() for story in self.stories) >= MOST_OPEN:
                continue
            story = self.chance.choice([self.upload, self.copy_and_delete, self.copy_and_delete, self.copy_again])
            self.names.append(f"churn{number}")
            self.stories.append(asyncio.create_task(story(self.names[-1], self.chance.uniform(0, 1))))

    async def upload(self, name, _):
        await self.rig.upload(name, "A", name.encode())

    async def copy_and_delete(self, name, pause):
        await self.rig.upload(name, "B", name.encode(), "kept")
        rule = await self.rig.add_rule(name, "A")
        await asyncio.sleep(1 + pause)
        await self.rig.remove_rule(rule)

    async def copy_again(self, name, pause):
        file = await self.rig.upload(name, "B", name.encode(), "both")
        await asyncio.sleep(1 + pause)
        pair = (file.id, self.rig.store("A").id)
        if await self.rig.db.run(lambda tx: replicas.declare_bad(tx, [pair], "a test", None)) == [True]:
            self.declared.add(file.id)


async def stale_dump(rig, audit, chance):
    """Lists the store, takes its time about it, and waits until the list is judged and its findings are probed."""
    store, taken_at = rig.store("A"), datetime.now(UTC)
    paths = audit.paths("A")
    await asyncio.sleep(0.3)
    paths += [path for path in audit.paths("A") if chance.random() < 0.5]
    chance.shuffle(paths)

    async def send(tx):
        id_ = await dumps.begin(tx, store.id, "dump", taken_at)
        await dumps.add_part(tx, id_, 0, "".join(f"/pnfs/site/{path}\n" for path in paths).encode())
        return (await dumps.finish(tx, id_, 1)).id

    id_ = await rig.db.run(send)

    async def done():
        judged = await audit.sql("SELECT FROM dumps WHERE id = $1 AND state = 'judged'", id_)
        return judged and set((await audit.dark()).values()) <= {"suspected", "deleted"}

    await eventually(done)
    await audit.until_probed()


async def test_every_planted_file_is_found_and_no_other_is_touched(rig, audit):
    chance, site = random.Random(SEED), rig.sites["A"]
    await rig.set("audit.grace", "2s")
    for name, expression, copies in (("kept", "B", 1), ("both", "A|B", 2)):
        await rig.create(name)
        both = await rig.add_rule(name, expression, copies)
    old = {name: await rig.upload(name, "B", name.encode(), "both") for name in map("old{}".format, range(30))}
    lost, dark, late = set(), set(), {}
    churn = Churn(rig, random.Random(SEED))
    async with rig.running():
        await rig.until_state(both)
        churning = asyncio.create_task(churn.run())
        await asyncio.sleep(2)
        for round_ in range(ROUNDS):
            for name in chance.sample(sorted(old), 3):
                rig.on_disk(name)["A"].unlink()
                lost.add(old.pop(name).id)
            if round_ < ROUNDS - 1:
                lookalike = replica_path("t", "gone", chance.randrange(1, 30), chance.getrandbits(63))
                dark |= {f"t/dark{round_}", lookalike}
            waiting = {f"late{round_}-{number}": f"t/late/{round_}-{number}" for number in range(3)}
            for path in {*dark, *waiting.values()} - {event.path for event in read_log(site.state)}:
                if not (site.root / path).exists():
                    site.plant(path, path.encode())
            await stale_dump(rig, audit, chance)
            for name, path in waiting.items():
                assert (await audit.dark())[path] == "suspected"
                assert await audit.register(name, "A", path, path.encode())
            late |= waiting
        churning.cancel()
        await asyncio.gather(*churn.stories)
        await rig.until_state(both)
        await rig.until_idle()

    assert await audit.dark() == dict.fromkeys(dark, "deleted")
    assert {file for (file,) in await audit.sql("SELECT file FROM losses WHERE dump IS NOT NULL")} == lost
    assert {file for (file,) in await audit.sql("SELECT file FROM losses WHERE dump IS NULL")} == churn.declared
    deleted = [event.path for event in read_log(site.state) if event.op == "delete" and event.outcome == "ok"]
    reaped = {did for (did,) in await audit.sql("SELECT did FROM events WHERE kind = 'replica.deleted'")}
    assert all(path in dark or incarnation_of(path)[0] in reaped for path in deleted)
    rows = await audit.sql(
        "SELECT path, scope, name, id, incarnation FROM replicas "
        "JOIN dids ON id = file WHERE store = $1 AND replicas.state = 'available'",
        rig.store("A").id,
    )
    listed = [(path or replica_path(scope, name, *ids), name, path) for path, scope, name, *ids in rows]
    assert {path for path, *_ in listed} >= set(late.values()) and not dark & set(audit.paths("A"))
    assert all((site.root / path).read_text() == (registered or name) for path, name, registered in listed)
    stale = await audit.sql("SELECT sum(unlisted) FROM dumps")
    assert stale[0][0] > 2 * len(dark) + len(late), "the dumps never showed a replica that was deleted afterwards"
