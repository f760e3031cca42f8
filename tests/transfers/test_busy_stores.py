"""A store that is busy, or whose tape is in trouble, slows Kestrel down and has nothing cancelled."""

import jwt
import pytest

from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.daemons.mover import copier, recalls
from kestrel.model.files import ReplicaState
from kestrel.standin.spec import TapeSpec
from kestrel.storage.busy import Busy
from kestrel.storage.errors import StorageError
from kestrel.storage.tokens import SigningKey, jwks
from kestrel.storage.webdav.driver import WebDav
from kestrel.storage.webdav.tape import TapeApi
from tests.support.old_data import migrate_again
from tests.support.standins import speaking
from tests.transfers.test_recalls import archive
from tests.transfers.test_tape_rescue import lose_to_deletion, until_available

ALARMS = "SELECT count(*) FROM events WHERE kind IN ('store.sick', 'replica.bad', 'replica.suspected', 'rule.stuck')"


@pytest.fixture
def calls(monkeypatch):
    """Starts a list of the calls of a method, each with whether it succeeded."""

    def watch(owner, name):
        method, seen = getattr(owner, name), []

        async def noted(*arguments, **options):
            try:
                result = await method(*arguments, **options)
            except StorageError:
                seen.append(False)
                raise
            seen.append(True)
            return result

        monkeypatch.setattr(owner, name, noted)
        return seen

    return watch


async def test_a_busy_destination_is_waited_for_and_blamed_for_nothing(start, calls):
    rig, waits = await start(), calls(Busy, "sit_out")
    await rig.fill("set", "A", 8)
    rig.fault("B", "busy")
    async with rig.running():
        rule = await rig.add_rule("set", "B")
        await rig.until_true(lambda: waits.count(True) > 24 and False in waits)  # Pings wait for nothing.
        rig.fault("B", "ok")
        await rig.until_state(rule)
    assert [event.outcome for event in rig.events("B", outcome=None)] == ["ok"] * 8
    assert await rig.value(ALARMS) == 0


async def test_a_busy_source_is_neither_sick_nor_suspected(start):
    rig = await start()
    await rig.fill("set", "A", 8)
    rig.fault("A", "busy")
    async with rig.running():
        rule = await rig.add_rule("set", "B")
        await rig.until_true(lambda: len(rig.events("B", outcome="failed")) > 24)
        assert await rig.value("SELECT count(*) FROM probes") == 0
        rig.fault("A", "ok")
        await rig.until_state(rule)
    assert await rig.value(ALARMS) == 0


async def test_a_good_copy_is_kept_while_its_check_is_refused(start, calls, monkeypatch):
    rig, checks, copy = await start(), calls(copier, "fault_of"), WebDav.copy

    async def then_busy(driver, *arguments):
        await copy(driver, *arguments)
        driver.session.busy._patience = 0
        rig.fault("B", "busy")

    await rig.fill("set", "A", 1)
    monkeypatch.setattr(WebDav, "copy", then_busy)
    async with rig.running():
        rule = await rig.add_rule("set", "B")
        await rig.until_true(lambda: checks.count(False) >= 3)
        rig.fault("B", "ok")
        await rig.until_state(rule)
    assert len(rig.events("B", outcome=None)) == 1 and not rig.events("B", "delete")
    assert await rig.value(ALARMS) == 0


@pytest.mark.parametrize("blindness", [3600, 0])
async def test_failed_polls_cancel_no_recall(start, calls, monkeypatch, blindness):
    """Beyond `blindness` the files' tries fail, so that the rule tells of it. The request stands even then."""
    monkeypatch.setattr(recalls, "LONGEST_BLINDNESS", blindness)
    rig = await start(T={"tape": TapeSpec(mount_delay=0.05)})
    stagings, polls, endings, stage = (
        calls(TapeApi, "stage"),
        calls(TapeApi, "poll"),
        calls(TapeApi, "forget"),
        TapeApi.stage,
    )

    async def then_down(*arguments):
        request = await stage(*arguments)
        if len(stagings) == 1:
            rig.fault("T", "tape-api-down")
        return request

    monkeypatch.setattr(TapeApi, "stage", then_down)
    async with rig.running():
        await archive(rig, "set", 5)
        rule = await rig.add_rule("set", "B")
        await rig.until_true(lambda: polls.count(False) >= 5 if blindness else False in stagings)
        assert endings == []
        rig.fault("T", "ok")
        await rig.until_state(rule)
        await rig.until_true(lambda: endings.count(True) == stagings.count(True))
    assert stagings.count(True) == (1 if blindness else 2)


