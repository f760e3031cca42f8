"""Erasing is a step of its own: nothing else takes a file's last copy."""

from datetime import timedelta
from functools import partial
from uuid import uuid4

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.erasure import erasing, erasures
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import rules
from kestrel.daemons import evaluator, expirer, mover, reaper, verifier
from kestrel.model.errors import DataIdentifierAlreadyExists, DataIdentifierNotFound, UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.net.clock import clock
from kestrel.standin.faults import set_fault
from tests.catalogue.test_races import blocked_or_done, uncommitted
from tests.support.rig import did, eventually, only
from tests.support.rule_steps import END_WINDOWS, add_as, expire, new_account, pass_time, sql


@pytest.fixture
async def data(rig):
    """The file `f` in the dataset `set`, with no undo window."""
    await rig.set("erasure.window", "0s")
    await rig.set("upload.keep", "0s")
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    await rig.evaluate()


pytestmark = pytest.mark.usefixtures("data")


async def erase(rig, name="set", author=None):
    return await rig.db.run(lambda tx: erasures.erase(tx, did(name), author or rig.author))


async def undo(rig, name="set"):
    return await rig.db.run(lambda tx: erasures.undo(tx, did(name), rig.author))


async def live(rig):
    return {name for (name,) in await sql(rig, "SELECT name FROM names")}


async def live_rules(rig):
    return {uuid for (uuid,) in await sql(rig, "SELECT uuid FROM rules WHERE NOT ended")}


async def test_only_files_that_nothing_else_wants_go_with_their_dataset(rig, monkeypatch):
    monkeypatch.setattr(erasing, "FILES_AT_ONCE", 2)
    await rig.create("other")
    for name in ("shared", "ruled"):
        await rig.upload(name, "A", dataset="set")
    await rig.start_upload("unfinished", "A", b"physics", "set")
    await rig.attach("other", "shared")
    await rig.add_rule("ruled", "A")
    async with rig.running():
        await rig.until_state(await rig.add_rule("other", "A"))
        await rig.add_rule("set", "A|B", 2)
        await rig.until_on_disk("f", "AB")
        await erase(rig)
        await rig.until_on_disk("f", "")
        await rig.until_on_disk("shared", "A")
        await rig.until_on_disk("ruled", "A")
    await expire(rig)
    assert await live(rig) == {"other", "shared", "ruled"}
    for refused in (rig.add_rule("set", "A"), rig.attach("set", "shared"), rig.upload("new", "A", dataset="set")):
        with pytest.raises(DataIdentifierNotFound):
            await refused
    for reuse in (rig.upload("f", "A"), rig.create("set")):
        with pytest.raises(DataIdentifierAlreadyExists, match="never used again"):
            await reuse
    with pytest.raises(UnsupportedOperation, match="final"):
        await undo(rig)


async def test_erasing_my_dataset_gives_no_right_over_your_file(rig):
    stranger = Author(await new_account(rig, "raj", {}))
    await rig.detach("set", "f")
    await rig.create("theirs")
    await sql(rig, "UPDATE dids SET owner = $1 WHERE name = 'theirs'", stranger.account)
    only(
        await rig.db.run(
            lambda tx: collections.attach(tx, [collections.Attachment(did("theirs"), [did("f")], stranger)])
        )
    )
    await erase(rig, "theirs", stranger)
    await expire(rig)
    assert await live(rig) == {"set", "f"}


async def test_erasure_waits_for_locked_rules_and_those_above_and_says_so(rig):
    await rig.create("top", DidKind.CONTAINER)
    await rig.attach("top", "set")
    plain, locked = await rig.add_rule("set", "A"), await rig.add_rule("set", "B", locked=True)
    above = await rig.add_rule("top", "A")
    asked = await erase(rig)
    assert (asked.stage, asked.ended_rules) == ("waiting", [plain.hex])
    assert asked.waits_for == [f"locked rule {locked.hex} of ada on t:set", f"rule {above.hex} of ada on t:top"]
    await sql(rig, "UPDATE rules SET locked = false")
    await rig.remove_rule(locked)
    await sql(rig, END_WINDOWS)
    await expire(rig)
    assert "set" in await live(rig)
    await rig.remove_rule(above)
    await sql(rig, END_WINDOWS)
    await expire(rig)
    await rig.evaluate()
    assert await live(rig) == {"top"}


async def test_the_window_holds_the_last_copy_and_undo_states_the_rules_again(rig):
    await rig.set("erasure.window", "1h")
    async with rig.running():
        rule = await rig.add_rule("set", "A|B", 2, lifetime=1000)
        await rig.until_state(rule)
        first = await erase(rig)
        await rig.until_idle()
        assert len(rig.on_disk("f")) == 1 and (await erase(rig)).due == first.due
        assert (await undo(rig)).restored_rules == [rule.hex]
        await rig.until_state(rule)
        await erase(rig)
        assert (await undo(rig)).restored_rules == [rule.hex]
        assert not (await undo(rig)).cancelled
    assert await sql(rig, "SELECT expires_at < catalogue_now() + '1000s' FROM rules WHERE NOT ended") == [(True,)]


