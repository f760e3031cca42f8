"""A link's cap holds for the movers of all cells together."""

from unittest.mock import Mock

from kestrel.daemons.mover import cell_shares
from kestrel.daemons.mover.cell_shares import CellShares
from kestrel.decisions.traffic.dividing import divide
from kestrel.model.links import LinkTerms
from kestrel.model.settings import RECALLS_AT_ONCE

CAP, SIZE = LinkTerms("A", "B", rate=25_000), 1_000_000


async def test_movers_that_take_turns_do_not_each_spend_the_whole_cap(monkeypatch):
    now, wishes = 0, {}

    class Shares:
        def __init__(self, _):
            self.id = len(wishes)
            wishes[self.id] = {}

        async def renew(self, needs):
            wishes[self.id] = needs

        def __getitem__(self, key):
            needs = {id_: own[key] for id_, own in wishes.items() if key in own}
            return divide(needs)[self.id] if self.id in needs else 0

    monkeypatch.setattr(cell_shares, "Shares", Shares)
    monkeypatch.setattr(cell_shares, "time", Mock(monotonic=lambda: now))
    context = Mock(**{"db.grid": Mock(__getitem__=lambda _, key: {RECALLS_AT_ONCE.key: 1}[key.key])})
    movers = [CellShares(context, Mock(**{"links.inlets": {}}), Mock(needs=dict)) for _ in range(3)]
    waiting, begun = [0, 0, 0], 0
    for now in range(2000):
        waiting[now // 14 % 3] += now % 14 == 0
        for number, mover in enumerate(movers):
            await mover.renew()
            if waiting[number] and not mover.take([CAP], SIZE):
                waiting[number] -= 1
                begun += SIZE
        assert begun <= (now + 1) * CAP.rate + len(movers) * SIZE
    assert begun > 0.95 * now * CAP.rate
