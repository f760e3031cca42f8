"""A real XRootD cluster, one of whose data servers Kestrel has not marked."""

import asyncio
import shutil
from dataclasses import replace
from unittest.mock import AsyncMock

import pytest

from kestrel.launcher import unprivileged
from kestrel.launcher.certificates import Authority
from kestrel.model.names import replica_path
from kestrel.storage.errors import OffMarker, StorageError
from kestrel.storage.markers import new_marker
from tests.support.cluster import wait_until
from tests.support.xrootd import running_xrootd_cluster

pytestmark = pytest.mark.slow

CLUSTER = {"grid": '[stores.HOME]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'}


@pytest.fixture(scope="module")
def running(issuer, tmp_path_factory):
    with running_xrootd_cluster(tmp_path_factory.mktemp("nodes"), issuer.url, issuer.identity, 3, lookup=1) as servers:
        yield servers


@pytest.fixture
def sites(running):
    for server in running:
        shutil.rmtree(server.site.root, ignore_errors=True)
        server.site.root.mkdir()
        unprivileged.hand_over(server.site.root)
    return [server.site for server in running]


def marked(sites, marker):
    return [(site.root / marker).is_dir() for site in sites]


async def mark_first(driver, store):
    return await driver.mark_first(store, await driver.servers(store))


async def with_one_unmarked(driver, sites):
    """The first server is as if it had joined since."""
    roll = await mark_first(driver, sites[0].store)
    (sites[0].root / roll.marker).rmdir()
    store = replace(sites[0].store, marker=roll.marker)
    return replace(store, marked_at=(await driver.call_roll(store)).shown)


@pytest.mark.parametrize("sign", ["it lacks the root folder", "the others have files"])
async def test_a_server_that_may_lack_its_mount_when_its_store_is_added_gets_no_marker(driver, sites, sign):
    if sign == "it lacks the root folder":
        sites[0].root.rmdir()
    else:
        sites[0].plant("dumps/dump", b"")
        for site in sites[1:]:
            site.plant("old/file", b"physics")
    roll = await mark_first(driver, sites[0].store)
    assert marked(sites, roll.marker) == [False, True, True] and (len(roll.shown), len(roll.lacking)) == (2, 1)


async def test_a_server_that_refuses_the_marker_does_not_keep_it_from_the_others(driver, sites):
    sites[1].root.chmod(0o555)
    roll = await mark_first(driver, sites[0].store)
    assert marked(sites, roll.marker) == [True, False, True] and len(roll.lacking) == 1


async def test_a_cluster_of_the_last_release_gets_no_more_markers(driver, sites):
    """The file may lie on a bare mount point, or on a sound disk. So it neither passes nor counts as missing."""
    store = replace(sites[0].store, marker=".kestrel-0123456789abcdef")
    (sites[0].root / store.marker).mkdir()
    sites[1].plant(path := replica_path("demo", "unmarked", 1, 1), b"physics")
    roll = await mark_first(driver, store)
    assert roll.marker == store.marker and marked(sites, store.marker) == [True, False, False]
    assert (len(roll.shown), len(roll.lacking)) == (1, 2)
    with pytest.raises(OffMarker):
        await driver.require_own_mount(store := replace(store, marked_at=roll.shown), path)
    (sites[1].root / store.marker).mkdir()
    await driver.require_own_mount(store, path)


async def test_the_site_is_told_what_to_do_if_only_an_empty_server_could_take_the_marker(driver, sites):
    sites[0].plant("old/file", b"physics")
    sites[0].root.chmod(0o555)
    with pytest.raises(StorageError, match="put any file in the store's folder at https"):
        await mark_first(driver, sites[0].store)
    assert not any(sites[1].root.iterdir())
    sites[1].plant("README", b"")
    assert marked(sites, (await mark_first(driver, sites[0].store)).marker) == [False, True, False]


async def test_a_marker_that_the_redirector_has_not_heard_of_shows_the_mount(driver, sites):
    store = replace(sites[0].store, marker=new_marker())
    with pytest.raises(StorageError, match="lacks its marker"):
        await driver.require_mount(store)
    for site in sites:
        (site.root / store.marker).mkdir()
    assert not await driver.has_folder(store, store.marker)
    await driver.require_mount(store)


async def test_a_redirector_that_holds_requests_for_the_marker_does_not_hide_the_mount(driver, sites, monkeypatch):
    store = replace(sites[0].store, marker=(await mark_first(driver, sites[0].store)).marker)
    monkeypatch.setattr(driver, "has_folder", lambda *_: asyncio.Event().wait())
    assert await asyncio.wait_for(driver.has_marker(store), 20)


