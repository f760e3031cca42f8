"""One storage under two names must never look like two copies."""

import shutil
from contextlib import suppress
from functools import partial

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import stores
from kestrel.catalogue.lifecycle import lost_files
from kestrel.catalogue.queues import health
from kestrel.catalogue.queues.health import Direction
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.model.errors import Duplicate, InsufficientTargetRSEs, UnsupportedOperation
from kestrel.model.rules import Grouping
from kestrel.model.tasks import Later, Task
from kestrel.standin.faults import set_fault
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav import lists
from kestrel.verification import markers, nesting, overlaps, proofs
from tests.support.rig import eventually
from tests.support.rule_steps import change_store, locked_at, sql
from tests.support.stored import rglob_at


@pytest.fixture(autouse=True)
async def at_separate_sites(rig):
    """So no dates are compared, and only the markers can show that two stores are one."""
    await sql(rig, "UPDATE stores SET attributes = jsonb_build_object('site', name)")
    await rig.db.refresh_grid()


def alias(rig, name, folder):
    """Makes a store serve a folder of another, keeping its own marker."""
    root = rig.sites[name].root
    shutil.copytree(root, folder, dirs_exist_ok=True)
    shutil.rmtree(root)
    root.symlink_to(folder)


async def listed_under_two_names(rig, audit, folder):
    await rig.set("upload.keep", "0s")
    only_copy = rig.sites["A"].plant(f"{folder}old/f", b"physics")
    rig.sites["B"].plant("old/f", b"physics")
    await audit.register("f", "A", f"{folder}old/f", b"physics")
    await audit.register("f", "B", "old/f", b"physics")
    alias(rig, "B", rig.sites["A"].root / folder)
    return only_copy


async def reap(rig, store):
    file = await rig.file("f")
    task = Task(1, "reap", rig.store(store).id, 1, None, None, [file.id], file.bytes, file.seen_at, 0)
    with suppress(Later):
        await reaper.Reaper(rig.context).reap(task, file.id)


async def survives_the_reaper(rig, only_copy):
    async def judged():
        return not only_copy.exists() or await sql(rig, "SELECT FROM tasks WHERE error LIKE '%same storage%'")

    async with rig.running(reaper):
        await eventually(judged)
    return only_copy.exists()


@pytest.mark.parametrize("folder", ["", "inner/"])
@pytest.mark.parametrize("kept", "AB")
async def test_a_copy_is_no_witness_for_itself_under_another_name(rig, audit, folder, kept):
    only_copy = await listed_under_two_names(rig, audit, folder)
    await rig.add_rule("f", kept)
    await rig.evaluate()
    assert await survives_the_reaper(rig, only_copy)


@pytest.mark.parametrize("folder", ["", "inner/"])
@pytest.mark.parametrize("away_for", [1, 2, 3])
@pytest.mark.parametrize("alone", [False, True])
async def test_nor_if_one_name_lacks_its_mount_for_a_few_questions(rig, audit, monkeypatch, folder, away_for, alone):
    only_copy = await listed_under_two_names(rig, audit, folder)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    asked, call, run = [], rig.context.driver.webdav.session.call, lists._Asking.run

    def unmounted_at_first(store, method):
        asked.append(store.name)
        away = asked.count("A") <= away_for and method != "DELETE"
        set_fault(rig.sites["A"].state, "unmounted" if away else "ok")

    def by_itself(store, method, *arguments, **options):
        unmounted_at_first(store, method)
        return call(store, method, *arguments, **options)

    def in_a_list(asking, driver, method, *arguments):
        if method != "GET":  # Nor is that a call when it goes alone.
            unmounted_at_first(asking._store, method)
        return run(asking, driver, method, *arguments)

    monkeypatch.setattr(rig.context.driver.webdav.session, "call", by_itself)
    monkeypatch.setattr(lists._Asking, "run", in_a_list)
    monkeypatch.setattr(lists.Lists, "avoids", lambda *_: alone)
    await reap(rig, "A")
    assert "A" in asked and only_copy.exists()