async def test_a_late_repeat_of_the_request_does_not_override_an_undo(rig):
    await rig.set("erasure.window", "1h")
    ask = partial(erasures.erase, did=did("set"), author=rig.author, request=uuid4())
    assert await rig.db.run(ask) == await rig.db.run(ask)
    await undo(rig)
    with pytest.raises(UnsupportedOperation, match="made before"):
        await rig.db.run(ask)
    assert await sql(rig, "SELECT FROM erasures") == []


async def test_a_rules_lifetime_never_erases_nor_does_a_strangers_delete_after(rig):
    await rig.add_rule("set", "A", lifetime=0)
    await add_as(rig, await new_account(rig, "raj", {"*": None}), "set", "A", lifetime=0, erases=True)
    await expire(rig)
    assert await live_rules(rig) == set() and await live(rig) == {"set", "f"}


async def test_delete_after_ends_the_uploads_rule_and_waits_for_the_owners_others(rig):
    await add_as(rig, 1, "set", "A", by_upload=True)
    deliberate = await rig.add_rule("set", "C")
    await add_as(rig, 1, "set", "B", lifetime=0, erases=True)
    await expire(rig)
    assert await live_rules(rig) == {deliberate} and await live(rig) == {"set", "f"}
    await rig.remove_rule(deliberate)
    await sql(rig, END_WINDOWS)
    await expire(rig)
    assert await live(rig) == set()


@pytest.mark.parametrize("change", ["extend", "forever, then a lifetime", "remove"])
async def test_changing_the_rule_moves_or_cancels_its_erasure(rig, change):
    rule = await add_as(rig, 1, "set", "A", lifetime=0, erases=True)
    lifetimes = {"extend": [timedelta(days=1)], "remove": []}.get(change, [None, timedelta(0)])
    for lifetime in lifetimes:
        await rig.db.run(partial(rules.set_lifetime, uuid=rule, lifetime=lifetime, author=rig.author))
    if change == "remove":
        await rig.remove_rule(rule)
    await expire(rig)
    assert await live(rig) == {"set", "f"}
    await sql(rig, "UPDATE rules SET expires_at = catalogue_now()")
    await expire(rig)
    assert await live(rig) == (set() if change == "extend" else {"set", "f"})


async def test_pausing_deletion_stops_a_lifetime_and_an_erase(rig):
    await rig.upload("loose", "A")
    kept = {await rig.add_rule("set", "A"), await rig.add_rule("loose", "A")}
    await rig.set("deletion.paused", "true")

    async def give_lifetime(tx):
        await erasures.set_lifetime(tx, (await dids.find(tx, [did("set")]))[did("set")], timedelta(0), rig.author)

    await rig.db.run(give_lifetime)
    assert (await erase(rig, "loose")).waits_for == ["deletion to be resumed"]
    await expire(rig)
    assert await live_rules(rig) == kept
    await rig.set("deletion.paused", "false")
    await expire(rig)
    assert await live(rig) == set()


async def test_a_container_goes_alone_and_its_rules_locks_do_not_stay_behind(rig):
    await rig.create("top", DidKind.CONTAINER)
    await rig.attach("top", "set")
    await rig.add_rule("top", "A")
    await rig.evaluate()
    await erase(rig, "top")
    await expire(rig)
    await rig.evaluate()
    assert await live(rig) == {"set", "f"} and not (await rig.file("f")).locks


async def test_nothing_is_erased_out_of_a_monotonic_collection(rig):
    await rig.db.run(lambda tx: collections.set_status(tx, did("set"), rig.author, monotonic=True))
    assert (await erase(rig, "f")).waits_for == ["t:set, which holds it and is monotonic"]


async def wait(rig, minutes):
    await pass_time(rig, minutes)
    await expirer.trim_events(rig.db)
    await expire(rig)


@pytest.mark.parametrize("news", ["attachment", "upload", "passing rule"])
@pytest.mark.parametrize("history", ["90d", "1s"])
async def test_what_happens_late_in_a_window_gets_a_whole_one(rig, news, history):
    await rig.set("erasure.window", "1h")
    await rig.set("history.keep", history)
    await rig.upload("g", "A")
    await erase(rig)
    await wait(rig, 50)
    if news == "attachment":
        await rig.attach("set", "g")
    elif news == "upload":
        await rig.upload("g", "B", dataset="set")
    else:
        await rig.remove_rule(await rig.add_rule("set", "A"))
    shown = (await erase(rig)).due
    await wait(rig, 5)
    await wait(rig, 50)
    assert await live(rig) == {"set", "f", "g"}
    assert shown > clock.now() + timedelta(minutes=50)
    await wait(rig, 6)
    assert await live(rig) == ({"g"} if news == "passing rule" else set())


