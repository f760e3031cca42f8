"""Which account a person's groups give them, beside what administrators and restores did."""

from contextlib import asynccontextmanager

import msgspec
import pytest

from kestrel.catalogue.admin import apply, enrolment, handover
from kestrel.catalogue.grid import settings
from kestrel.catalogue.people import access, accounts, revocations
from kestrel.catalogue.policy import limits
from kestrel.model.accounts import Membership, oidc_identity
from kestrel.model.grid_file import parse_grid_file
from kestrel.model.groups import GroupTerms
from tests.support.old_data import migrate_again
from tests.support.rule_steps import sql

GROUPS = GroupTerms("/exp"), GroupTerms("/exp/higgs", "higgs")
MEI = enrolment.Person(oidc_identity("17", "https://127.0.0.1"), "mei", GROUPS)


async def signs_in_as(tx, person, account=None):
    by_group = [seat.account for seat in await enrolment.enrol(tx, person)]
    login = await access.find_login(tx, person.identity, account, by_group)
    return login and login.caller.account


@asynccontextmanager
async def restored_after(tx):
    await tx.execute("SAVEPOINT backup")
    yield
    newer = await revocations.read(tx)
    await tx.execute("ROLLBACK TO backup")
    await revocations.repeat(tx, newer)


@pytest.mark.parametrize("kind", ["user", "group", "service"])
async def test_someone_who_was_entered_by_hand_goes_on_acting_as_that_account(rig, kind):
    async def work(tx):
        await accounts.save(tx, {"reco": {"kind": kind}})
        await access.add_members(tx, [Membership(MEI.identity, "reco")])
        return await signs_in_as(tx, MEI), await signs_in_as(tx, MEI, "higgs")

    assert await rig.db.run(work) == ("reco", "higgs")


async def test_the_same_subject_and_name_at_another_issuer_is_another_person(rig):
    other = MEI._replace(identity=oidc_identity("17", "https://127.0.0.1/other"))
    assert await rig.db.run(lambda tx: signs_in_as(tx, MEI)) == "mei"
    assert await rig.db.run(lambda tx: signs_in_as(tx, other)) is None  # It may be hers, so it gets no second account.
    assert await rig.db.run(lambda tx: signs_in_as(tx, other._replace(name="mei.li"))) == "mei.li"
    assert await rig.db.run(lambda tx: signs_in_as(tx, other, "mei")) is None


@pytest.mark.parametrize("name", ["mei", "mei.chen"])
async def test_a_restore_keeps_out_someone_who_joined_and_was_suspended_after_the_backup(rig, name):
    async def work(tx):
        async with restored_after(tx):
            await accounts.change(tx, await signs_in_as(tx, MEI), status="suspended")
        return await signs_in_as(tx, MEI._replace(name=name), "higgs")

    assert await rig.db.run(work) is None


@pytest.mark.parametrize(("account", "left"), [("mei", [None, None]), ("higgs", ["mei", None])])
async def test_a_restore_keeps_a_removal_from_an_account_that_is_newer_than_the_backup(rig, account, left):
    async def work(tx):
        async with restored_after(tx):
            await signs_in_as(tx, MEI)
            await access.remove_members(tx, [(MEI.identity, account)])
        return [await signs_in_as(tx, MEI, one) for one in ("mei", "higgs")]

    await rig.set("oidc.groups", '[{"group": "/exp"}, {"group": "/exp/higgs", "account": "higgs"}]')
    assert await rig.db.run(work) == left


async def test_a_restore_leaves_no_older_account_to_someone_whose_newer_own_one_was_suspended(rig):
    async def work(tx):
        await accounts.save(tx, {"ops": {"kind": "group"}})
        await access.add_members(tx, [Membership(MEI.identity, "ops")])
        async with restored_after(tx):
            await accounts.change(tx, await signs_in_as(tx, MEI, "mei"), status="suspended")
        return await signs_in_as(tx, MEI, "ops")

    assert await rig.db.run(work) is None


async def test_nobody_else_gets_the_name_and_so_the_files_of_an_account_that_a_restore_dropped(rig):
    async def work(tx):
        async with restored_after(tx):
            await signs_in_as(tx, MEI)
            await accounts.save(tx, {"omar": {}})
        other = MEI._replace(identity=oidc_identity("18", "https://127.0.0.1"))
        assert await signs_in_as(tx, other._replace(name="omar")) is None
        assert (await signs_in_as(tx, other)).startswith("mei-")
        assert await signs_in_as(tx, MEI._replace(name="renamed")) == "mei"

    await rig.db.run(work)


@pytest.mark.parametrize("status", ["active", "suspended"])
async def test_a_deputy_in_someones_account_does_not_earn_them_a_second(rig, status):
    async def work(tx):
        await signs_in_as(tx, MEI)
        await accounts.save(tx, {"omar": {"status": status}})
        await access.add_members(tx, [Membership(MEI.identity, "omar")])
        return await signs_in_as(tx, MEI._replace(identity=oidc_identity("18", "https://127.0.0.1"), name="omar"))

    assert await rig.db.run(work) is None


