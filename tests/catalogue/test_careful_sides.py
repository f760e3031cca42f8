"""A term that was made careful after a backup is still so after the restore, which says that."""

import json
from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.erasure import campaigns, erasures
from kestrel.catalogue.grid import careful, settings, stores
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import revocations
from kestrel.catalogue.restoring import differences, doubts
from kestrel.model import care
from kestrel.model.settings import SETTINGS
from kestrel.model.units import parse_duration
from tests.cells.test_sides import ask  # noqa: F401
from tests.support.rig import did

CUT = '{"source":"*","destination":"*","off":true}'
# The backup's value, the later one, and what the restore leaves if that is neither.
SETTING_CASES = {
    "api.token_life": ("12h", "1h"),
    "api.url_life": ("6h", "1h"),
    "api.proxies": ("10.0.0.0/8", "10.0.0.1", ""),
    "oidc.issuer": ("https://a.example", "https://b.example", ""),
    "oidc.audience": ("kestrel", "other"),
    "oidc.scope": ("openid", "openid more"),
    "oidc.groups": ('[{"group": "/a"}]', ""),
    "oidc.groups_claim": ("groups", "other"),
    "x509.port": ("8444", ""),
    "x509.authorities": ("/all", "/fewer"),
    "upload.keep": ("7d", "8d"),
    "upload.guard_stores": ("type=disk", "site=a", "(type=disk)&(site=a)"),
    "upload.trust_two_sites": ("true", "false"),
    "transfer.links": ("[]", f"[{CUT}]"),
    "transfer.paused_activities": ('["A"]', '["B"]', '["A","B"]'),
    "erasure.window": ("3d", "4d"),
    "erasure.scratch": (
        "scope:a=1d scope:b=1d scope:c=3d",
        "scope:b=25h scope:c=1d scope:d=1d",
        "scope:b=25h scope:c=3d",
    ),
    "deletion.witness_freshness": ("1d", "1h"),
    "verify.read_directly": ("1MiB", "2MiB"),
    "verify.patience": ("1d", "2d"),
    "verify.archive_deadline": ("3d", "4d"),
    "history.keep": ("90d", "91d"),
    "rules.keep_ids": ("30d", "never"),
    "usage.keep": ("1d", "2d"),
    "metrics.names": ("10", "0"),
    "audit.grace": ("3d", "4d"),
    "audit.dark_share": ("5%", "1%"),
}
READER, DOOR = "https://127.0.0.1:1/", "root://127.0.0.1:2//data/"
STORE_CASES = {
    **dict.fromkeys(("can_read", "can_write", "can_delete", "fresh_sums", "exclusive"), (True, False)),
    "cache": (False, True),
    "failed_test": (None, "It gave other bytes."),
    "readers": ((READER,), ()),
    "read_urls": ((DOOR,), ()),
    "settling": (parse_duration("1min"), parse_duration("1h")),
    "sync": ("trusted", None),
    "seal": (None, "copy"),
    "kind": ("dcache", "eos", "other"),
    "attributes": (
        {"without_tls": "true", "site": "a", "rule_approvers": "mei,omar"},
        {"site": "b", "rule_approvers": "mei,eve", "requires_approval": "true"},
        {"site": "b", "rule_approvers": "mei", "requires_approval": "true"},
    ),
    "syncs": (True, False),
    "moves_safely": (True, False),
}
NAME = "FAR"


async def restore(tx, change):
    """As `Past` does, which takes a term that is not noted as changed for unchanged."""
    await tx.execute("SAVEPOINT backup")
    await change()
    newer = await revocations.read(tx)
    await tx.execute("ROLLBACK TO backup")
    backup = await revocations.read(tx)
    changed = {thing for thing, at in newer.changes.items() if at != backup.changes.get(thing)}
    return await revocations.repeat(tx, newer.only(changed, backup, revocations.RIGHTS))


async def stored(tx, key):
    return await tx.value("SELECT value FROM settings WHERE key = $1", key)


async def add_store(tx, **terms):
    await stores.save(tx, {NAME: {"url": "https://far.example/data/", "kind": "dcache"}})
    await stores.save(tx, {NAME: terms})