@pytest.fixture
async def three_listed(rig, audit):
    """The file `f` is registered at A, B and C, and locked at A. Gives its bytes there."""
    await rig.set("upload.keep", "0s")
    locked, _, _ = (rig.sites[store].plant("old/f", b"physics") for store in "ABC")
    for store in "ABC":
        await audit.register("f", store, "old/f", b"physics")
    await rig.add_rule("f", "A")
    await rig.evaluate()
    return locked


@pytest.mark.parametrize("state", ["ok", "unmounted", "down", "switched off"])
async def test_a_locked_copy_does_not_go_under_another_name_on_the_word_of_a_third(rig, three_listed, state):
    alias(rig, "B", rig.sites["A"].root)
    if state == "unmounted":
        set_fault(rig.sites["A"].state, state)
    elif state == "down":
        await rig.db.run(lambda tx: health.trip(tx, rig.store("A").id, Direction.BOTH, "it is down"))
    elif state == "switched off":
        await change_store(rig, "A", can_read=False)
    await reap(rig, "B")
    assert three_listed.exists()


async def test_two_deletions_that_vouch_for_each_other_through_a_second_name_leave_a_copy(
    rig, three_listed, monkeypatch
):
    alias(rig, "B", rig.sites["A"].root)
    fault_of = proofs.Proofs._fault_of

    async def with_b_reaped_meanwhile(*arguments, **options):
        monkeypatch.undo()
        fault = await fault_of(*arguments, **options)
        await reap(rig, "B")
        return fault

    monkeypatch.setattr(proofs.Proofs, "_fault_of", with_b_reaped_meanwhile)
    await reap(rig, "C")
    assert [store for store in "AC" if (rig.sites[store].root / "old/f").exists()] == ["A"]


async def test_the_same_path_at_three_separate_stores_is_reaped_at_two(rig, three_listed):
    for store in "BC":
        await reap(rig, store)
    assert [store for store in "ABC" if (rig.sites[store].root / "old/f").exists()] == ["A"]


async def test_a_locked_copy_that_is_dark_at_a_store_around_its_own_stays(rig, audit):
    alias(rig, "B", rig.sites["A"].root / "inner")
    for store in "BC":
        await rig.upload("f", store)
        await rig.add_rule("f", store)
    await rig.evaluate()
    await audit.twice("A")
    assert list((await audit.dark()).values()) == ["held"]
    await reap(rig, "A")
    assert rglob_at(rig.sites["A"].root, "f.*")


async def test_so_does_a_sole_copy_whose_path_does_not_name_its_file(rig, audit):
    alias(rig, "B", rig.sites["A"].root / "inner")
    only_copy = rig.sites["B"].plant("old/001.root", b"physics")
    await audit.register("f", "B", "old/001.root", b"physics")
    await audit.twice("A")
    await reap(rig, "A")
    assert only_copy.exists() and await audit.dark() == {"inner/old/001.root": "held"}


@pytest.mark.parametrize("path", ["old/001.root", f"{'long' * 30}/001.root"])
async def test_and_a_sole_copy_that_is_dark_at_a_store_within_its_own(rig, audit, path):
    alias(rig, "B", rig.sites["A"].root / "inner")
    only_copy = rig.sites["A"].plant(f"inner/{path}", b"physics")
    await audit.register("f", "A", f"inner/{path}", b"physics")
    await audit.twice("B")
    await reap(rig, "B")
    assert only_copy.exists() and await audit.dark() == {path: "adopted"}


@pytest.mark.parametrize("folder", ["", "inner/"])
@pytest.mark.parametrize("store", "AB")
@pytest.mark.parametrize("same_storage", [True, False])
async def test_a_spare_copy_stays_if_it_is_another_file_under_a_second_name(rig, audit, folder, store, same_storage):
    await rig.set("upload.keep", "0s")
    paths = {"A": f"{folder}old/001.root", "B": "old/001.root"}
    if same_storage:
        alias(rig, "B", rig.sites["A"].root / folder)
    planted = {at: rig.sites[at].plant(path, b"physics") for at, path in paths.items()}
    for at, path in paths.items():
        await audit.register("f" if at == store else "g", at, path, b"physics")
    await rig.upload("f", "C")
    await rig.add_rule("f", "C")
    await rig.evaluate()
    await reap(rig, store)
    assert {at: path.exists() for at, path in planted.items()} == {at: same_storage or at != store for at in "AB"}