async def test_only_the_account_that_was_revoked_lifts_its_revocation(rig):
    async def work(tx):
        await signs_in_as(tx, MEI)
        await accounts.save(tx, {"omar": {}})
        await access.add_members(tx, [Membership(MEI.identity, "omar")])
        await access.revoke_account(tx, "mei")
        for lifted, stands in ("omar", True), ("mei", False):
            await access.lift_revocation(tx, lifted)
            assert (await access.find_login(tx, MEI.identity, "higgs")).unlifted == stands

    await rig.db.run(work)


async def test_a_restore_keeps_the_email_that_shuts_someone_out(rig):
    async def work(tx):
        async with restored_after(tx):
            await accounts.save(tx, {"chen": {"status": "suspended", "email": "mei@example.org"}})
        return await signs_in_as(tx, MEI._replace(email="mei@example.org"))

    assert await rig.db.run(work) is None


async def test_someone_whose_entry_by_hand_a_restore_dropped_waits_to_be_entered_again(rig):
    async def enter(tx):
        await accounts.save(tx, {"chen": {}})
        await access.add_members(tx, [Membership(MEI.identity, "chen")])

    async def work(tx):
        async with restored_after(tx):
            await enter(tx)
        assert await signs_in_as(tx, MEI) is None
        await enter(tx)
        assert [await signs_in_as(tx, MEI, one) for one in (None, "higgs")] == ["chen", "higgs"]

    await rig.db.run(work)


async def test_what_a_restore_only_withheld_is_not_revoked_at_a_later_moment(rig):
    async def go_on(tx):
        await settings.change(tx, {"oidc.issuer": "https://127.0.0.1 https://127.0.0.1/other"})
        await accounts.change(tx, await signs_in_as(tx, MEI, "mei"), status="suspended")

    async def work(tx):
        await signs_in_as(tx, MEI._replace(groups=GROUPS[1:]))
        await tx.execute("SAVEPOINT early")
        async with restored_after(tx):
            await go_on(tx)
        too_early = await revocations.read(tx)
        await tx.execute("ROLLBACK TO early")
        await go_on(tx)
        await revocations.repeat(tx, too_early.only((), await revocations.read(tx), revocations.RIGHTS))
        await accounts.change(tx, "mei", status="active")
        return await signs_in_as(tx, MEI, "higgs"), await tx.rows("SELECT FROM revocations WHERE identity ^@ 'ISS='")

    await rig.set("oidc.issuer", "https://127.0.0.1")
    assert await rig.db.run(work) == ("higgs", [])


async def offering(rig, small, big):
    groups = GroupTerms("/exp", quotas={"*": small}), GroupTerms("/exp/big", quotas={"*": big, "A": "9B"})
    await rig.set("oidc.groups", msgspec.json.encode(groups).decode())
    return groups


async def limits_after_call(rig, groups):
    async def work(tx):
        await enrolment.enrol(tx, person := MEI._replace(groups=groups))
        assert all(seat.ready for seat in await enrolment.seats(tx, person))
        return (await limits.of(tx, [id_ := (await accounts.named(tx, "mei")).id]))[id_]

    return await rig.db.run(work)


@pytest.mark.parametrize("by_hand", [1, 10, 99])
async def test_a_quota_set_by_hand_yields_to_an_entrys_change_and_to_no_tokens(rig, by_hand):
    both = await offering(rig, "10B", "50B")
    assert await limits_after_call(rig, both) == {"*": 50, "A": 9}
    await rig.db.run(lambda tx: limits.set_limits(tx, {("mei", "*"): by_hand}))
    assert await limits_after_call(rig, both[:1]) == {"*": by_hand}
    assert await limits_after_call(rig, both) == {"*": by_hand, "A": 9}
    both = await offering(rig, "20B", "50B")  # Not the entry that counts for her.
    for groups in both, both[:1]:
        assert (await limits_after_call(rig, groups))["*"] == by_hand
    assert (await limits_after_call(rig, await offering(rig, "20B", "60B")))["*"] == 60


async def test_no_token_swallows_the_change_of_an_entry_that_it_does_not_list(rig):
    await limits_after_call(rig, await offering(rig, "10B", "50B"))
    await rig.db.run(lambda tx: limits.set_limits(tx, {("mei", "*"): 99}))
    both = await offering(rig, "10B", "20B")
    assert [(await limits_after_call(rig, groups))["*"] for groups in (both[:1], both)] == [99, 20]


