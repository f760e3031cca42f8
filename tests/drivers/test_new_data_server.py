"""A real XRootD cluster, one of whose data servers Kestrel has no marker."""

import asyncio
import secrets
import shutil
from dataclasses import replace
from unittest.mock import AsyncMock, Mock, patch

import pytest

from kestrel.launcher.planning.certificates import Authority
from kestrel.launcher.processes import unprivileged
from kestrel.model.markers import notice_for
from kestrel.model.names import replica_path
from kestrel.model.stores import StoreKind
from kestrel.runner.successors import Successors
from kestrel.storage.errors import OffMarker, StorageError
from tests.support.cluster import wait_until
from tests.support.xrootd import make_marker, running_xrootd_cluster, wait_for_marker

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


def new_marker():
    return f".kestrel-{secrets.token_hex(8)}"


async def marked_by_site(driver, sites):
    """Returns the roll of the store, whose marker these servers have got."""
    marker = new_marker()
    for site in sites:
        make_marker(site, marker)
    return await driver.call_roll(replace(sites[0].store, marker=marker))


async def with_one_unmarked(driver, sites):
    """The first server is as if it had joined since."""
    roll = await marked_by_site(driver, sites)
    (sites[0].root / roll.marker).rmdir()
    store = replace(sites[0].store, marker=roll.marker)
    return replace(store, marked_at=(await driver.call_roll(store)).shown)


async def test_a_file_beside_no_marker_neither_passes_nor_counts_as_missing(driver, sites):
    """It may lie on a bare mount point, or on a sound disk."""
    store = replace(sites[0].store, marker=".kestrel-0123456789abcdef")
    (sites[0].root / store.marker).mkdir()
    sites[1].plant(path := replica_path("demo", "unmarked", 1, 1), b"physics")
    roll = await driver.call_roll(store)
    assert (len(roll.shown), len(roll.lacking)) == (1, 2)
    with pytest.raises(OffMarker):
        await driver.require_own_mount(store := replace(store, marked_at=roll.shown), path)
    (sites[1].root / store.marker).mkdir()
    await driver.require_own_mount(store, path)


async def test_a_marker_that_the_redirector_has_not_heard_of_shows_the_mount(driver, sites):
    store = replace(sites[0].store, marker=new_marker())
    with pytest.raises(StorageError, match="lacks its marker"):
        await driver.require_mount(store)
    for site in sites:
        (site.root / store.marker).mkdir()
    assert not await driver.has_folder(store, store.marker)
    await driver.require_mount(store)


async def test_a_redirector_that_holds_requests_for_the_marker_does_not_hide_the_mount(driver, sites, monkeypatch):
    store = replace(sites[0].store, marker=(await marked_by_site(driver, sites)).marker)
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
    roll = await marked_by_site(driver, sites)
    former = [url.replace(roll.marker, f"former/{roll.marker}") for url in roll.shown]
    store = replace(sites[0].store, marker=roll.marker, marked_at=roll.shown + former)
    for site in sites[1:]:
        shutil.rmtree(site.root)
    monkeypatch.setattr(driver.server_markers, "servers", AsyncMock(return_value=set()))
    roll = await driver.call_roll(store)
    assert (len(roll.shown), len(roll.lacking)) == (1, 2)


async def test_a_server_that_answers_with_an_error_for_its_marker_lacks_it(driver, sites):
    roll = await marked_by_site(driver, sites)
    store = replace(sites[0].store, marker=roll.marker, marked_at=roll.shown)
    (marker := sites[0].root / roll.marker).rmdir()
    marker.symlink_to(marker.name)  # It cannot be looked up, as on a failing disk.
    roll = await driver.call_roll(store)
    assert (len(roll.shown), len(replace(store, unmarked=roll.lacking).lost_markers)) == (2, 1)


async def test_a_server_that_alone_denies_access_to_its_marker_lacks_it(driver, sites):
    roll = await marked_by_site(driver, sites)
    store = replace(sites[0].store, marker=roll.marker, marked_at=roll.shown)
    sites[0].root.chmod(0)  # As sites guard a bare mount point.
    try:
        roll = await driver.call_roll(store)
    finally:
        sites[0].root.chmod(0o755)
    assert (len(roll.shown), len(replace(store, unmarked=roll.lacking).lost_markers)) == (2, 1)


async def test_a_marker_is_renewed_only_beside_the_former_one(driver, sites):
    former = await with_one_unmarked(driver, sites)
    store = replace(former, marker=new_marker())
    with pytest.raises(StorageError, match="still there"):
        await driver.remove_marker(store, former.marker)
    await driver.pass_marker_on(store, former.marker, store.marker)
    await driver.remove_marker(store, former.marker)
    assert marked(sites, store.marker) == [False, True, True] and not any(marked(sites, former.marker))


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
        wait_for_marker(cluster, [old])
        cluster.cli("store", "test", "CLUSTER", timeout=300)
        [marker] = [row["marker"] for row in cluster.sql("SELECT marker FROM stores WHERE name = 'CLUSTER'")]
        new.start()
        assert not send("before") and marker in is_reported()[0]["cases"][0]["detail"]
        (new.site.root / marker).mkdir()
        turns = iter(range(1000))
        wait_until(lambda: send(f"after{next(turns)}"), 120)


def test_a_data_server_that_is_first_seen_without_its_mount_takes_no_files(cluster, tmp_path):
    def asked_for():
        problems = cluster.json("status", check=False)["problems"]
        return [case["detail"] for one in problems if one["kind"] == "store_unmarked" for case in one["cases"]]

    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(tmp_path / "tls")
    with running_xrootd_cluster(tmp_path / "xrootd", cluster.url, identity, lookup=1) as (bare, sound):
        cluster.cli("store", "add", "NEW", "--url", bare.site.store.url, "--kind", "xrootd-cluster")
        cluster.cli("store", "set", "NEW", "--settling", "0s")
        [row] = cluster.sql("SELECT next_marker FROM stores WHERE name = 'NEW'")
        tried = cluster.cli("store", "test", "NEW", check=False, timeout=300)
        assert tried.returncode and row["next_marker"] in tried.stdout
        assert row["next_marker"] in wait_until(asked_for)[0]
        (folder := tmp_path / "files").mkdir()
        for number in range(20):
            (folder / f"new-{number}").write_text(str(number))
        cluster.cli("upload", folder, "--to", "HOME", "--dataset", "demo:new")
        rule = cluster.client.add_rule("demo:new", where="NEW")
        wait_until(lambda: cluster.sql("SELECT FROM tasks WHERE error LIKE '%has no marker yet%'"), 120)
        assert not any(bare.site.root.iterdir()) and not any(sound.site.root.iterdir())
        make_marker(sound.site, row["next_marker"])
        wait_until(lambda: cluster.client.rule(rule.id).state == "OK", 300)
        assert not any(bare.site.root.iterdir()) and not asked_for()


async def test_a_successors_notice_is_found_though_the_redirector_was_asked_before(driver, sites):
    roll = await marked_by_site(driver, sites)
    store = replace(sites[0].store, marker=roll.marker, marked_at=roll.shown, kind=StoreKind.XROOTD_CLUSTER)
    db = Mock(grid=Mock(stores={store.id: store}))
    with patch("kestrel.runner.successors.grid_changes.note", AsyncMock()):
        await Successors(db, driver).require_none(store, float("inf"))
        assert not await driver.has_folder(store, notice_for(roll.marker))
        await driver.pass_marker_on(store, roll.marker, notice_for(roll.marker))
        with pytest.raises(StorageError, match="has claimed the stores"):
            await Successors(db, driver).require_none(store, float("inf"))