async def test_a_copy_that_kestrel_wrote_cannot_be_registered_as_another_file_under_a_second_name(rig, audit):
    alias(rig, "B", rig.sites["A"].root / "inner")
    file = await rig.upload("f", "B")
    with pytest.raises(Duplicate, match="another file"):
        await audit.register("g", "A", f"inner/{file.path(file.replicas[0])}", b"physics")


@pytest.mark.parametrize("folder", ["", "inner/"])
async def test_one_copy_cannot_be_registered_under_two_names(rig, audit, folder):
    rig.sites["A"].plant(f"{folder}old/f", b"physics")
    alias(rig, "B", rig.sites["A"].root / folder)
    await audit.register("f", "A", f"{folder}old/f", b"physics")
    with pytest.raises(Duplicate, match="same storage"):
        await audit.register("f", "B", "old/f", b"physics")


async def unmark(rig, *names):
    """As if they had never been open for writing."""
    for name in names:
        (rig.sites[name].root / rig.store(name).marker).rmdir()
    await sql(rig, "UPDATE stores SET marker = NULL, can_write = false WHERE name = ANY($1)", names)
    await rig.db.refresh_grid()


async def test_a_copy_is_no_witness_for_itself_where_neither_name_has_a_marker(rig, audit):
    """An earlier release registered it under both."""
    only_copy = await listed_under_two_names(rig, audit, "")
    await unmark(rig, "A", "B")
    await rig.add_rule("f", "A")
    await rig.evaluate()
    assert await survives_the_reaper(rig, only_copy)


async def test_one_copy_does_not_count_as_two_where_neither_name_has_a_marker(rig, audit):
    await unmark(rig, "A", "B")
    alias(rig, "B", rig.sites["A"].root)
    rig.sites["A"].plant("old/f", b"physics")
    for name in "AB":
        with pytest.raises(UnsupportedOperation, match=f"make the empty folder .*{rig.store(name).next_marker}"):
            await audit.register("f", name, "old/f", b"physics")
    for name in "AB":
        (rig.sites[name].root / rig.store(name).next_marker).mkdir()
    await audit.register("f", "A", "old/f", b"physics")
    with pytest.raises(Duplicate, match="same storage"):
        await audit.register("f", "B", "old/f", b"physics")


async def test_a_store_without_a_marker_serves_copies_and_bears_no_witness(rig):
    await rig.set("upload.keep", "0s")
    await rig.upload("f", "A")
    await rig.add_rule("f", "A")
    await rig.evaluate()
    await unmark(rig, "A")
    async with rig.running(evaluator, mover):
        await rig.until_state(rule := await rig.add_rule("f", "B"))
    await rig.remove_rule(rule)
    await rig.evaluate()
    await reap(rig, "B")
    assert set(rig.on_disk("f")) == {"A", "B"}
    (rig.sites["A"].root / rig.store("A").next_marker).mkdir()
    async with rig.running(verifier, reaper):
        await rig.until_on_disk("f", "A")


async def test_the_same_path_at_a_separate_store_is_a_witness(rig, audit):
    await rig.set("upload.keep", "0s")
    spare, kept = (rig.sites[store].plant("old/f.root", b"physics") for store in "AB")
    for store in "AB":
        await audit.register("f", store, "old/f.root", b"physics")
    await rig.add_rule("f", "B")
    await rig.evaluate()
    async with rig.running(reaper):
        await rig.until_on_disk("f", "B")
    assert kept.exists() and not spare.exists()


@pytest.mark.parametrize("kept", "AB")
async def test_a_store_whose_address_now_leads_to_another_is_no_witness_for_it(rig, audit, kept):
    await rig.set("upload.keep", "0s")
    only_copy, _ = (rig.sites[store].plant("old/f", b"physics") for store in "AB")
    for store in "AB":
        await audit.register("f", store, "old/f", b"physics")
    shutil.rmtree(rig.sites["B"].root)
    rig.sites["B"].root.symlink_to(rig.sites["A"].root)
    await rig.add_rule("f", kept)
    await rig.evaluate()
    assert await survives_the_reaper(rig, only_copy)


