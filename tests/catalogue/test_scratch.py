"""Held copies in a marked scope or store are erased after a set time, and nothing else is."""

from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.erasure import erasures, held, scratch
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy.rules import remove as remove_rule
from kestrel.daemons import evaluator, expirer, mover
from kestrel.decisions.placing.draining import for_last_copies
from kestrel.model.errors import InvalidObject, RSENotFound, ScopeNotFound
from kestrel.model.scratch_marks import parse_marks
from tests.support.orders import DAY, attach_as, give_lifetime, second_account, under_way, wait_months
from tests.support.rig import did, eventually
from tests.support.rule_steps import add_as, change_store, expire, pass_time, settle, sql


async def stages(rig):
    return {one.did.removeprefix("t:"): one.stage for one in await under_way(rig)}


async def after(rig, days):
    """Each of these would come long before the next."""
    await rig.evaluate()
    await scratch.sweep(rig.db)
    await pass_time(rig, days * DAY)
    await expire(rig)
    return await stages(rig)


@pytest.mark.parametrize("mark", ["scope:t=10d", "store:A=10d", "scope:t=10d store:A=99d"])
async def test_a_held_copy_is_announced_and_then_has_the_usual_window(rig, mark, monkeypatch):
    monkeypatch.setattr(scratch, "PAGE", 2)
    await rig.create("logs")
    for name in (names := ["a", "b", "c", "ruled"]):
        await rig.upload(name, "A", dataset="logs")
    await rig.add_rule(names.pop(), "A")
    assert await after(rig, 99) == {}
    await rig.set("erasure.scratch", mark)
    assert await after(rig, 9) == dict.fromkeys(names, "scheduled")
    assert (
        len(await sql(rig, "SELECT FROM events WHERE kind = 'erasure.asked' AND detail LIKE '%scratch%begins%'")) == 3
    )
    assert await after(rig, 1.5) == dict.fromkeys(names, "window")
    assert all(map(rig.on_disk, names))
    await wait_months(rig)
    assert [name for name in (*names, "ruled") if rig.on_disk(name)] == ["ruled"]


async def test_a_file_that_an_unmarked_store_has_too_is_left_alone(rig):
    await rig.upload("f", "A")
    await rig.upload("f", "B")
    await rig.set("erasure.scratch", "store:A=1d")
    assert await after(rig, 0) == {}
    await rig.set("erasure.scratch", "store:A=1d store:B=5d")
    assert await after(rig, 4) == {"f": "scheduled"}


@pytest.mark.parametrize("days", [5, 11], ids=["before it begins", "in its window"])
@pytest.mark.parametrize("way", ["rule", "undo", "held undo", "unmarking"])
async def test_whatever_saves_it_gives_it_the_whole_time_again(rig, way, days):
    await rig.upload("f", "A")
    await rig.set("erasure.scratch", "store:A=10d")
    assert await after(rig, days)
    if way == "rule":
        rule = await rig.add_rule("f", "A")
        await scratch.sweep(rig.db)  # Before it has its lock.
    elif way == "undo":
        await rig.db.run(lambda tx: erasures.undo(tx, did("f"), rig.author))
    elif way == "held undo":
        await rig.db.run(lambda tx: held.undo(tx, held.Selection(1), 0, rig.author))
    else:
        await rig.set("erasure.scratch", "")
        await scratch.sweep(rig.db)
    assert await stages(rig) == {}
    if way == "rule":
        await rig.remove_rule(rule)
    await rig.set("erasure.scratch", "store:A=10d")
    assert await after(rig, 9) == {"f": "scheduled"}


async def test_a_longer_time_counts_for_what_is_scheduled_already(rig):
    await rig.upload("f", "A")
    await rig.set("erasure.scratch", "store:A=2d")
    await after(rig, 1)
    await rig.set("erasure.scratch", "store:A=10d")
    assert [await after(rig, days) for days in (5, 4, 2)] == [{"f": "scheduled"}] * 2 + [{"f": "window"}]


async def test_a_rule_that_comes_after_the_last_sweep_still_keeps_the_file(rig):
    await rig.upload("f", "A")
    await rig.set("erasure.scratch", "store:A=10d")
    await after(rig, 9)
    await rig.add_rule("f", "A")
    await wait_months(rig)
    assert rig.on_disk("f") and await stages(rig) == {}


async def test_others_datasets_and_owners_orders_stand(rig):
    bob = await second_account(rig)
    for name in "borrowed", "dated":
        await rig.upload(name, "A")
    await rig.create("bobs")
    await sql(rig, f"UPDATE dids SET owner = {bob.account} WHERE name = 'bobs'")
    await sql(rig, f"UPDATE scopes SET account = {bob.account} WHERE name = 't'")
    await attach_as(rig, bob, did("bobs"), did("borrowed"))
    await give_lifetime(rig, "dated", rig.author)
    await rig.set("erasure.scratch", "store:A=1d")
    assert await after(rig, 2) == {"borrowed": "waiting", "dated": "scheduled"}
    await rig.set("erasure.scratch", "")
    assert await after(rig, 0) == {"dated": "scheduled"}


