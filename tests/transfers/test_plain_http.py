"""No byte travels without TLS unless the operator has said so."""

import asyncio
import io
import re
import time

import pytest
import requests

from kestrel.client.stores import PATIENT, StoreFailure, Stores
from kestrel.decisions import store_habits
from kestrel.storage.errors import StorageError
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
    file, stores = await rig.upload("f", "A"), Stores(rig.config.ca_file)
    url = rig.context.driver.sign(rig.store("A"), "read", file.path(*file.available), time.time() + 600)
    with pytest.raises(StoreFailure, match="without TLS") as refusal:
        await asyncio.to_thread(stores.get, url, io.BytesIO(), file.bytes, int, PATIENT)
    assert not refusal.value.passing
    stores.allow_plain(url)
    assert (await asyncio.to_thread(stores.get, url, io.BytesIO(), file.bytes, int, PATIENT)).size == file.bytes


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="token-and-bytes-without-tls")
async def test_a_program_that_follows_any_redirect_reads_over_tls(start, monkeypatch):
    rig = await start(A=speaking("eos"))
    file = await rig.upload("f", "A")
    monkeypatch.setattr(store_habits, "LOOPBACK", re.compile("no host"))
    url = rig.context.driver.sign(rig.store("A"), "read", file.path(*file.available), time.time() + 600)
    answer = await asyncio.to_thread(requests.get, url, verify=rig.config.ca_file, timeout=60)
    assert answer.url.startswith("https://")