async def one_place(rig):
    """Whether A and B count as one, and both are still in use."""
    await rig.db.refresh_grid()
    return rig.store("A").overlaps(rig.store("B")) and not await sql(rig, "SELECT FROM stores WHERE NOT can_delete")


@pytest.mark.parametrize("how", ["new", "switched on again"])
async def test_a_second_name_is_switched_off(rig, how):
    async def switched_off():
        return await sql(rig, "SELECT name FROM stores WHERE can_read AND NOT (can_write OR can_delete)")

    alias(rig, "B", rig.sites["A"].root)
    if how == "new":
        (rig.sites["A"].root / rig.store("B").marker).rmdir()
        await sql(rig, "UPDATE stores SET marker = NULL WHERE name = 'B'")
    async with rig.running(verifier):
        assert await eventually(switched_off, 20) == [("B",)]
        if how == "switched on again":
            await change_store(rig, "B", can_write=True)
            assert await eventually(switched_off, 20) == [("B",)]


@pytest.mark.parametrize("how", ["read-only", "new address"])
async def test_a_second_name_that_lacks_its_own_marker_is_trusted_with_nothing(rig, audit, how):
    if how == "read-only":
        await unmark(rig, "B")
    shutil.rmtree(rig.sites["B"].root)
    rig.sites["B"].root.symlink_to(rig.sites["A"].root)
    await overlaps.Survey(rig.context).step()
    assert await one_place(rig)
    rig.sites["B"].plant("old/f", b"physics")
    with pytest.raises(UnsupportedOperation, match="marker"):
        await audit.register("f", "B", "old/f", b"physics")


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("folder", ["data", "groups/2024/disk", "test/inner"])  # A stand-in's URL ends in /data/.
async def test_a_store_within_another_does_not_share_a_rules_copies_with_it(rig, folder, grouping):
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    await change_store(rig, "C", can_write=False)
    async with rig.running(evaluator, mover):
        await rig.until_state(rule := await rig.add_rule("set", "A|B|C", copies=2, grouping=grouping))
    await change_store(rig, "C", can_write=True)
    alias(rig, "B", rig.sites["A"].root / folder)
    async with rig.running(verifier, evaluator, mover):
        await eventually(partial(one_place, rig), 20)
        with pytest.raises(InsufficientTargetRSEs):
            await rig.add_rule("f", "A|B", copies=2)
        await eventually(lambda: sql(rig, "SELECT FROM locks WHERE store = $1", rig.store("C").id), 20)
        await rig.until_state(rule)
    assert await locked_at(rig, "f") in ("AC", "BC")


async def test_the_search_spares_kestrels_folders_and_ends_in_a_loop_of_links(rig, monkeypatch):
    file = await rig.upload("f", "A")
    (rig.sites["C"].root / "loop").symlink_to(".")
    monkeypatch.setattr(nesting, "BUDGET", 10)
    listed, list_folder = [], rig.context.driver.list_folder
    monkeypatch.setattr(
        rig.context.driver, "list_folder", lambda *at: listed.append((at[0].name, at[1])) or list_folder(*at)
    )
    await nesting.Search(rig.context).step()
    assert [folder for store, folder in listed if store == "A"] == ["", f"{file.scope}/"] and len(listed) <= 13
    assert not await sql(rig, "SELECT FROM stores WHERE NOT can_write")


async def test_the_search_goes_on_where_its_budget_ended_until_it_has_seen_all(rig, monkeypatch):
    monkeypatch.setattr(nesting, "BUDGET", 1)
    monkeypatch.setattr(overlaps, "RETRY", 0)
    alias(rig, "B", rig.sites["A"].root / "groups/2024/disk")
    search = nesting.Search(rig.context)
    for _ in range(6):
        await search.step()
    assert await one_place(rig)
    monkeypatch.setattr(rig.context.driver, "list_folder", lambda *at: pytest.fail(f"{at} is listed again"))
    await search.step()


