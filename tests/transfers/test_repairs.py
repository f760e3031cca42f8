"""What counts as a repair, and what as a failure."""

from functools import partial

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.copies import files
from kestrel.daemons.mover import writer
from kestrel.decisions.files import transitions
from kestrel.model.tasks import NO_ROOM, Urgency
from tests.support.rule_steps import settle


@pytest.mark.parametrize("loss", ["declared", "dead", None])
async def test_a_copy_that_makes_up_for_a_lost_one_elsewhere_is_a_repair(start, loss):
    rig = await start()
    [file] = await rig.fill("set", "A", 1)
    async with rig.running():
        await rig.place("set", "A", "B")

    async def lose(tx):
        async with files.hold(tx, [file.id]) as held:
            transitions.condemn(held[file.id], *held[file.id].verified(rig.store("B").id))

    if loss == "declared":
        await rig.db.run(lose)
    await rig.db.run(partial(draining.start, name="B", destination="C", move_rules=True, dead=loss == "dead"))
    await rig.db.refresh_grid()
    await settle(rig)
    urgency = await rig.value("SELECT urgency FROM tasks WHERE job = 'copy' AND store = $1", rig.store("C").id)
    assert urgency is not None and (urgency == Urgency.REPAIR) == bool(loss)


async def test_waiting_for_room_does_not_use_up_the_backoff(start, monkeypatch):
    rig, remainder_of, rests = await start(), writer.remainder_of, []

    def noted(*arguments):
        if (left := remainder_of(*arguments)).failures and NO_ROOM not in left.error:
            rests.append(left.delay)
        return left

    monkeypatch.setattr(writer, "remainder_of", noted)
    await rig.fill("set", "A", 1)
    await rig.change("B", capacity=1)
    async with rig.running():
        await rig.add_rule("set", "B")
        await rig.until("SELECT true FROM tasks WHERE job = 'copy' AND attempts > 3")
        rig.fault("B", "corrupt")
        await rig.change("B", capacity=None)
        await rig.until_true(lambda: rests)
    assert rests[0] <= 0.5