async def test_after_the_upgrade_a_call_changes_nothing(rig):
    await limits_after_call(rig, both := await offering(rig, "10B", "50B"))
    await sql(rig, "DELETE FROM account_labels WHERE key = 'oidc.offers'")
    await migrate_again(rig, "offers_of_groups")
    [seat] = await rig.db.read(lambda tx: enrolment.seats(tx, MEI._replace(groups=both)))
    assert seat.ready


async def test_an_heir_follows_its_groups_and_keeps_what_it_inherited(rig):
    async def inherit(tx):
        await accounts.save(tx, {"omar": {}})
        await limits.set_limits(tx, {("omar", "*"): 7})
        await handover._give_rights(tx, await handover.parties(tx, "omar", "mei"))

    await limits_after_call(rig, both := await offering(rig, "10B", "50B"))
    await rig.db.run(inherit)
    assert [(await limits_after_call(rig, groups))["*"] for groups in (both, both[:1], both)] == [57, 17, 57]
    assert (await limits_after_call(rig, await offering(rig, "10B", "60B")))["*"] == 67


async def test_no_entry_that_was_added_before_a_quota_was_set_by_hand_undoes_that(rig):
    await rig.set("oidc.groups", '[{"group": "/exp", "quotas": {"*": "10B"}}]')
    await limits_after_call(rig, [GroupTerms("/exp", quotas={"*": "10B"})])
    both = await offering(rig, "10B", "50B")
    await rig.db.run(lambda tx: limits.set_limits(tx, {("mei", "*"): 1}))
    assert await limits_after_call(rig, both) == {"*": 1, "A": 9}
    assert (await limits_after_call(rig, await offering(rig, "10B", "60B")))["*"] == 60


@pytest.mark.parametrize("by_hand", [1, 10])
async def test_a_quota_set_by_hand_on_a_groups_account_yields_only_to_a_later_change_of_the_entry(rig, by_hand):
    async def offer(size):
        await rig.set(
            "oidc.groups", msgspec.json.encode([GroupTerms("/exp/higgs", "higgs", quotas={"*": size})]).decode()
        )

    async def call(tx):
        await enrolment.enrol(tx, MEI)
        return (await limits.of(tx, [id_ := (await accounts.named(tx, "higgs")).id]))[id_]

    await offer("10B")
    assert await rig.db.run(call) == {"*": 10}
    await offer("50B")
    await rig.db.run(lambda tx: limits.set_limits(tx, {("higgs", "*"): by_hand}))
    assert await rig.db.run(call) == {"*": by_hand}
    await offer("60B")
    assert await rig.db.run(call) == {"*": 60}


async def test_a_grid_files_change_of_an_entry_does_not_undo_its_own_quota(rig):
    await limits_after_call(rig, await offering(rig, "10B", "50B"))
    entries = msgspec.json.encode(groups := [GroupTerms("/exp", quotas={"*": "70B"})]).decode()
    text = f"""[accounts.mei]\nquotas = {{ "*" = "2B" }}\n[settings]\n"oidc.groups" = '{entries}'"""
    await rig.db.run(lambda tx: apply.apply(tx, parse_grid_file(text.encode())))
    assert await limits_after_call(rig, groups) == {"*": 2}


@pytest.mark.parametrize(("later", "after"), [({"*": "10B"}, {"*": 10}), ({"*": "60B"}, {"*": 60}), ({}, {})])
@pytest.mark.parametrize("by_hand", [10, 3])
async def test_a_quota_that_is_held_at_its_old_size_yields_only_to_a_later_change(rig, by_hand, later, after):
    async def offer(quotas):
        await rig.set("oidc.groups", msgspec.json.encode(groups := [GroupTerms("/exp", quotas=quotas)]).decode())
        return groups

    await limits_after_call(rig, await offer({"*": "10B"}))
    groups = await offer({"*": "50B"})
    await rig.db.run(lambda tx: limits.set_limits(tx, {("mei", "*"): by_hand}))
    assert await limits_after_call(rig, groups) == {"*": by_hand}
    assert await limits_after_call(rig, await offer(later)) == after


@pytest.mark.parametrize(("entry_first", "after"), [(True, 3), (False, 50)])
async def test_a_groups_first_call_keeps_a_quota_that_is_newer_than_its_entry(rig, entry_first, after):
    async def call(tx):
        await enrolment.enrol(tx, MEI)
        return (await limits.of(tx, [id_ := (await accounts.named(tx, "higgs")).id]))[id_]

    steps = [
        lambda: rig.set(
            "oidc.groups", '[{"group": "/exp/higgs", "account": "higgs", "quotas": {"*": "50B", "A": "9B"}}]'
        ),
        lambda: rig.db.run(lambda tx: limits.set_limits(tx, {("higgs", "*"): 3})),
    ]
    await rig.db.run(lambda tx: accounts.save(tx, {"higgs": {"kind": "group"}}))
    for step in steps if entry_first else reversed(steps):
        await step()
    assert await rig.db.run(call) == {"*": after, "A": 9}
