"""What it costs the cells to tell that an account is near its limit, or beyond it."""

from collections import Counter
from unittest.mock import Mock, patch

import pytest

from kestrel.catalogue.cells import lending
from kestrel.catalogue.db import allowances, database
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import limits
from kestrel.catalogue.views import measures
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.measures import QuotaUse
from tests.cells.test_quota import starting, take
from tests.support.cells import change_grid
from tests.support.rule_steps import sql


async def test_the_status_sums_each_limit_over_all_cells(spread):
    for expression, size in {"*": 100, "A|B": 90, "B": 22, "C": 5, "A": None}.items():
        await spread.rigs[0].set_quota(expression, size)
    await spread.add_rule("d", "B")
    await take(spread, "open", 3, 2, "C")
    for _ in "reserved", "locked":
        own = (await spread.db.read(lambda tx: limits.standings(tx, [1])))[1]
        a, b, c = ((own.bytes + own.held)[spread.rigs[0].store(name).id] for name in "ABC")
        assert (a, b, c) == (21, 21, 3)
        assert (await measures.survey_all(spread.db)).quotas == [
            QuotaUse("ada", "*", a + b + c, 100),
            QuotaUse("ada", "A|B", a + b, 90),
            QuotaUse("ada", "B", b, 22),
            QuotaUse("ada", "C", c, 5),
        ]
        await spread.evaluate()


async def test_the_status_reads_no_more_rows_from_other_cells_for_more_accounts(cells):
    read, rows = Counter(), Tx.rows

    async def counting(tx, *arguments):
        found = await rows(tx, *arguments)
        read[tx.grid.cell] += len(found)
        return found

    async def rows_read():
        read.clear()
        with patch.object(Tx, "rows", counting):
            return (await measures.survey_all(cells[0].db)).quotas, read[1] + read[2]

    await cells[0].set_quota("*", 100)
    _, for_one = await rows_read()
    await change_grid(cells, "INSERT INTO accounts (name) SELECT 'user' || n FROM generate_series(1, 200) n")
    await change_grid(cells, "INSERT INTO limits SELECT id, '*', 100 FROM accounts WHERE name LIKE 'user%'")
    used = """INSERT INTO counters (kind, subject, part, shard, files, bytes)
        SELECT 'usage'::counter_kind, a.id, s.id, 0, 1, 10 FROM accounts a, stores s WHERE a.name LIKE 'user%'
        UNION ALL SELECT 'charged', id, 0, 0, 3, 30 FROM accounts WHERE name LIKE 'user%'"""
    for rig in cells:
        await sql(rig, used)
    quotas, for_many = await rows_read()
    assert Counter(one.used for one in quotas) == {0: 1, 90: 200}
    assert for_many == for_one


@pytest.mark.parametrize(("limit", "cell"), [(15, 0), (15, 1), (23, 1)])
async def test_a_refusal_locks_the_account_in_no_cell(spread, either_way, limit, cell):
    """Each cell's own 7 bytes would leave room for these calls. All have 21."""
    await spread.add_rule("d", "A")
    await spread.evaluate()
    await spread.rigs[0].set_quota("*", limit)
    await lending.anew(spread.db)
    await spread.claim("more", cell)
    with patch.object(allowances, "_take", wraps=allowances._take) as locking:
        with (
            patch.object(Database, "_join", Mock(side_effect=AssertionError("it crossed"))),
            pytest.raises(InsufficientAccountLimit) as refusal,
        ):
            await spread.rigs[cell].db.run(starting("more", 3))
        assert refusal.value.details["left"] == max(0, limit - 21)
        with pytest.raises(InsufficientAccountLimit):
            await spread.add_rule(f"f{cell}", "B")
    assert locking.call_count == 0
    await spread.rigs[0].set_quota("*", 24)
    await spread.rigs[cell].db.run(starting("more", 3))


async def test_a_charge_that_fitted_at_the_look_is_still_judged_under_locks(world, monkeypatch):
    await world.rigs[0].set_quota("*", 600)
    await lending.anew(world.db)
    await world.claim("slow", 1)
    look, rivals = allowances._seen_beyond, ["quick"]

    async def overtaken(tx, claims):
        beyond = await look(tx, claims)
        if rivals:
            assert not beyond
            await take(world, rivals.pop(), 1, 2)
        return beyond

    monkeypatch.setattr(allowances, "_seen_beyond", overtaken)
    monkeypatch.setattr(database, "WORTH_REPEATING", -1)
    with pytest.raises(InsufficientAccountLimit):
        await world.rigs[1].db.run(starting("slow", 600))
    assert not rivals
