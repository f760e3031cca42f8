"""Accounts are added side by side, and beside changes of others. A name is still given once."""

import asyncio
from functools import partial

import pytest

from kestrel.catalogue.admin import enrolment
from kestrel.catalogue.people import access, accounts
from kestrel.model.errors import Duplicate
from tests.catalogue.test_enrolment import MEI, signs_in_as
from tests.catalogue.test_races import blocked_or_done, uncommitted
from tests.support.rig import eventually
from tests.support.rule_steps import sql

WAITING = "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'"


def adding(name):
    return partial(accounts.add, name=name, kind="service", email="first@example.org")


async def demoting(tx):
    async with access.keeping_an_administrator(tx):
        await accounts.change(tx, "ada", admin=False, email="ada@example.org")


async def behind(rig, first, second):
    async with uncommitted(rig, first):
        task = asyncio.create_task(rig.db.run(second))
        await eventually(lambda: sql(rig, WAITING))
    return await task


@pytest.mark.parametrize("other", [adding("other"), demoting])
async def test_a_new_account_waits_for_no_other(rig, other):
    async with uncommitted(rig, other), asyncio.timeout(10):
        await rig.db.run(adding("new"))


async def test_of_two_that_add_one_name_the_second_is_refused(rig):
    with pytest.raises(Duplicate):
        await behind(rig, adding("new"), adding("new"))


async def test_what_is_saved_under_a_name_that_is_being_added_changes_that_account(rig):
    await behind(rig, adding("new"), lambda tx: accounts.save(tx, {"new": {"admin": True}}))
    found = await rig.db.read(lambda tx: accounts.named(tx, "new"))
    assert (found.admin, found.email) == (True, "first@example.org")


async def test_a_group_gives_nobody_an_account_that_is_added_while_it_chooses_a_name(rig, monkeypatch):
    seats, racing = enrolment.seats, []

    async def overtaken(tx, person):
        found = await seats(tx, person)
        await tx.execute("SET LOCAL idle_in_transaction_session_timeout = 0")
        racing.append(await blocked_or_done(rig, adding("mei")))
        return found

    monkeypatch.setattr(enrolment, "seats", overtaken)
    assert await rig.db.run(lambda tx: signs_in_as(tx, MEI)) == "mei"
    with pytest.raises(Duplicate):
        await racing[0]