async def test_the_search_comes_back_to_a_folder_that_was_empty(rig, monkeypatch):
    for module, name in (nesting, "WHOLE_EVERY"), (overlaps, "RETRY"), (overlaps, "EVERY"):
        monkeypatch.setattr(module, name, 0, raising=False)
    monkeypatch.setattr(nesting, "BUDGET", 1)
    (rig.sites["A"].root / "groups").mkdir()
    search = nesting.Search(rig.context)
    for turn in range(10):
        if turn == 3:
            alias(rig, "B", rig.sites["A"].root / "groups/disk")
        await search.step()
    assert await one_place(rig)


@pytest.mark.parametrize("hindrance", ["deep", "unmounted", "failing"])
async def test_the_search_passes_over_nothing(rig, monkeypatch, hindrance):
    monkeypatch.setattr(overlaps, "RETRY", 0)
    await sql(rig, "UPDATE stores SET attributes = '{}'")
    await rig.db.refresh_grid()
    way = "/".join(f"level{n}" for n in range(20 if hindrance == "deep" else 2))
    alias(rig, "B", inner := rig.sites["A"].root / way)
    search, marker, list_folder = (
        nesting.Search(rig.context),
        inner / rig.store("B").marker,
        rig.context.driver.list_folder,
    )

    async def failing(store, folder):
        if folder == "level0/" and hindrance == "failing":
            raise StorageError("its disk is away", store=store.id, kind=Failure.OTHER)
        return await list_folder(store, folder)

    if hindrance == "unmounted":
        marker.rmdir()
    with monkeypatch.context() as patch:
        patch.setattr(rig.context.driver, "list_folder", failing)
        await search.step()
    marker.mkdir(exist_ok=True)
    for _ in range(2):
        await search.step()
    assert await one_place(rig)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k30-deeply-nested-store-counts-twice")
async def test_a_store_that_comes_to_lie_deep_within_another_is_one_place_at_once(rig, monkeypatch):
    monkeypatch.setattr(nesting, "BUDGET", 1)
    alias(rig, "B", rig.sites["A"].root / "groups/2024/disk")
    await nesting.Search(rig.context).step()
    assert await one_place(rig)


async def add_b_afresh(rig):
    """A and B name no site, and are not exclusive."""
    await sql(rig, "DELETE FROM stores WHERE name = 'B'")
    await change_store(rig, "A", exclusive=False, attributes={})
    await rig.db.run(lambda tx: stores.save(tx, {"B": {"url": rig.sites["B"].store.url, "kind": "standin"}}))
    await rig.db.refresh_grid()
    await markers.mark_new_stores(rig.context)
    await rig.db.refresh_grid()
    await rig.upload("f", "A")


async def take_two_copies(rig):
    await rig.db.refresh_grid()
    with suppress(InsufficientTargetRSEs):
        await rig.remove_rule(await rig.add_rule("f", "A|B", copies=2))
        return True
    return False


@pytest.mark.parametrize("within", ["AB", "BA", None])
async def test_two_stores_are_not_two_places_before_the_search_has_ended(rig, monkeypatch, within):
    monkeypatch.setattr(nesting, "BUDGET", 1)
    monkeypatch.setattr(overlaps, "RETRY", 0)
    await add_b_afresh(rig)
    if within:
        alias(rig, within[0], rig.sites[within[1]].root / "groups/2024/disk")
    else:
        (rig.sites["A"].root / "groups/2024/disk").mkdir(parents=True)
    with pytest.raises(InsufficientTargetRSEs, match="B is new, and counts as one place with A"):
        await rig.add_rule("f", "A|B", copies=2)
    await rig.add_rule("f", "B")
    search, taken = nesting.Search(rig.context), []
    for _ in range(10):
        await search.step()
        taken.append(await take_two_copies(rig))
    assert not any(taken[:3]) and any(taken) == taken[-1] == (not within) and not rig.store("B").unsearched