async def test_a_drains_rule_does_not_save_a_file_from_its_datasets_erasure(rig):
    await rig.db.run(lambda tx: draining.start(tx, "A", "B", move_rules=False, dead=False))
    await draining.advance(rig.db)
    assert len(await live_rules(rig)) == 1
    await erase(rig)
    await expire(rig)
    assert await live(rig) == set()
    await expirer.end_moves(rig.db)
    await rig.evaluate()
    assert await live_rules(rig) == set()


def claim(rig, name):
    """A change that, once acknowledged, must save the file."""
    adding = {"rule on file": "f", "rule on dataset": "set", "rule on container": "inner"}
    if name in adding:
        return lambda tx: rules.add(tx, [rig.request(adding[name], "A")])
    return rig.attaching(*{"attach": ("safe", "f"), "link": ("ruled", "set"), "link above": ("ruled", "inner")}[name])


CLAIMS = ["attach", "rule on file", "rule on dataset", "rule on container", "link", "link above"]


async def on_the_brink(rig, target):
    await rig.create("safe")
    for name in ("inner", "ruled"):
        await rig.create(name, DidKind.CONTAINER)
    await rig.attach("inner", "set")
    for name in ("safe", "ruled"):
        await rig.add_rule(name, "A")
    assert (await erase(rig, target)).stage == "window"


@pytest.mark.parametrize("target", ["set", "f"])
async def test_race_1_a_claim_that_is_committing_saves_the_last_copy(rig, target):
    await on_the_brink(rig, target)
    for name in CLAIMS if target == "f" else CLAIMS[2:]:
        async with uncommitted(rig, claim(rig, name)) as claiming:
            erasure = await blocked_or_done(rig, erasing.make_final)
        only(await claiming)
        await erasure
        assert {"set", "f"} <= await live(rig), name
        await sql(rig, "DELETE FROM erasures")
        if name.startswith("rule"):
            await rig.remove_rule(only(await claiming).uuid)
        else:
            await rig.detach(*{"attach": ("safe", "f"), "link": ("ruled", "set")}.get(name, ("ruled", "inner")))
        assert (await erase(rig, target)).stage == "window"


@pytest.mark.parametrize("name", CLAIMS[:2])
async def test_race_1_a_claim_on_a_file_of_an_erased_dataset_saves_it(rig, name):
    await on_the_brink(rig, "set")
    await rig.db.run(erasing.make_final)
    async with uncommitted(rig, claim(rig, name)) as claiming:
        emptying = await blocked_or_done(rig, erasing.empty_datasets)
    only(await claiming)
    await emptying
    async with rig.running():
        await rig.until_idle()
    assert (await rig.file("f")).locks and set(rig.on_disk("f")) == {"A"}


@pytest.mark.parametrize("name", ["attach", "rule on file", "rule on dataset", "link"])
async def test_race_1_a_claim_that_comes_too_late_is_refused(rig, name):
    await on_the_brink(rig, "set")
    step = erasing.make_final
    if name in CLAIMS[:2]:  # A dataset's files are judged after the dataset itself.
        await rig.db.run(step)
        step = erasing.empty_datasets
    async with uncommitted(rig, step):
        claiming = await blocked_or_done(rig, claim(rig, name))
    with pytest.raises(DataIdentifierNotFound):
        only(await claiming)


async def test_failure_1_the_only_copy_survives_a_rule_to_a_broken_store(rig):
    set_fault(rig.sites["B"].state, "down")
    async with rig.running():
        await rig.until_state(await rig.add_rule("set", "B"), "STUCK")
    assert (await rig.file("f")).available and set(rig.on_disk("f")) == {"A"}


async def test_failure_2_the_reaper_does_not_outrun_a_stalled_evaluator(rig):
    await rig.create("ruled")
    rule = await rig.add_rule("ruled", "A|B", 2)
    await rig.evaluate()
    for name in ("f", "control"):
        await rig.upload(name, "A")
        await rig.upload(name, "B")
    await rig.attach("ruled", "f")

    async def reaped():
        return len(rig.on_disk("control")) == 1

    async with rig.running(mover, verifier, expirer, reaper):
        await eventually(reaped)
        assert set(rig.on_disk("f")) == {"A", "B"}
        async with rig.running(evaluator):
            await rig.until_state(rule)


async def test_a_clock_that_jumps_ahead_does_not_end_an_undo_window(rig):
    await rig.set("erasure.window", "90s")
    await erase(rig)
    await rig.leap(timedelta(days=365))
    await expire(rig)
    assert await live(rig) == {"set", "f"}

    for _ in range(2):
        await rig.advance(timedelta(seconds=50))
        await expire(rig)
    assert await live(rig) == set()