def test_every_column_of_a_store_has_one_side_and_every_careful_term_a_case(ask):  # noqa: F811
    columns = ask(
        "SELECT attname::text FROM pg_attribute WHERE attrelid = 'stores'::regclass AND attnum > 0 AND NOT attisdropped"
    )
    assert sorted([*careful.SIDES, *careful.TRIED, *careful.NEUTRAL]) == sorted(columns)
    assert careful.SIDES.keys() - STORE_CASES.keys() == {"redirects_plain", "shows"}
    assert SETTING_CASES.keys() == {key for key, one in SETTINGS.items() if one.side != care.NEUTRAL}


async def test_each_setting_stays_careful_and_none_becomes_laxer(rig):
    async def case(tx, key, lax, later, left=None):
        switch = SETTINGS[key].side.switch or key
        await settings.change(tx, {switch: SETTING_CASES[switch][0], key: lax})
        notes = await restore(tx, lambda: settings.change(tx, {key: later}))
        kept = "" if switch != key else later if left is None else left
        assert await stored(tx, switch) == kept, key
        assert [note.split()[0] for note in notes] == [switch]
        if left is None:
            await restore(tx, lambda: settings.change(tx, {switch: SETTING_CASES[switch][0]}))
            assert await stored(tx, switch) == kept, key

    for key, values in SETTING_CASES.items():
        await rig.db.run(lambda tx, key=key, values=values: case(tx, key, *values))


@pytest.mark.parametrize("column", STORE_CASES)
async def test_each_term_of_a_store_stays_careful(rig, column):
    lax, later, *left = STORE_CASES[column]

    async def work(tx):
        await add_store(tx, **{column: lax})
        notes = await restore(tx, lambda: stores.save(tx, {NAME: {column: later}}))
        assert getattr((await stores.hold(tx))[NAME], column) == (left or [later])[0]
        assert [column in note for note in notes] == [True] * (column not in careful.TRIED)

    await rig.db.run(work)


async def test_what_was_seen_at_a_store_stays_seen(rig):
    async def work(tx):
        await add_store(tx)
        shows = {"inner/marker": min(tx.grid.stores)}
        seen = "UPDATE stores SET redirects_plain = true, shows = $2::text::jsonb WHERE name = $1"
        await restore(tx, lambda: tx.execute(seen, NAME, json.dumps(shows)))
        store = (await stores.hold(tx))[NAME]
        assert (store.redirects_plain, store.shows) == (True, shows)

    await rig.db.run(work)


async def test_with_no_catalogue_to_ask_all_that_grants_trust_is_switched_off_and_named(rig):
    granting = [
        "api.proxies",
        "oidc.issuer",
        "oidc.groups",
        "x509.port",
        "erasure.scratch",
        "upload.trust_two_sites",
        "metrics.names",
    ]
    columns = "fresh_sums", "exclusive", "readers", "sync", "attributes"

    async def work(tx):
        await settings.change(tx, {key: SETTING_CASES[key][0] for key in granting})
        await add_store(tx, **{column: STORE_CASES[column][0] for column in (*columns, "syncs")})
        said = "\n".join(await doubts.withhold_access(tx, await doubts.keys(tx)))
        for key in granting:
            assert await stored(tx, key) == SETTINGS[key].default
            assert f"{key} is switched off" in said
        store = (await stores.hold(tx))[NAME]
        assert not any((store.fresh_sums, store.exclusive, store.readers, store.sync, store.without_tls, store.syncs))
        assert store.attributes == {"site": "a"}
        assert all(column in said for column in columns)

    await rig.db.run(work)


async def test_a_dataset_that_was_spared_stays_out_of_a_campaign_that_the_backup_lacks(rig):
    names, root = [did("spared"), did("taken")], Author(1, admin=True)
    add = partial(campaigns.add, names=names, name="cold", reason="unread", notice=timedelta(days=30), author=root)
    for name in names:
        await rig.create(name.name)

    async def lose_campaign(tx):
        await tx.execute("DELETE FROM campaign_members")
        await campaigns.call_off(tx, await campaigns.orders_on(tx, await tx.column("SELECT did FROM erasures")), root)

    class Replaced:
        """Its pages are read before the campaign is lost."""

        async def read(self, work):
            rows = await rig.db.read(work)
            if rows:
                await rig.db.run(lose_campaign)
            return rows

    await rig.db.run(add)
    await rig.db.run(lambda tx: erasures.undo(tx, names[0], root))
    assert await differences.keep_out_of_campaigns(rig.db, Replaced()) == 1
    assert list((await rig.db.run(add)).values()) == ["in it already", "added"]