@pytest.mark.parametrize("hindrance", ["A is unmounted", "B is unmounted", "a folder fails", "a find is not saved"])
async def test_a_search_that_was_hindered_tells_nothing_apart(rig, monkeypatch, hindrance):
    async def failing(store, folder, list_folder=rig.context.driver.list_folder):
        if folder == "groups/":
            raise StorageError("its disk is away", store=store.id, kind=Failure.OTHER)
        return await list_folder(store, folder)

    monkeypatch.setattr(overlaps, "RETRY", 0)
    await add_b_afresh(rig)
    alias(rig, "B", inner := rig.sites["A"].root / "groups/2024/disk")
    search = nesting.Search(rig.context)
    if hindrance == "a find is not saved":
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(overlaps.markers, "note_others", lambda *_, **__: 1 / 0)
            await search.step()
        monkeypatch.setattr(nesting, "BUDGET", 1)
    elif hindrance == "a folder fails":
        monkeypatch.setattr(rig.context.driver, "list_folder", failing)
    elif hindrance == "A is unmounted":
        set_fault(rig.sites["A"].state, "unmounted")
    else:
        shutil.rmtree(inner)
    for _ in range(3):
        await search.step()
        assert not await take_two_copies(rig)


async def test_a_new_store_beneath_a_folder_that_is_denied_is_no_second_place(rig, monkeypatch):
    async def denying(store, folder, list_folder=rig.context.driver.list_folder):
        if folder == "groups/":
            raise StorageError("it is private", store=store.id, kind=Failure.DENIED)
        return await list_folder(store, folder)

    monkeypatch.setattr(overlaps, "RETRY", 0)
    await add_b_afresh(rig)
    alias(rig, "B", rig.sites["A"].root / "groups/2024/disk")
    monkeypatch.setattr(rig.context.driver, "list_folder", denying)
    search = nesting.Search(rig.context)
    for _ in range(3):
        await search.step()
        assert not await take_two_copies(rig)


async def test_a_new_store_in_a_folder_that_is_named_as_kestrels_are_is_no_second_place(rig):
    await add_b_afresh(rig)
    alias(rig, "B", rig.sites["A"].root / (await rig.file("f")).scope / "2024/disk")
    await nesting.Search(rig.context).step()
    assert not await take_two_copies(rig) and rig.store("A").overlaps(rig.store("B"))


@pytest.mark.parametrize("private", ["lost+found", "groups"])
async def test_a_denied_folder_keeps_the_doubt_only_while_it_could_hold_a_store(rig, monkeypatch, private):
    async def denying(store, folder, list_folder=rig.context.driver.list_folder):
        if folder == f"{private}/":
            raise StorageError("it is private", store=store.id, kind=Failure.DENIED)
        return await list_folder(store, folder)

    monkeypatch.setattr(overlaps, "RETRY", 0)
    await add_b_afresh(rig)
    (rig.sites["A"].root / private).mkdir()
    with monkeypatch.context() as patch:
        patch.setattr(rig.context.driver, "list_folder", denying)
        await (search := nesting.Search(rig.context)).step()
    assert await take_two_copies(rig) == (private == "lost+found")
    await search.step()
    assert await take_two_copies(rig)


@pytest.mark.parametrize("word", [{"exclusive": True}, "site"])
async def test_the_operators_word_ends_the_doubt_for_good(rig, word):
    await add_b_afresh(rig)
    for name in "AB":
        assert not await take_two_copies(rig)
        await change_store(rig, name, **{"attributes": {"site": name}} if word == "site" else word)
    assert await take_two_copies(rig)
    await change_store(rig, "A", exclusive=False, attributes={})
    assert await take_two_copies(rig)


async def test_a_second_name_is_read_and_can_be_drained(rig, audit):
    await rig.upload("theirs", "A", b"old door")
    await rig.upload("f", "B")
    for name, store in ("theirs", "A"), ("f", "B"):
        await rig.add_rule(name, f"{store}|C")
    alias(rig, "B", rig.sites["A"].root)
    survey = overlaps.Survey(rig.context)

    async def switches():
        await survey.step()
        await rig.db.refresh_grid()
        return [(one.can_read, one.can_write, one.can_delete) for one in map(rig.store, "AB")]

    assert await switches() == [(True, True, True), (True, False, False)]
    await change_store(rig, "B", can_delete=True)
    assert (await switches())[1] == (True, False, False)
    await grid_changes.make(rig.db, lambda tx: draining.start(tx, "B", "C", move_rules=False, dead=False))
    await change_store(rig, "B", can_delete=True)
    assert (await switches())[1] == (True, False, True)
    await audit.twice("B")

    async def emptied():
        return [one.store for one in (await rig.file("f")).replicas] == [rig.store("C").id]

    async with rig.running():
        await eventually(emptied)
    assert [path.read_bytes() for path in rglob_at(rig.sites["A"].root, "theirs.*")] == [b"old door"]
    assert rig.on_disk("f").keys() == {"C"}


