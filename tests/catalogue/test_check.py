"""`kestrel check` finds each kind of damage, wherever its ranges of files are cut."""

import asyncio

import pytest

from kestrel.catalogue.audit import check, following
from kestrel.catalogue.copies import by_store
from kestrel.model.errors import Conflict
from kestrel.model.settings import CHECK_FOLLOWING
from tests.support.rule_steps import sql

F = "(SELECT id FROM dids WHERE name = 'f')"
LOOSE = "(SELECT id FROM dids WHERE name = 'loose')"
RULE_ON = "(SELECT r.id FROM rules r JOIN dids d ON d.id = r.did WHERE name = '{}')"
NEW_REPLICA = (
    "INSERT INTO replicas (file, incarnation, store, state, verified_at) VALUES ({}, 1, {}, '{}', catalogue_now())"
)
NEW_ORDER = (
    "INSERT INTO erasures (did, account, giver, cause, stage, due) SELECT {}, "
    "{}, {}, 'erase', 'window', catalogue_now()"
)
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


@pytest.mark.loose
@pytest.mark.parametrize(("size", "ranges"), [(2, 16), (1000, 16), (3, 1)])
async def test_each_kind_of_damage_is_found(filled, monkeypatch, size, ranges):
    monkeypatch.setattr(check, "ROUND", ranges)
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


@pytest.mark.parametrize("ranges", [1000, 2])
async def test_changes_during_the_check_are_no_breach(filled, monkeypatch, ranges):
    monkeypatch.setattr(check, "ROUND", ranges)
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


def after_each_round(monkeypatch, action):
    """A round is then two ids."""
    examine = check._round

    async def round_(*arguments):
        end = await examine(*arguments)
        await action()
        return end

    monkeypatch.setattr(check, "RANGE", 2)
    monkeypatch.setattr(check, "ROUND", 1)
    monkeypatch.setattr(check, "_round", round_)


@pytest.mark.parametrize("damaged", [False, True])
async def test_counters_are_exact_when_files_change_on_both_sides_of_the_check(filled, monkeypatch, damaged):
    """The dataset `late` has a higher id than its files, and `set` a lower one."""
    await filled.create("late")
    await filled.upload("last", "A", b"another size")
    steps = [
        lambda: filled.detach("set", "g"),  # Only the counter has been read.
        lambda: filled.attach("late", "e", "f", "loose"),  # Only the first two files have been read.
        lambda: filled.attach("set", "last", "loose"),
    ]

    async def change():
        if steps:
            await steps.pop(0)()
            await filled.evaluate()

    damage = "UPDATE counters SET bytes = bytes + {} WHERE kind = 'content' AND shard = 0 AND subject = 2"
    await sql(filled, damage.format(int(damaged)))
    after_each_round(monkeypatch, change)
    assert [(one.invariant, one.breaches) for one in await filled.breaches()] == [(COUNTERS, 1)] * damaged
    assert not steps
    await sql(filled, damage.format(-int(damaged)))


async def test_a_long_check_holds_back_no_vacuum_and_cleans_up(filled, monkeypatch):
    oldest = """SELECT min(backend_xmin::text::bigint) FROM pg_stat_activity
        WHERE datname = current_database() AND state = 'idle in transaction'"""
    horizons = []

    async def look():
        await following.end_if_unused(filled.db)  # It is in use.
        await (filled.attach if len(horizons) % 2 else filled.detach)("set", "e")
        horizons.append(await filled.db.read(lambda tx: tx.value(oldest)))

    with monkeypatch.context() as patch:
        after_each_round(patch, look)
        assert await filled.breaches() == []
    assert len(horizons) >= 3
    assert horizons == sorted(set(horizons))

    noted = "SELECT count(*) FROM changed_files"
    assert await filled.db.read(lambda tx: tx.value(noted))
    for _ in range(2):
        await following.end_if_unused(filled.db)
        await filled.db.refresh_grid()
    await filled.upload("later", "A")
    assert await filled.db.read(lambda tx: tx.value(noted)) == 0


async def test_a_check_that_can_no_longer_follow_the_changes_says_so(filled, monkeypatch):
    with monkeypatch.context() as patch:
        after_each_round(patch, lambda: filled.set(CHECK_FOLLOWING.key, "false"))
        with pytest.raises(Conflict, match="Run it again"):
            await filled.breaches()


@pytest.mark.parametrize("patience", [0, 50])
async def test_a_writer_from_before_the_check_is_not_missed(filled, monkeypatch, patience):
    """It notes nothing. So the check waits for it, or else keeps to one snapshot."""
    begun, may_commit = asyncio.Event(), asyncio.Event()

    async def slowly(tx):
        begun.set()
        await may_commit.wait()
        return await filled.attaching("set", "loose")(tx)

    async def let_it_commit():
        may_commit.set()
        await writer

    writer = asyncio.create_task(filled.db.run(slowly))
    await begun.wait()
    asyncio.get_running_loop().call_later(2, may_commit.set)
    monkeypatch.setattr(following, "PATIENCE", patience)
    after_each_round(monkeypatch, let_it_commit)
    assert await filled.breaches() == []
