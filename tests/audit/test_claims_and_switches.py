"""A cluster relies on a store only once its notice lies there, and deletes there on that store's word alone."""

import time
from functools import partial
from itertools import product

import pytest

from kestrel.catalogue.erasure import restore
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.markers import notice_for
from kestrel.standin.faults import set_fault
from kestrel.storage.errors import Failure
from kestrel.verification.markers import Renewal
from tests.audit.test_renewed_markers import refuse_folders, refuses_to_delete, renew, replaced, steps
from tests.support.rule_steps import change_store, sql

SWITCHES = ("can_read", "can_write", "can_delete")
OPEN = dict.fromkeys(SWITCHES, True)
any_switches = pytest.mark.parametrize(
    "switches", [dict(zip(SWITCHES, one, strict=True)) for one in product((True, False), repeat=3)], ids=str
)


async def as_restored(rig):
    """Returns a function that names the stores at which the backup's cluster would find a notice."""
    notices = {name: rig.sites[name].root / notice_for(rig.store(name).marker) for name in "AB"}
    await rig.db.run(restore.outwait_old_tokens)
    await renew(rig)
    return lambda: "".join(name for name, notice in notices.items() if notice.is_dir())


async def take_file(rig, renewal, store):
    if renewal.owes_notice(rig.store(store)):
        await renewal.require_notice(rig.store(store))


@any_switches
@pytest.mark.parametrize("reopened", [False, True])
async def test_no_new_file_is_taken_before_the_notice_lies_at_its_store(rig, switches, reopened):
    for name in "AB":
        await change_store(rig, name, **switches)
    noticed = await as_restored(rig)
    if reopened:
        await change_store(rig, "A", **OPEN)
    await steps(rig, Renewal(rig.context))
    assert not noticed()
    await take_file(rig, Renewal(rig.context), "A")
    assert "A" in noticed()
    await steps(rig, Renewal(rig.context))
    assert noticed() == "AB"


@any_switches
async def test_the_old_cluster_stops_at_a_store_that_it_has_opened_though_it_reaches_no_other(rig, switches):
    async with replaced(rig):
        for name in rig.sites.sites:
            await change_store(rig, name, **switches)
    for name in set(rig.sites.sites) - {"A"}:
        set_fault(rig.sites[name].state, "down")
    await refuses_to_delete(rig, "A")


async def test_no_past_closing_makes_a_deletion_wait_for_another_store(rig):
    for can_write, name in product((False, True), rig.sites.sites):
        await change_store(rig, name, can_write=can_write)
    gone = rig.sites["A"].plant("new/f", b"physics")
    set_fault(rig.sites["B"].state, "down")
    await rig.context.driver.delete(rig.store("A"), "new/f", time.time() + 60)
    assert not gone.exists()


async def test_a_read_only_store_takes_registrations_and_no_upload_until_it_can_be_claimed(rig, monkeypatch):
    await change_store(rig, "A", can_write=False, can_delete=False)
    noticed, take = await as_restored(rig), partial(take_file, rig, Renewal(rig.context), "A")
    with monkeypatch.context() as patch:
        refuse_folders(patch, "A")
        await take()
        assert noticed() == "B" and rig.store("A").bears_witness
        await change_store(rig, "A", **OPEN)
        with pytest.raises(ServiceUnavailable):
            await take()
    await take()
    assert noticed() == "AB" and not rig.store("A").bears_witness


@pytest.mark.parametrize("kind", [Failure.FULL, Failure.TIMEOUT, Failure.BUSY, Failure.UNREACHABLE])
async def test_a_closed_store_that_merely_fails_is_not_taken_for_read_only(rig, monkeypatch, kind):
    await change_store(rig, "A", can_write=False)
    await as_restored(rig)
    refuse_folders(monkeypatch, "A", kind)
    with pytest.raises(ServiceUnavailable):
        await take_file(rig, Renewal(rig.context), "A")


@pytest.mark.parametrize("restored", [False, True])
async def test_a_store_that_is_added_closed_is_claimed_only_by_a_restored_cluster(rig, restored):
    store, root = rig.store("A"), rig.sites["A"].root
    if restored:
        await rig.db.run(restore.outwait_old_tokens)
    await sql(rig, "UPDATE stores SET marker = NULL, can_write = false WHERE name = 'A'")
    await rig.db.refresh_grid()
    (root / store.next_marker).mkdir()
    await rig.context.new_markers(rig.context.driver, rig.store("A"))
    assert (root / notice_for(store.marker)).is_dir() == restored


@pytest.mark.parametrize("kind", [Failure.FULL, Failure.OTHER, Failure.DENIED])
async def test_a_store_that_refuses_its_notice_takes_no_file_until_another_has_one(rig, monkeypatch, kind):
    await change_store(rig, "A", can_write=False, can_delete=False)
    noticed, take = await as_restored(rig), partial(take_file, rig, Renewal(rig.context), "A")
    refuse_folders(monkeypatch, "A", kind)
    for name in set(rig.sites.sites) - {"A"}:
        set_fault(rig.sites[name].state, "down")
    for _ in range(2):
        with pytest.raises(ServiceUnavailable):
            await take()
    set_fault(rig.sites["B"].state, "ok")
    await take()
    assert noticed() == "B"
