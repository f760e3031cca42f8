"""The catalogue's clock is two hours behind the time that this process trusts."""

from datetime import timedelta

import pytest

from kestrel.catalogue.db import database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import rules
from kestrel.model.errors import ServiceUnavailable
from kestrel.net.clock import HAND_OVER, Trust, clock, steady
from tests.support.orders import give_lifetime
from tests.support.rig import only
from tests.support.rule_steps import add_as, sql

SLOW = timedelta(hours=2)
HOUR = timedelta(hours=1)


@pytest.fixture
def fall_behind(rig, monkeypatch):
    async def fall(seconds_ago):
        now = await rig.db.read(Tx.now)
        monkeypatch.setattr(clock, "trust", Trust((now + SLOW).timestamp() - steady()))
        monkeypatch.setattr(clock, "_behind_since", None)
        clock.note_catalogue(now, steady() - 3600, steady() - seconds_ago)
        return now + SLOW

    return fall


async def test_nothing_is_written_while_a_hand_over_may_come(rig, fall_behind, monkeypatch):
    monkeypatch.setattr(database, "PATIENCE", 0.1)
    await fall_behind(-600)
    with pytest.raises(ServiceUnavailable, match="clock has gone back"):
        await rig.create("set")
    assert not await rig.db.read(lambda tx: tx.rows("SELECT FROM dids"))
    monkeypatch.setattr(clock, "trust", None)
    await rig.create("set")


@pytest.mark.parametrize("given", ["rule", "extension", "clause", "dataset"])
async def test_a_lifetime_that_is_given_after_that_ends_by_the_trusted_time(rig, fall_behind, given):
    await rig.create("set")
    right = await fall_behind(HAND_OVER + 1)
    await add_as(rig, 1, "set", "A", lifetime=3600 if given == "rule" else None)
    id_, uuid = only(await sql(rig, "SELECT id, uuid FROM rules"))
    if given == "extension":
        await rig.db.run(lambda tx: rules.set_lifetime(tx, uuid, HOUR, rig.author))
    elif given == "clause":
        await rig.db.run(lambda tx: rules.set_clause_lifetimes(tx, id_, (HOUR,)))
    elif given == "dataset":
        await give_lifetime(rig, "set", rig.author)
        right += timedelta(days=30) - HOUR
    ends = "SELECT coalesce(expires_at, clause_ends[1], (SELECT due FROM erasures)) FROM rules"
    assert only(await sql(rig, ends))[0] - right == pytest.approx(HOUR, abs=timedelta(minutes=5))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clock-put-right-ends-settling")
async def test_so_does_the_time_for_which_an_upload_is_kept(rig, fall_behind):
    await rig.set("upload.keep", "1h")
    right = await fall_behind(HAND_OVER + 1)
    file = await rig.upload("f", "A")
    assert only(file.available).keep_until > right