async def test_the_expirer_follows_the_marks_unless_deletion_is_paused(rig):
    await rig.upload("f", "A")
    await rig.set("deletion.paused", "true")
    await rig.set("erasure.scratch", "store:A=5d")
    assert await after(rig, 0) == {}
    await rig.set("deletion.paused", "false")
    async with rig.running(expirer):
        await eventually(lambda: stages(rig))


@pytest.mark.parametrize(
    "text", ["A=5d", "store:A", "store:A=0s", "store:A=soon", "scope:*=5d", "store:A=1d store:A=2d"]
)
def test_a_mark_that_is_not_clear_is_refused(text):
    assert parse_marks("scope:logs=2d, store:A=1h").time_for("logs", ["A"]) == timedelta(hours=1)
    with pytest.raises(InvalidObject):
        parse_marks(text)


@pytest.mark.parametrize(("text", "error"), [("scope:tt=1d", ScopeNotFound), ("store:AA=1d", RSENotFound)])
async def test_a_mark_must_name_what_exists(rig, text, error):
    with pytest.raises(error):
        await rig.db.read(lambda tx: scratch.check_marks(tx, parse_marks(text)))


async def test_a_mark_that_is_removed_saves_its_files_before_any_sweep(rig):
    await rig.upload("f", "A")
    await rig.upload("g", "B")
    await rig.set("erasure.scratch", "store:A=10d store:B=10d")
    assert await after(rig, 11) == {"f": "window", "g": "window"}
    await rig.set("erasure.scratch", "store:B=10d")
    await wait_months(rig)
    assert rig.on_disk("f") and not rig.on_disk("g") and await stages(rig) == {}


async def test_a_file_that_was_moved_to_an_unmarked_store_since_the_last_sweep_is_not_erased(rig):
    await rig.upload("f", "A")
    await rig.set("erasure.scratch", "store:A=10d")
    await after(rig, 9)
    rule = await rig.add_rule("f", "B")
    async with rig.running(evaluator, mover):
        await rig.until_state(rule)
    await rig.remove_rule(rule)
    await rig.evaluate()
    await wait_months(rig)
    assert rig.on_disk("f") and await stages(rig) == {}


@pytest.mark.parametrize("target", ["f", "logs"])
async def test_a_rule_that_comes_and_goes_between_two_sweeps_starts_the_time_anew(rig, target):
    await rig.create("logs")
    await rig.upload("f", "A", dataset="logs")
    await rig.set("erasure.scratch", "store:A=10d")
    await after(rig, 9)
    rule = await rig.add_rule(target, "A")
    await rig.evaluate()
    await rig.remove_rule(rule)
    await rig.evaluate()
    await expire(rig)
    assert await after(rig, 9) == {"f": "scheduled"}


async def test_a_mark_takes_the_files_of_a_suspended_account(rig):
    await rig.upload("f", "A")
    await rig.db.run(lambda tx: accounts.change(tx, "ada", status="suspended"))
    await rig.set("erasure.scratch", "store:A=1d")
    assert await after(rig, 2) == {"f": "window"}
    await wait_months(rig)
    assert not rig.on_disk("f")


async def test_an_owners_order_outlasts_the_mark_that_came_first(rig):
    await rig.upload("f", "A")
    await rig.set("erasure.scratch", "store:A=1d")
    await after(rig, 2)
    await rig.db.run(lambda tx: held.erase(tx, held.Selection(1), 0, rig.author))
    await rig.set("erasure.scratch", "")
    assert await after(rig, 0) == {"f": "window"}


SENT = ["upload", "owner's rule", "owner's rule, later"]
UNSENT = ["stranger's rule", "stranger's rule before the mark", "wide rule", "drain", "heir", "loss"]


@pytest.mark.parametrize("way", [*SENT, *UNSENT])
async def test_a_stores_mark_erases_only_what_the_owner_sent_there(rig, way):
    bob = await second_account(rig)
    await rig.set("erasure.scratch", "" if way.endswith("before the mark") else "store:B=1d")
    await rig.upload("f", "B" if way == "upload" else "A")
    rules = [await rig.add_rule("f", "A")] if way in ("heir", "loss", "stranger's rule before the mark") else []
    if way in ("drain", "heir"):
        await settle(rig)
        await rig.db.run(lambda tx: draining.start(tx, "A", "B", move_rules=True, dead=False))
        await draining.advance(rig.db)
    elif way != "upload":
        account = 1 if way in ("owner's rule", "wide rule") else bob.account
        rules.append(await add_as(rig, account, "f", *(("A|B", 2) if way == "wide rule" else ("B",))))
    async with rig.running():
        if way in ("wide rule", "loss", "stranger's rule before the mark"):
            await rig.until_state(rules[-1])
            await rig.set("erasure.scratch", "store:B=1d")
            await (rig.remove_rule(rules.pop(0)) if way.endswith("the mark") else take_away(rig, "A"))
        await rig.until_on_disk("f", "B")
    rules += [await rig.add_rule("f", "B")] if way.endswith("later") else []
    for rule in rules:
        await rig.evaluate()
        await rig.db.run(partial(remove_rule, uuid=rule, author=Author(1, admin=True)))
    await expirer.end_moves(rig.db)
    await after(rig, 2)
    await after(rig, 4)
    state = await sql(rig, "SELECT state::text FROM all_dids WHERE name = 'f'")
    assert state == [("erased" if way in SENT else "registered",)]
    assert await sql(rig, "SELECT sent FROM scratch_origins") == ([] if way in SENT else [(False,)])
    if way not in SENT:
        await rig.set("erasure.scratch", "scope:t=1d")
        assert await after(rig, 2) == {"f": "window"}


