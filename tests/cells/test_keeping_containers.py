"""An account whose monotonic container holds up another's erasure pays for the files, in every cell."""

import pytest

from kestrel.catalogue.erasure import erasing, erasures
from kestrel.catalogue.lifecycle import collections, spread_collections
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import scopes
from kestrel.catalogue.policy import keepers, limits
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from tests.support.cells import change_grid
from tests.support.rig import did
from tests.support.rule_steps import new_account

INPUTS = Did("omar", "inputs")


@pytest.mark.parametrize(("last", "release"), [("erase", "undo"), ("attach", "erase"), ("mark", "erase")])
async def test_a_monotonic_container_pays_for_as_long_as_it_holds_up_an_erasure(spread, last, release):
    omar = Author(await new_account(spread.rig(0), "omar", {}))
    await change_grid(spread.rigs, lambda tx: scopes.add(tx, "omar", "omar"))
    await spread.rig(0).set("erasure.window", "0s")
    await spread.db.insist(lambda: spread.db.directory.ask({INPUTS: 0}))
    id_ = await spread.db.run(lambda tx: collections.create(tx, INPUTS, DidKind.CONTAINER, omar))

    def change(work):
        return spread_collections.change(spread.db, id_, work)

    async def bills():
        for rig in spread.rigs:
            while await rig.db.run(keepers.review):
                pass
        found = await spread.db.read(lambda tx: limits.standings(tx, [1, omar.account]))
        return [one.held.total() for one in found.values()]

    attachment = collections.Attachment(INPUTS, [did("d")], omar)
    steps = {
        "attach": lambda: change(lambda tx: spread_collections.attach(tx, [attachment])),
        "mark": lambda: change(lambda tx: collections.set_status(tx, INPUTS, omar, monotonic=True)),
        "erase": lambda: spread.erase("d"),
    }
    rule = await spread.add_rule("c", "A")  # The erasure waits from its start.
    for name in sorted(steps, key=last.__eq__):
        await bills()
        await steps[name]()
    await spread.remove_rule(rule)
    await spread.evaluate()
    assert await bills() == [0, 21]
    if release == "undo":
        await spread.undo("d")
    else:
        await change(lambda tx: erasures.erase(tx, INPUTS, omar))
        await spread.db.run(erasing.make_final)
    assert await bills() == [21, 0]
