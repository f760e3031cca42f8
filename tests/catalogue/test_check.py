"""`kestrel check` finds each kind of damage, wherever its ranges of files are cut."""

import asyncio

import pytest

from kestrel.catalogue.audit import check
from kestrel.catalogue.copies import by_store
from tests.support.rule_steps import sql

F = "(SELECT id FROM dids WHERE name = 'f')"
LOOSE = "(SELECT id FROM dids WHERE name = 'loose')"
RULE_ON = "(SELECT r.id FROM rules r JOIN dids d ON d.id = r.did WHERE name = '{}')"
NEW_REPLICA = "INSERT INTO replicas (file, incarnation, store, state, verified_at) VALUES ({}, 1, {}, '{}', now())"
NEW_ORDER = "INSERT INTO erasures (did, account, giver, cause, stage, due) SELECT {}, {}, {}, 'erase', 'window', now()"
COUNTERS = "every counter equals a recount"
DAMAGE = [
    *(
        (COUNTERS, f"UPDATE counters SET bytes = bytes + 1 WHERE kind = '{kind}'")
        for kind in ("content", "present", "rule", "usage", "held", "charged", "stored")
    ),
    (COUNTERS, "DELETE FROM counters WHERE kind = 'content'"),
    (COUNTERS, "INSERT INTO counters VALUES (1, 1, 0, 'lost', 0, 0)"),
    (COUNTERS, "INSERT INTO counters VALUES (1e12, 1, 0, 'rule', 0, 0)"),
    ("no last copy was deleted", f"DELETE FROM replicas WHERE file = {LOOSE}"),
    ("only registered files are available", f"UPDATE dids SET state = 'provisional' WHERE id = {LOOSE}"),
    ("only registered files are available", f"UPDATE replicas SET verified_at = NULL WHERE file = {F}"),
    ("only registered files are available", NEW_REPLICA.format(10**12, 1, "leftover")),
    ("only registered files are available", NEW_REPLICA.format(-1, 1, "leftover")),
    ("a store has one available replica of a file", NEW_REPLICA.format(F, 1, "available")),
    ("every file has a state that names its datasets", f"DELETE FROM file_states WHERE file = {LOOSE}"),
    ("every file has a state that names its datasets", f"UPDATE file_states SET datasets = '' WHERE file = {F}"),
    ("every replica is in the list of its store", "DELETE FROM store_changes"),
    ("every replica is in the list of its store", f"UPDATE store_files SET bits = bits & ~bit_of({F})"),
    ("datasets hold live files", f"UPDATE dids SET state = 'erased' WHERE id = {F}"),
    ("datasets hold live files", f"INSERT INTO contents VALUES ({F}, 1e12)"),
    *(
        ("every file under a rule has its locks or is pending", f"DELETE FROM locks WHERE rule = {RULE_ON.format(did)}")
        for did in ("top", "set", "f")
    ),
    ("every lock has a live rule or is pending", f"UPDATE rules SET ended = true WHERE id = {RULE_ON.format('top')}"),
    ("every lock has a live rule or is pending", f"UPDATE rules SET ended = true WHERE id = {RULE_ON.format('f')}"),
    ("every lock has a live rule or is pending", "DELETE FROM links"),
    ("every lock has a live rule or is pending", f"DELETE FROM contents WHERE file = {F}"),
    ("every missing copy is queued", "DELETE FROM tasks WHERE job = 'copy'"),
    ("every unfinished replica is queued", NEW_REPLICA.format(F, 3, "uploading")),
    ("every spare replica is queued", NEW_REPLICA.format(F, 3, "bad")),
    ("every spare replica is queued", NEW_REPLICA.format(F, 1, "bad")),
    ("every spare replica is queued", NEW_REPLICA.format(LOOSE, 3, "available")),
    ("every reservation awaits pending work", "INSERT INTO reservations VALUES (1, 1, 1, 1)"),
    ("nothing was erased under a rule", "UPDATE dids SET state = 'erased' WHERE name = 'top'"),
    *(
        ("every order to erase has its right or is to be reviewed", NEW_ORDER.format(LOOSE, account, giver))
        for account, giver in ((1, 2), (2, 1))
    ),
]
TABLES = ("dids", "contents", "links", "file_states", "rules", "counters", "tasks", "reservations", "erasures")
TABLES += ("store_files", "store_changes")


@pytest.fixture
async def filled(rig):
    await rig.create("top", "container")
    await rig.create("set")
    await rig.attach("top", "set")
    for name in "efg":
        await rig.upload(name, "A", dataset="set")
    await by_store.fold(rig.db)
    await rig.upload("loose", "A")
    for name, store in (("top", "A"), ("set", "B"), ("f", "A")):
        await rig.add_rule(name, store)
    await rig.evaluate()
    return rig


@pytest.mark.parametrize("size", [2, 1000])
async def test_each_kind_of_damage_is_found(filled, monkeypatch, size):
    monkeypatch.setattr(check, "RANGE", size)
    for table in TABLES:
        await sql(filled, f"CREATE TABLE sound_{table} AS TABLE {table}")
    for invariant, damage in DAMAGE:
        assert await filled.breaches() == []
        await sql(filled, damage)
        assert invariant in [outcome.invariant for outcome in await filled.breaches()], damage
        for table in TABLES:
            await sql(filled, f"DELETE FROM {table}")
            await sql(filled, f"INSERT INTO {table} OVERRIDING SYSTEM VALUE TABLE sound_{table}")


async def test_changes_during_the_check_are_no_breach(filled, monkeypatch):
    monkeypatch.setattr(check, "RANGE", 2)

    async def change():
        for number in range(30):
            await filled.upload(f"new{number}", "A", dataset="set")
            await filled.detach("set", "e")
            await filled.evaluate()
            await filled.attach("set", "e")

    changing = asyncio.create_task(change())
    while not changing.done():
        assert await filled.breaches() == []
    await changing
