"""A certificate is one person, however its subject was written, and each way of taking access away ends it."""

from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import last_changes, settings
from kestrel.catalogue.people import access, accounts, certificates, revocations
from kestrel.model.accounts import Membership
from kestrel.model.errors import CannotAuthenticate, NotFound
from tests.support.old_data import migrate_again

SLASHES, COMMAS, LINK = "/DC=org/CN=Chen", "CN=Chen,DC=org", "1f /CN=Grid"
AS_THE_LAST_RELEASE = """
    WITH new AS (INSERT INTO identities (name) VALUES ($1) RETURNING id)
    INSERT INTO memberships (identity, account) SELECT new.id, a.id FROM new, accounts a WHERE a.name = $2"""
REMOVED_BY_THE_LAST_RELEASE = """
    DELETE FROM memberships USING identities i, accounts a
    WHERE (identity, account) = (i.id, a.id) AND (i.name, a.name) = ($1, $2)"""
# Each with whether she may then sign in again.
WAYS = {
    "revocation": (lambda tx: access.revoke_account(tx, "chen"), True),
    "revocation list": (lambda tx: certificates.revoke(tx, [LINK]), True),
    "other authorities": (lambda tx: settings.change(tx, {"x509.authorities": "/elsewhere"}), True),
    "suspension": (lambda tx: accounts.change(tx, "chen", status="suspended"), False),
    "deletion": (lambda tx: accounts.change(tx, "chen", status="deleted"), False),
    "removal by slashes": (lambda tx: access.remove_members(tx, [(SLASHES, "deputy")]), False),
    "removal by commas": (lambda tx: access.remove_members(tx, [(COMMAS, "deputy")]), False),
}


async def enter(rig, *, by_last_release=False):
    for name in "chen", "deputy":
        await grid_changes.make(rig.db, partial(accounts.add, name=name, kind="user", email=None))
    await rig.db.run(partial(access.add_members, wanted=[Membership(name, name) for name in ("chen", "deputy")]))
    for subject, account in (SLASHES, "chen"), (COMMAS, "deputy"):
        if by_last_release:
            await rig.db.run(lambda tx, row=(subject, account): tx.execute(AS_THE_LAST_RELEASE, *row))
        else:
            await rig.db.run(partial(access.add_members, wanted=[Membership(subject, account)]))
    if by_last_release:
        await migrate_again(rig, "one_spelling.expand")


async def sign_in(tx):
    if not (login := await access.find_login(tx, SLASHES, "deputy")):
        return None
    token, _ = await access.issue(tx, login, timedelta(hours=1))
    await certificates.note_sign_in(tx, login.identity, "/CN=Grid", [LINK], entitled=False)
    return token


@pytest.mark.parametrize("by_last_release", [False, True])
@pytest.mark.parametrize("way", WAYS)
async def test_each_way_ends_her_tokens_for_another_account(rig, way, by_last_release):
    await enter(rig, by_last_release=by_last_release)
    (take_away, may_return), token = WAYS[way], await rig.db.run(sign_in)
    [before] = await rig.db.read(partial(access.sessions, tokens=[token]))
    await grid_changes.make(rig.db, take_away)
    [after] = await rig.db.read(partial(access.sessions, tokens=[token]))
    assert before.caller.account == "deputy" and isinstance(after, CannotAuthenticate)
    assert bool(await rig.db.run(sign_in)) == may_return


async def test_a_subject_gets_no_password(rig):
    await enter(rig)
    await rig.db.run(partial(access.add_members, wanted=[Membership(COMMAS, "chen", "a long password")]))
    with pytest.raises(NotFound):
        await rig.db.run(partial(access.set_password, identity=SLASHES, password_hash="hash"))
    assert (await rig.db.read(lambda tx: access.find_login(tx, SLASHES, "chen"))).password_hash is None


async def test_a_restore_goes_by_the_last_releases_word_in_its_other_spelling(rig):
    await enter(rig, by_last_release=True)
    backup = await rig.db.read(revocations.read)
    await rig.db.run(lambda tx: tx.execute("UPDATE identities SET name = $2 WHERE name = $1", SLASHES, COMMAS))
    await rig.db.run(lambda tx: tx.execute(REMOVED_BY_THE_LAST_RELEASE, COMMAS, "deputy"))
    newer = await rig.db.read(revocations.read)
    for word in newer, newer.only(last_changes.since(backup.changes, newer.changes), backup, ["members"]):
        assert {account for who, account, _ in word.rows["members"] if who == SLASHES} == {"chen"}