async def test_two_surveys_that_disagree_leave_one_name_in_use(rig):
    first, second = rig.store("A"), rig.store("B")
    await rig.db.run(lambda tx: stores.switch_off_twins(tx, [(second, first)]))
    await rig.db.run(lambda tx: stores.switch_off_twins(tx, [(first, second)]))
    assert await sql(rig, "SELECT name FROM stores WHERE NOT can_write") == [("B",)]


async def test_only_a_store_that_was_down_is_looked_at_again(rig, monkeypatch):
    monkeypatch.setattr(overlaps, "RETRY", 0)
    listed, list_folder = [], rig.context.driver.list_folder
    monkeypatch.setattr(rig.context.driver, "list_folder", lambda *at: listed.append(at[0].name) or list_folder(*at))
    survey = overlaps.Survey(rig.context)

    async def step():
        listed.clear()
        await rig.db.refresh_grid()
        await survey.step()
        return sorted(listed)

    alias(rig, "B", rig.sites["A"].root)
    await rig.db.run(lambda tx: health.trip(tx, rig.store("B").id, Direction.BOTH, "it is down"))
    assert [await step(), await step()] == [["A", "C"], []]
    await rig.db.run(lambda tx: health.reset(tx, rig.store("B").id, Direction.BOTH))
    assert [await step(), await step(), await step()] == [["B"], ["A", "B", "C"], []]
    assert await sql(rig, "SELECT name FROM stores WHERE NOT can_write") == [("B",)]


async def test_a_marker_that_was_copied_with_its_data_switches_no_store_off(rig):
    for one, other in ("AB", "BA"):
        (rig.sites[one].root / "backups" / rig.store(other).marker).mkdir(parents=True)
    await nesting.Search(rig.context).step()
    assert await one_place(rig)
    set_fault(rig.sites["A"].state, "unmounted")
    shutil.rmtree(rig.sites["B"].root / "backups")
    await overlaps.Survey(rig.context).step()
    assert await one_place(rig)
    set_fault(rig.sites["A"].state, "ok")
    shutil.rmtree(rig.sites["A"].root / "backups")
    await overlaps.Survey(rig.context).step()
    assert not await one_place(rig)


async def test_a_second_name_is_one_place_though_its_door_shows_no_new_folder(rig):
    """It answers from a cached listing, so to a survey it is the same as a copy."""
    shutil.copytree(rig.sites["A"].root, rig.sites["B"].root, dirs_exist_ok=True)
    await overlaps.Survey(rig.context).step()
    assert await one_place(rig)


@pytest.mark.parametrize("order", ["AB", "BA"])
async def test_a_marker_that_shows_at_only_one_of_two_doors_makes_their_files_one(rig, order):
    (rig.sites["B"].root / rig.store("A").marker).mkdir()
    assert await overlaps.one_copy(rig.context.driver, *((rig.store(name), "old/f") for name in order))


@pytest.mark.parametrize("accepted", ["A", "B", "AB"])
async def test_a_second_name_is_found_once_wiped_storage_has_been_accepted(rig, accepted):
    survey = overlaps.Survey(rig.context)
    alias(rig, "B", rig.sites["A"].root)
    for marker in list(rig.sites["A"].root.iterdir()):
        marker.rmdir()
    await survey.step()
    for name in accepted:
        await rig.db.run(partial(lost_files.accept_as_it_is, store=rig.store(name)))
    for step in (survey.step, partial(markers.mark_new_stores, rig.context), survey.step):
        await rig.db.refresh_grid()
        await step()
    off = await sql(rig, "SELECT name FROM stores WHERE NOT can_write")
    assert off == [("B",)] if accepted == "AB" else await one_place(rig)
