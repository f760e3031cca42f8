"""P5: a file goes to clean-up only if two dumps, both past a grace period, show it missing from the catalogue."""

import asyncio
import os
import time
from datetime import timedelta

import pytest

from kestrel.catalogue.audit import dark, dark_verdicts, findings
from kestrel.catalogue.audit.dark_verdicts import Sighting
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.lifecycle import adoption, early_paths
from kestrel.daemons import verifier
from kestrel.daemons.auditor import comparing
from kestrel.daemons.auditor.judging import judge
from kestrel.model.audit import DarkState
from kestrel.model.errors import KestrelError, UnsupportedOperation
from kestrel.standin.faults import set_fault
from kestrel.storage.errors import StorageError
from kestrel.verification.sweeper import sweep
from tests.support.rig import did, eventually, only


@pytest.fixture
async def stray(rig, audit):
    """A store with one replica and the dark file `t/stray`."""
    await rig.upload("good", "A")
    await audit.age_replicas()
    rig.sites["A"].plant("t/stray", b"junk")
    return rig.sites["A"].root / "t/stray"


async def test_a_dark_file_is_deleted_after_two_dumps_and_traced_to_them(rig, audit, stray):
    first = await audit.judge("A", hours_ago=4)
    await audit.clean("A")
    assert await audit.dark() == {"t/stray": "suspected"} and stray.exists()
    second = await audit.judge("A", hours_ago=2)
    await audit.clean("A")
    assert await audit.dark() == {"t/stray": "deleted"} and not stray.exists()
    assert await audit.sql("SELECT detail FROM events WHERE kind = 'dark.deleted'") == [
        (f"t/stray, unlisted in dumps {first.id} and {second.id}",)
    ]
    assert list(rig.on_disk("good")) == ["A"]


@pytest.mark.parametrize("times", [(2, 2, 2), (2.9, 2.5, 2), (2, 2.5), (2, 0.5)])
async def test_dumps_that_are_repeated_close_together_or_young_delete_nothing(audit, stray, times):
    for hours_ago in times:
        await audit.judge("A", hours_ago=hours_ago)
        await audit.clean("A")
    assert stray.exists()


async def test_a_leap_ahead_of_the_time_of_day_ends_no_grace_period(rig, audit, stray):
    await audit.judge("A", hours_ago=4)
    await audit.judge("A", hours_ago=2, waited=0.5)
    await rig.leap(timedelta(days=2))
    await judge(rig.context, rig.store("A"))
    await audit.clean("A")
    assert stray.exists()
    assert await audit.sql("SELECT state::text FROM dumps ORDER BY id") == [("judged",), ("waiting",)]


async def test_grace_runs_from_a_dumps_arrival_whatever_number_is_in_its_name(rig, audit, stray):
    for hours_ago in (50, 25):
        await audit.judge("A", hours_ago=None, name=f"job-{int(time.time()) - hours_ago * 3600}.txt")
        await audit.clean("A")
    assert stray.exists()
    await rig.advance(timedelta(hours=1))
    await judge(rig.context, rig.store("A"))
    await judge(rig.context, rig.store("A"))
    await audit.clean("A")
    assert not stray.exists()


async def test_a_dump_that_gives_its_own_time_cannot_be_passed_off_as_a_later_one(audit, stray):
    data = b"# taken-at: 2020-01-01T00:00:00Z\n" + audit.listing("A")
    for hours_ago in (None, 2):
        assert (await audit.judge("A", data, hours_ago, waited=2)).state == "judged"
        await audit.clean("A")
    assert stray.exists()


async def test_an_old_list_under_a_new_date_is_no_second_dump(rig, audit, stray):
    old = audit.listing("A")
    await audit.judge("A", old, 4)
    await rig.upload("newer", "A")
    await audit.age_replicas()
    assert "again" in (await audit.judge("A", old, 2)).note
    async with rig.running(verifier):
        await audit.until_probed()
    await audit.clean("A")
    assert stray.exists()


async def test_dumps_out_of_order_delete_only_what_the_newest_shows(rig, audit, stray):
    newest = audit.listing("A")
    rig.sites["A"].plant("t/again", b"gone when the newest was taken, and written anew")
    await audit.judge("A", newest, 2)
    for hours_ago in (6, 4):
        await audit.judge("A", hours_ago=hours_ago)
    await audit.clean("A")
    assert await audit.dark() == {"t/stray": "deleted"}


async def test_folders_dumps_and_what_lies_outside_the_root_are_never_touched(rig, audit, stray):
    site = rig.sites["A"]
    site.plant("dumps/dump_20270101", b"a dump")
    (site.root / "empty").mkdir()
    (outside := site.root.parent / "outside").write_bytes(b"another experiment's")
    good = str(rig.on_disk("good")["A"].relative_to(site.root))
    odd = ["t", "t/", "empty", "../outside", f"t/../{good}", f"t/./{good[2:]}", f"{good}?x", rig.store("A").marker]
    data = "".join(f"/data/{path}\n" for path in audit.paths("A") + odd) + "/other/t/stray\n"
    before = set(site.root.rglob("*"))
    for hours_ago in (4, 2):
        await audit.judge("A", data.encode(), hours_ago)
    await audit.clean("A")
    assert before - set(site.root.rglob("*")) == {stray} and outside.exists()