async def test_only_the_sites_own_files_pass_at_a_server_that_was_never_marked(driver, sites):
    store = await with_one_unmarked(driver, sites)
    sites[0].plant(ours := replica_path("demo", "ours", 2, 1), b"physics")
    sites[0].plant("old/theirs", b"physics")
    await driver.require_own_mount(store, "old/theirs")
    with pytest.raises(StorageError, match="is new or has lost its mount"):
        await driver.require_own_mount(store, ours)


async def test_a_marked_server_is_asked_though_the_redirector_no_longer_names_it(driver, sites, monkeypatch):
    """As one that is full or read-only, once it has lost the store's folder. A former folder is not asked for."""
    roll = await mark_first(driver, sites[0].store)
    former = [url.replace(roll.marker, f"former/{roll.marker}") for url in roll.shown]
    store = replace(sites[0].store, marker=roll.marker, marked_at=roll.shown + former)
    for site in sites[1:]:
        shutil.rmtree(site.root)
    monkeypatch.setattr(driver.server_markers, "servers", AsyncMock(return_value=set()))
    roll = await driver.call_roll(store)
    assert (len(roll.shown), len(roll.lacking)) == (1, 2)


async def test_a_server_that_answers_with_an_error_for_its_marker_lacks_it(driver, sites):
    roll = await mark_first(driver, sites[0].store)
    store = replace(sites[0].store, marker=roll.marker, marked_at=roll.shown)
    (marker := sites[0].root / roll.marker).rmdir()
    marker.symlink_to(marker.name)  # It cannot be looked up, as on a failing disk.
    roll = await driver.call_roll(store)
    assert (len(roll.shown), len(replace(store, unmarked=roll.lacking).lost_markers)) == (2, 1)


async def test_a_server_that_alone_denies_access_to_its_marker_lacks_it(driver, sites):
    roll = await mark_first(driver, sites[0].store)
    store = replace(sites[0].store, marker=roll.marker, marked_at=roll.shown)
    sites[0].root.chmod(0)  # As sites guard a bare mount point.
    try:
        roll = await driver.call_roll(store)
    finally:
        sites[0].root.chmod(0o755)
    assert (len(roll.shown), len(replace(store, unmarked=roll.lacking).lost_markers)) == (2, 1)


async def test_no_write_goes_to_a_server_that_lost_its_marker_after_it_was_chosen(driver, sites):
    async def physics():
        yield b"physics"

    store = await with_one_unmarked(driver, sites)
    (sites[1].root / store.marker).rmdir()
    for number in range(6):
        await driver.put(store, f"put/{number}", 7, physics)
        await driver.copy(store, f"put/{number}", store, f"copied/{number}")
    assert len({(await driver.place_for_upload(store)).url for _ in range(20)}) == 1
    assert [len(list(site.root.rglob("[0-9]"))) for site in sites] == [0, 0, 12] and not any(sites[0].root.iterdir())


def test_a_server_that_joins_takes_files_only_once_the_site_has_marked_it(cluster, tmp_path):
    def send(dataset):
        (folder := tmp_path / dataset).mkdir()
        for number in range(20):
            (folder / f"{dataset}-{number}").write_text(str(number))
        cluster.cli("upload", folder, "--to", "HOME", "--dataset", f"demo:{dataset}")
        cluster.cli("rule", "add", f"demo:{dataset}", "--where", "CLUSTER", "--wait", timeout=300)
        return list(new.site.root.glob("demo/*/*"))

    def complaints():
        return [one for one in cluster.json("status", check=False)["problems"] if one["kind"] == "server_unmarked"]

    def is_reported():
        cluster.kill("verifier")  # The next one calls the roll at once.
        return wait_until(complaints, 120, every=1)

    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(tmp_path / "tls")
    with running_xrootd_cluster(tmp_path / "xrootd", cluster.url, identity, lookup=1) as (old, new):
        new.stop()
        cluster.cli("store", "add", "CLUSTER", "--url", old.site.store.url, "--kind", "xrootd-cluster")
        cluster.cli("store", "test", "CLUSTER", timeout=300)  # It need not wait for the verifier to make the marker.
        [marker] = [row["marker"] for row in cluster.sql("SELECT marker FROM stores WHERE name = 'CLUSTER'")]
        new.start()
        assert not send("before") and marker in is_reported()[0]["cases"][0]["detail"]
        (new.site.root / marker).mkdir()
        turns = iter(range(1000))
        wait_until(lambda: send(f"after{next(turns)}"), 120)
