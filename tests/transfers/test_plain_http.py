"""No byte travels without TLS unless the operator has said so."""

import asyncio
import io
import re
import time
from types import SimpleNamespace

import pytest
import requests

from kestrel.api.reads.sources import signed_for_reading
from kestrel.api.routes.copies.signposts import find_source
from kestrel.catalogue.grid import stores
from kestrel.client.stores import PATIENT, StoreFailure, Stores
from kestrel.decisions.stores import store_habits
from kestrel.model.errors import ServiceUnavailable, UnsupportedOperation
from kestrel.storage import signposts
from kestrel.storage.errors import StorageError
from kestrel.verification import plain_redirects
from kestrel.verification.looks import Looks
from tests.support.standins import speaking


async def test_a_redirect_to_plain_http_is_neither_followed_nor_taken_for_a_loss(start, monkeypatch):
    rig = await start(A=speaking("eos"))
    file, looks = await rig.upload("f", "A"), Looks(rig.context)
    await rig.set("verify.patience", "0s")
    monkeypatch.setattr(store_habits, "LOOPBACK", re.compile("no host"), raising=False)
    with pytest.raises(StorageError, match="without TLS"):
        await looks.reading(file, *file.available)
    await rig.change("A", attributes={"without_tls": "true"})
    assert await looks.reading(file, *file.available) is None


async def test_the_client_follows_it_only_if_it_is_told_so(start):
    rig = await start(A=speaking("eos"))
    file, client = await rig.upload("f", "A"), Stores(rig.config.ca_file)
    url = rig.context.driver.sign(rig.store("A"), "read", file.path(*file.available), time.time() + 600)
    with pytest.raises(StoreFailure, match="without TLS") as refusal:
        await asyncio.to_thread(client.get, url, io.BytesIO(), file.bytes, int, PATIENT)
    assert not refusal.value.passing
    client.allow_plain(url)
    assert (await asyncio.to_thread(client.get, url, io.BytesIO(), file.bytes, int, PATIENT)).size == file.bytes


async def test_no_store_is_told_to_pull_from_one_that_redirects_to_plain_http(start, monkeypatch):
    rig = await start(A=speaking("eos"))
    file = await rig.upload("f", "A")
    monkeypatch.setattr(store_habits, "LOOPBACK", re.compile("no host"))
    with pytest.raises(StorageError, match="without TLS"):
        await rig.context.driver.copy(rig.store("A"), file.path(*file.available), rig.store("B"), "t/copy")
    assert not rig.files_at("B")
    await rig.change("A", attributes={"without_tls": "true"})
    await rig.context.driver.copy(rig.store("A"), file.path(*file.available), rig.store("B"), "t/copy")
    assert rig.files_at("B")


@pytest.mark.parametrize("source", ["A", "B"])
async def test_no_copy_succeeds_at_a_store_that_nobody_may_read(start, monkeypatch, source):
    """One within the store is how a large witness is read."""
    rig = await start(A=speaking("eos"))
    file = await rig.upload("f", source)
    monkeypatch.setattr(store_habits, "LOOPBACK", re.compile("no host"))
    with pytest.raises(StorageError, match="without TLS") as failure:
        await rig.context.driver.copy(rig.store(source), file.path(*file.available), rig.store("A"), "t/copy")
    assert failure.value.store == rig.store("A").id


async def read_as_rucios_client_would(rig, file):
    """The scheme by which the bytes came, or the API's refusal."""
    await rig.db.refresh_grid()
    call = SimpleNamespace(context=rig.context, grid=rig.db.grid, request=SimpleNamespace(method="GET", header={}.get))
    call.stand_aside = lambda: None
    url = signed_for_reading(call, rig.store("A"), file.path(*file.available), 600)
    if signposts.ROUTE in url:
        return (await find_source(call, url.rpartition("/")[2])).status
    return (await asyncio.to_thread(requests.get, url, verify=rig.config.ca_file, timeout=60)).url.partition(":")[0]


@pytest.mark.parametrize("met_by", ["a check", "the watch"])
async def test_no_url_is_signed_at_a_store_that_was_seen_to_redirect_so(start, monkeypatch, met_by):
    rig = await start(A=speaking("eos"))
    file = await rig.upload("f", "A")
    monkeypatch.setattr(store_habits, "LOOPBACK", re.compile("no host"))
    if met_by == "a check":
        with pytest.raises(StorageError, match="without TLS"):
            await Looks(rig.context).reading(file, *file.available)
    else:
        await plain_redirects.Watch(rig.context).step()
    with pytest.raises(ServiceUnavailable, match="without TLS"):
        await read_as_rucios_client_would(rig, file)
    with pytest.raises(UnsupportedOperation, match="not open for writing"):
        await rig.start_upload("g", "A", b"more")
    await rig.change("A", attributes={"without_tls": "true"})
    assert await read_as_rucios_client_would(rig, file) == "http"


@pytest.mark.parametrize("shown_by", ["its test", "an hour of readings"])
async def test_a_store_that_is_mended_is_read_through_the_api_until_that_is_shown(start, monkeypatch, shown_by):
    rig = await start(A={})
    file, watch = await rig.upload("f", "A"), plain_redirects.Watch(rig.context)
    await plain_redirects.note(rig.context, rig.store("A"))
    await rig.db.refresh_grid()
    await watch.step()
    assert await read_as_rucios_client_would(rig, file) == 200
    if shown_by == "its test":
        await rig.db.run(lambda tx: stores.note_test(tx, rig.store("A"), None))
    else:
        monkeypatch.setattr(plain_redirects, "MENDED_AFTER", 0)
        await watch.step()
    assert await read_as_rucios_client_would(rig, file) == "https"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="token-and-bytes-without-tls")
async def test_a_program_that_follows_any_redirect_reads_over_tls(start, monkeypatch):
    """Before Kestrel has met the redirect itself."""
    rig = await start(A=speaking("eos"))
    file = await rig.upload("f", "A")
    monkeypatch.setattr(store_habits, "LOOPBACK", re.compile("no host"))
    url = rig.context.driver.sign(rig.store("A"), "read", file.path(*file.available), time.time() + 600)
    answer = await asyncio.to_thread(requests.get, url, verify=rig.config.ca_file, timeout=60)
    assert answer.url.startswith("https://")