async def test_a_path_given_to_a_client_that_registers_afterwards_is_not_dark(rig, audit, stray):
    path = await rig.db.run(lambda tx: early_paths.reserve(tx, did("late"), rig.store("A"), rig.author))
    rig.sites["A"].plant(path, b"soon")
    await audit.twice("A")
    assert await audit.dark() == {"t/stray": "deleted"}


async def test_what_nobody_asks_to_register_goes_only_by_the_audit(rig, audit, stray):
    path = await rig.db.run(lambda tx: early_paths.reserve(tx, did("late"), rig.store("A"), rig.author))
    await rig.db.run(lambda tx: early_paths.vouch(tx, rig.store("A"), path, rig.author, writing=True))
    os.utime(written := rig.sites["A"].plant(path, b"whole"), (stray.stat().st_mtime,) * 2)
    await audit.sql("UPDATE early_paths SET expires_at = catalogue_now()")
    await audit.sql("UPDATE loose_paths SET due = catalogue_now(), until = catalogue_now()")
    await sweep(rig.context)
    assert written.exists()
    await audit.twice("A")
    assert await audit.dark() == {"t/stray": "deleted", path: "deleted"}


async def test_too_many_dark_files_wait_for_an_operator(rig, audit, stray):
    for number in range(dark.FEW):
        rig.sites["A"].plant(f"old/{number}", b"junk")
    await audit.twice("A")
    assert set((await audit.dark()).values()) == {"held"} and stray.exists()
    assert "kestrel audit approve A" in only((await audit.overview("A")).waiting)
    for seen, left in ((3, dark.FEW + 2), (dark.FEW + 1, 1)):
        await rig.db.run(lambda tx, seen=seen: dark.approve(tx, rig.store("A").id, seen))
        await audit.clean("A")
        assert len(audit.paths("A")) == left


@pytest.mark.parametrize(("replicas", "outcome"), [(0, "held"), (3, "deleted")])
async def test_paths_that_the_store_refuses_hold_up_no_other(rig, audit, stray, monkeypatch, replicas, outcome):
    monkeypatch.setattr(dark, "FEW", 1)
    await rig.set("audit.dark_share", "100%")
    for number in range(replicas):
        await rig.upload(f"more{number}", "A")
    await audit.age_replicas()
    (rig.sites["A"].root / "loop").symlink_to("loop")
    for hours_ago in (4, 2):
        await audit.judge("A", audit.listing("A") + b"loop/1\nloop/2\n", hours_ago)
        with pytest.raises(StorageError):
            await audit.clean("A")
    assert await audit.dark() == {"t/stray": outcome, "loop/1": "sighted", "loop/2": "sighted"}
    assert "cannot be looked at" in only(await findings.of_all(rig.db, [rig.store("A")])).waiting[-1]


async def test_after_a_restore_older_dark_files_wait_for_an_operator(rig, audit, stray):
    await rig.db.run(restore.pause_deletion)
    await rig.db.refresh_grid()
    rig.sites["A"].plant("t/newer", b"written well after the restore")
    os.utime(rig.sites["A"].root / "t/newer", (time.time() + 7200,) * 2)
    await audit.twice("A")
    await audit.sql("UPDATE dumps SET shows_until = shows_until + '3 hours'")  # They were taken after it was written.
    assert set((await audit.dark()).values()) == {"condemned"}
    await audit.sql("DELETE FROM settings WHERE key IN ('deletion.paused', 'deletion.resume_after')")
    await rig.db.refresh_grid()
    await audit.clean("A")
    assert await audit.dark() == {"t/stray": "held", "t/newer": "deleted"}
    await rig.db.run(lambda tx: dark.approve(tx, rig.store("A").id, 1))
    await audit.clean("A")
    assert not stray.exists()


@pytest.mark.parametrize(("path", "data"), [("t/stray", b"other bytes"), ("t/mistyped", b"junk")])
async def test_a_file_whose_registration_was_refused_waits_for_an_operator(rig, audit, stray, path, data):
    with pytest.raises(KestrelError, match="is not at"):
        await audit.register("precious", "A", path, data)
    await audit.twice("A")
    assert await audit.dark() == {"t/stray": "held"} and stray.exists()
    await rig.db.run(lambda tx: dark.approve(tx, rig.store("A").id, 1))
    await audit.clean("A")
    assert not stray.exists()


async def test_a_file_that_lay_there_before_its_store_was_added_waits_for_an_operator(rig, audit, stray):
    rig.sites["A"].plant("legacy/left out of the manifest", b"precious")
    os.utime(rig.sites["A"].root / "legacy/left out of the manifest", (time.time() - 600,) * 2)
    await audit.twice("A")
    assert await audit.dark() == {"t/stray": "deleted", "legacy/left out of the manifest": "held"}
    await rig.db.run(lambda tx: dark.approve(tx, rig.store("A").id, 1))
    await audit.clean("A")
    assert set((await audit.dark()).values()) == {"deleted"}