@pytest.mark.parametrize("away", ["T", "B"])
async def test_a_short_outage_of_either_end_cancels_no_recall(start, calls, monkeypatch, away):
    rig = await start(T={"tape": TapeSpec(mount_delay=0.05)})
    stagings, endings, poll = calls(TapeApi, "stage"), calls(TapeApi, "forget"), TapeApi.poll
    looks, still_wanted = [], recalls._Request._still_wanted

    async def none_yet(*arguments):
        await poll(*arguments)
        return {}

    async def noted(request):
        looks.append(request.flow.route.obstacle)
        return await still_wanted(request)

    monkeypatch.setattr(TapeApi, "poll", none_yet)
    monkeypatch.setattr(recalls._Request, "_still_wanted", noted)
    monkeypatch.setattr(recalls, "LONGEST_POLL", 0.2)
    async with rig.running():
        await archive(rig, "set", 5)
        rule = await rig.add_rule("set", "B")
        await rig.until_true(lambda: stagings)
        rig.fault(away, "down")
        await rig.until_true(lambda: rig.context.breakers.doubt(rig.store(away).id) or any(looks))
        rig.fault(away, "ok")
        assert endings == []
        monkeypatch.setattr(TapeApi, "poll", poll)
        await rig.until_state(rule)
    assert stagings == [True]


def test_a_real_tape_system_is_polled_less_often_as_its_recall_ages():
    assert [recalls.least_pause(age) for age in (0, 40, 120, 6 * 3600)] == [1, 10, 30, 30]


@pytest.mark.parametrize("sole", [True, False])
@pytest.mark.parametrize(("dialect", "deadline"), [("eos", "3d"), ("dcache", "3s")])
async def test_a_file_that_does_not_reach_tape_is_written_again(start, dialect, deadline, sole):
    """CTA reports the failure. dCache says nothing."""
    rig = await start(T={"tape": TapeSpec()} | speaking(dialect))
    await rig.set("verify.archive_deadline", deadline)
    rig.fault("T", "archival-fails")
    if sole:
        file, replica = await rig.start_upload("f", "T", b"physics")
        await rig.context.driver.put(rig.store("T"), file.path(replica), 7, physics)
        await rig.checker.claimed(file, replica, None)
    else:
        await rig.upload("f", "A")
    async with rig.running():
        rule = await rig.add_rule("f", "T")
        await rig.until("SELECT count(*) FROM events WHERE kind = 'replica.rewritten'")
        assert (await rig.progress(rule)).state != "OK"
        rig.fault("T", "ok")
        await rig.until_state(rule)
        await rig.until_true(lambda: len(rig.files_at("T")) == 1)
    file = await rig.file("f")
    [replica] = file.at(rig.store("T").id, ReplicaState.AVAILABLE)
    assert (rig.sites["T"].root / file.path(replica)).read_bytes() == b"physics"
    assert await rig.value("SELECT count(*) FROM events WHERE kind IN ('replica.bad', 'file.lost')") == 0


async def physics():
    yield b"physics"


async def test_a_rescue_from_tape_makes_one_request_and_ends_it(start, calls):
    rig = await start(T={"tape": TapeSpec(mount_delay=3)})
    await lose_to_deletion(rig)
    stagings, endings = calls(TapeApi, "stage"), calls(TapeApi, "forget")
    async with rig.running(verifier):
        await until_available(rig)
        await rig.until_true(lambda: endings)
    assert stagings == endings == [True]


async def test_a_key_from_an_old_release_gets_an_rsa_part_in_the_upgrade(start):
    rig = await start(S=speaking("storm", keys_life=0))
    [key] = rig.db.grid.keys
    old = key.private_pem.removesuffix(SigningKey(key.id, key.private_pem).rsa_pem)
    await rig.db.run(lambda tx: tx.execute("UPDATE signing_keys SET private_pem = $1", old))
    await migrate_again(rig, "rsa_for_old_keys", "rsa_for_old_keys")  # The second time it has one.
    await rig.db.refresh_grid()
    [key] = rig.db.grid.keys
    assert key.private_pem.startswith(old) and key.private_pem.count("BEGIN") == 2
    token = rig.context.signer().token(rig.store("S"), "read", ["file"], 2**40)
    public = jwt.PyJWKSet.from_dict(jwks([SigningKey(key.id, key.private_pem)]))[f"{key.id}-rsa"]
    assert jwt.decode(token, public, ["RS256"], audience=rig.store("S").url)["scope"] == "storage.read:/file"


@pytest.mark.parametrize("read_directly", ["1MB", "1B"])
@pytest.mark.parametrize("busy", "BC")
async def test_a_busy_witness_gives_way_to_another(start, busy, read_directly):
    rig = await start()
    await rig.set("verify.read_directly", read_directly)
    await rig.fill("set", "A", 3)
    async with rig.running(evaluator, mover, verifier):
        await rig.until_state(rule := await rig.add_rule("set", "A"))
        await rig.place("set", "B", "C")
    rig.fault(busy, "busy")
    await rig.remove_rule(rule)
    async with rig.running(evaluator, reaper):
        await rig.until_true(lambda: not rig.files_at("A"))
    assert not await rig.value(ALARMS)