@pytest.mark.parametrize(
    ("mover_is", "days", "goes"), [("stranger", 1, False), ("owner", 1, True), ("stranger", 3, True)]
)
async def test_only_its_owner_can_move_a_file_to_a_mark_with_a_shorter_time(rig, mover_is, days, goes):
    bob = await second_account(rig)
    await rig.set("erasure.scratch", f"store:A=3d store:B={days}d")
    await rig.upload("f", "A")
    rule = await add_as(rig, 1 if mover_is == "owner" else bob.account, "f", "B")
    async with rig.running():
        await rig.until_on_disk("f", "B")
    await rig.db.run(partial(remove_rule, uuid=rule, author=Author(1, admin=True)))
    assert await after(rig, 0) == ({"f": "scheduled"} if goes else {})


SHOWN = ["upload", "owner's rule", "upload, forgotten since the mark"]
UNSHOWN = ["drain", "stranger's rule", "second upload", "back again", "upload, forgotten", "upload, too old"]


@pytest.mark.parametrize("way", [*SHOWN, *UNSHOWN])
async def test_a_file_with_no_record_goes_only_if_it_is_shown_to_have_been_sent(rig, way):
    """It came before the mark. Under 0.6, none got a record."""
    bob = await second_account(rig)
    await rig.upload("f", "B" if way.startswith(("upload", "back")) else "A")
    rules = []
    if way == "second upload":
        await rig.upload("f", "B")
        await take_away(rig, "A")
    for account, store in {
        "owner's rule": [(1, "B")],
        "stranger's rule": [(bob.account, "B")],
        "back again": [(1, "A"), (bob.account, "B")],
    }.get(way, ()):
        for rule in rules:
            await rig.remove_rule(rule)
        rules = [await add_as(rig, account, "f", store)]
        async with rig.running():
            await rig.until_on_disk("f", store)
    if way == "drain":
        await rig.db.run(lambda tx: draining.start(tx, "A", "B", move_rules=True, dead=False))
        await draining.advance(rig.db)
        async with rig.running():
            await rig.until_on_disk("f", "B")
        await expirer.end_moves(rig.db)
    if way == "upload, forgotten":
        await forget_history(rig)
    if way == "upload, too old":
        await sql(rig, "UPDATE dids SET created_at = created_at - interval '91 days' WHERE name = 'f'")
    await rig.set("erasure.scratch", "store:B=1d")
    await scratch.sweep(rig.db)
    if way.endswith("since the mark"):
        await forget_history(rig)
    for rule in rules:
        await rig.db.run(partial(remove_rule, uuid=rule, author=Author(1, admin=True)))
    await after(rig, 2)
    await after(rig, 4)
    state = await sql(rig, "SELECT state::text FROM all_dids WHERE name = 'f'")
    assert state == [("erased" if way in SHOWN else "registered",)]


async def forget_history(rig):
    await sql(rig, "DELETE FROM event_batches")


async def test_an_order_of_0_6_lapses_if_nothing_shows_that_its_file_was_sent(rig):
    await rig.upload("f", "A")
    await rig.set("erasure.scratch", "store:A=10d")
    assert await after(rig, 11) == {"f": "window"}
    await sql(rig, "DELETE FROM scratch_origins")
    await forget_history(rig)
    await wait_months(rig)
    assert rig.on_disk("f") and await stages(rig) == {}


async def take_away(rig, store):
    """For good: nothing can be written there again."""
    await change_store(rig, store, can_write=False)
    id_ = (await rig.file("f")).id
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(id_, rig.store(store).id)], "a fire", None))
    rig.on_disk("f")[store].unlink()


async def test_a_drain_prefers_any_other_store_to_scratch_space(rig):
    await rig.set("erasure.scratch", "store:B=1d")
    grid = rig.db.grid
    first, *_ = for_last_copies(rig.store("A"), "B|C", grid, {}, await rig.db.read(lambda tx: tx.now()))
    assert grid.index.matching(first) == {rig.store("C").id}


async def test_a_mark_goes_with_its_store(rig):
    await rig.set("erasure.scratch", "store:C=1d,scope:t=2d")
    await store_removal.remove(rig.db, "C", partial(rig.db.run, long=True))
    assert await sql(rig, "SELECT value FROM settings WHERE key = 'erasure.scratch'") == [("scope:t=2d",)]