async def test_an_auditor_that_dies_half_way_acts_on_nothing_and_another_finishes(rig, audit, stray, monkeypatch):
    rig.sites["A"].plant("t/other", b"junk")
    await audit.judge("A", hours_ago=4)
    await audit.clean("A")
    sight, pages = dark.sight, iter([True])

    async def sight_one_page(*arguments, **options):
        if not next(pages, False):
            raise RuntimeError("killed")
        await sight(*arguments, **options)

    with monkeypatch.context() as dying, pytest.raises(RuntimeError):
        dying.setattr(comparing, "PAGE", 1)
        dying.setattr(dark, "sight", sight_one_page)
        await audit.judge("A", hours_ago=2)
    await audit.clean("A")
    assert sorted((await audit.dark()).values()) == ["confirmed", "suspected"]
    async with rig.running():

        async def cleaned():
            return set((await audit.dark()).values()) == {"deleted"}

        await eventually(cleaned)
    assert len(audit.paths("A")) == 1


async def test_a_store_that_is_down_keeps_its_dark_files_listed(rig, audit, stray):
    for hours_ago in (4, 2):
        await audit.judge("A", hours_ago=hours_ago)
    set_fault(rig.sites["A"].state, "down")
    with pytest.raises(StorageError):
        await audit.clean("A")
    assert await audit.dark() == {"t/stray": "sighted"}
    set_fault(rig.sites["A"].state, "ok")
    await audit.clean("A")
    assert not stray.exists()


@pytest.mark.parametrize("moved_to", ["lost+found/{name}", "lost+found/#81723"])
async def test_a_sole_copy_that_was_moved_is_recovered_and_not_cleaned_up(rig, audit, moved_to):
    await rig.upload("only", "A")
    await audit.age_replicas()
    path = rig.on_disk("only")["A"]
    rig.sites["A"].plant(moved_to := moved_to.format(name=path.name), path.read_bytes())
    path.unlink()
    for hours_ago in (4, 2):
        await audit.judge("A", hours_ago=hours_ago)
    async with rig.running():

        async def recovered():
            file = await rig.file("only")
            return [file.path(replica) for replica in file.available] == [moved_to]

        await eventually(recovered)
    assert await audit.dark() == {moved_to: "adopted"}
    assert audit.paths("A") == [moved_to]


async def test_a_dark_copy_outlives_a_listed_copy_that_nobody_knows_is_gone(rig, audit, stray):
    await rig.upload("only", "B", b"precious")
    rig.on_disk("only")["B"].unlink()
    rig.sites["A"].plant("t/b1/90/only", b"precious")
    await audit.twice("A")
    async with rig.running():

        async def recovered():
            return [replica.store for replica in (await rig.file("only")).available] == [rig.store("A").id]

        await eventually(recovered)
    assert "t/b1/90/only" in audit.paths("A")


class TestRace7:
    """The last look at a dark path passes, a manifest registers that path, and the DELETE lands."""

    @pytest.fixture
    async def sides(self, rig, audit, stray):
        await rig.set("deletion.paused", "true")
        await audit.twice("A")
        await rig.set("deletion.paused", "false")
        store = rig.store("A")
        [file] = await rig.db.read(lambda tx: dark.page(tx, store.id, DarkState.CONDEMNED, "0" * 32))
        wanted = [audit.existing("found", "A", "t/stray", b"junk")]
        return (
            lambda tx: dark_verdicts.decide(tx, store.id, [Sighting(file, 4, file.modified)]),
            lambda tx: adoption.register(tx, store, wanted),
        )

    @staticmethod
    async def overlapping(rig, audit, first, second):
        """Runs `second` until it waits for `first`, which has done all but commit."""
        done, waiting = asyncio.Event(), "SELECT FROM pg_locks l JOIN pg_stat_activity a USING (pid) WHERE NOT granted"

        async def lingering(tx):
            result = await first(tx)
            done.set()
            while not await audit.sql(f"{waiting} AND datname = current_database()"):
                await tx.execute("SELECT 1")
            return result

        async def following():
            await done.wait()
            return await rig.db.run(second)

        return await asyncio.gather(rig.db.run(lingering), following())

    async def test_a_path_handed_to_deletion_cannot_be_registered(self, rig, audit, sides, stray):
        warrant, [refusal] = await self.overlapping(rig, audit, *sides)
        assert len(warrant.files) == 1 and isinstance(refusal, UnsupportedOperation)
        assert await audit.sql("SELECT FROM dids WHERE name = 'found'") == []
        with pytest.raises(UnsupportedOperation, match="handed to deletion"):
            await audit.register("found", "A", "t/stray", b"junk")

    async def test_a_path_that_is_being_registered_is_not_handed_to_deletion(self, rig, audit, sides, monkeypatch):
        async def leave_the_dark_row(*_):
            """As when the auditor has it locked, so that only the path's claim stands between the two."""

        monkeypatch.setattr(dark, "forget_registered", leave_the_dark_row)
        registered, warrant = await self.overlapping(rig, audit, *reversed(sides))
        assert (registered, warrant.files) == ([True], [])
        assert (await rig.file("found")).available and await audit.dark() == {}
