"""A reader at a site proves large files with no copy, and is believed only as far as it has earned."""

import hashlib
import os
import zlib
from contextlib import AsyncExitStack
from dataclasses import replace

import msgspec
import pytest

from kestrel.daemons import reader, reaper, verifier
from kestrel.launcher.planning.certificates import Authority
from kestrel.launcher.processes.ports import free_ports
from kestrel.model.errors import InvalidObject
from kestrel.model.files import ReplicaState
from kestrel.model.readers import Order, ReaderConfig
from kestrel.model.tasks import Later
from kestrel.net.client import Http
from kestrel.net.wire import HttpError, Message
from kestrel.runner import readers
from kestrel.storage.driver import Sums
from kestrel.storage.errors import StorageError
from kestrel.verification import reader_trials
from kestrel.verification.md5s import OTHER_MD5, Md5s
from kestrel.verification.reader_trials import ReaderTrials
from tests.audit.test_lone_witness import rot
from tests.support.standins import speaking
from tests.support.trust import Doubts
from tests.transfers.test_witnesses import TAPE, noting

LARGE = os.urandom(3000)
SUMS = Sums(len(LARGE), zlib.adler32(LARGE))


class Site:
    """A reader of B, in the test's own process."""

    def __init__(self, rig, folder, stack):
        self.rig, self._stack, self.orders = rig, stack, []
        self.tls = tls = Authority(folder / "authority").issue(folder / "reader")
        self.files = {"tls_cert": str(tls.cert_file), "tls_key": str(tls.key_file)}
        rig.context.config = replace(rig.config, **self.files)

    async def start(self, *names):
        ca, [port] = str(self.tls.ca_file), free_ports(1)
        urls = " ".join(self.rig.store(name).url for name in names)
        config = ReaderConfig(urls, ca, **self.files, ca_file=ca, listen=f"127.0.0.1:{port}")
        self.reader, self.server = await reader.listening(config)
        self._stack.push_async_callback(self.reader.http.close)
        self._stack.push_async_callback(self.stop, self.server)
        self.url, find = f"https://127.0.0.1:{port}", self.reader._find
        self.reader._find = lambda order: self.orders.append(order) or find(order)
        for name in names:
            await self.rig.change(name, readers=[*self.rig.store(name).readers, self.url])

    async def stop(self, server):
        if server.listener:
            await server.close()
            server.listener = None

    async def trial(self, trials=None):
        for _ in range(2):  # A store that takes no trial goes by the others'.
            await (trials or ReaderTrials(self.rig.context)).step()
            await self.rig.db.refresh_grid()
        self.orders.clear()

    async def reap(self, file):
        await reaper.Reaper(self.rig.context).reap(Doubts(self.rig).task("reap", "A", file), file.id)

    async def spare(self, name="f"):
        return await Doubts(self.rig).leave_spare(name, "A", keep="B", data=LARGE)


@pytest.fixture
async def site_of(start, tmp_path, monkeypatch):
    monkeypatch.setattr(reader_trials, "SIZE", 5000)
    async with AsyncExitStack() as stack:

        async def site_of(*names, tried=True, **stores):
            site = Site(await start(**stores), tmp_path, stack)
            await site.rig.set("verify.read_directly", "1kB")
            await site.start(*names or "B")
            if tried:
                await site.trial()
            return site

        yield site_of


def miscount(monkeypatch):
    monkeypatch.setattr(reader, "zlib", type("Broken", (), {"adler32": staticmethod(lambda *_: 7)}))


@pytest.mark.parametrize(
    ("dialect", "kind"), [("xrootd-5.9", "xrootd"), ("dcache", "dcache"), ("eos-tls", "eos"), ("storm", "storm")]
)
async def test_a_deletions_proof_writes_nothing_and_sends_us_no_bytes(site_of, monkeypatch, dialect, kind):
    site = await site_of(B=speaking(dialect) | {"kind": kind})
    rig, file = site.rig, await site.spare()
    sent = noting(rig, monkeypatch)
    await site.reap(file)
    assert set(rig.on_disk("f")) == {"B"} and not rig.events("B") and len(rig.files_at("B")) == 1
    assert {*sent} <= {"PROPFIND", "DELETE"}
    assert (await rig.file("f")).replicas[0].read_at > file.seen_at
    [order] = site.orders
    assert order == Order(order.nonce, order.url, plain=order.plain)  # Nothing of the size or the sum.


async def test_rot_that_a_reader_finds_keeps_the_good_copy_and_is_left_to_the_verifier(site_of):
    site = await site_of()
    rig, file = site.rig, await site.spare()
    rot(rig.on_disk("f")["B"])
    with pytest.raises(Later, match="its reader has found other bytes"):
        await site.reap(file)
    assert len((await rig.file("f")).available) == 2
    await verifier.Verifier(rig.context).probe(Doubts(rig).task("probe", "B", file), file.id)
    assert (await rig.file("f")).at(rig.store("B").id, ReplicaState.BAD) and not rig.events("B")
    assert rig.on_disk("f")["A"].read_bytes() == LARGE


async def test_a_reader_that_goes_wrong_condemns_nothing_and_stops_no_deletion(site_of, monkeypatch):
    site = await site_of()
    rig, file = site.rig, await site.spare()
    miscount(monkeypatch)
    with pytest.raises(Later):
        await site.reap(file)
    await verifier.Verifier(rig.context).probe(Doubts(rig).task("probe", "B", file), file.id)
    await site.reap(file)
    assert [one.store for one in (await rig.file("f")).available] == [rig.store("B").id]


async def test_a_reader_is_used_only_while_it_passes_its_trial(site_of, monkeypatch):
    site = await site_of(tried=False)
    rig, trials = site.rig, ReaderTrials(site.rig.context)
    await site.reap(await site.spare("untried"))
    assert not site.orders and len(rig.events("B")) == 1
    await site.trial(trials)
    assert rig.store("B").sound_readers == [site.url]
    miscount(monkeypatch)
    trials._due.clear()
    await site.trial(trials)
    assert rig.store("B").sound_readers  # Within the hour it is only asked whether it is alive.
    trials._due.clear()
    monkeypatch.setattr(reader_trials, "AGAIN_AFTER", 0)
    await site.trial(trials)
    assert "wrong sums" in rig.store("B").reader_tests[site.url]
    await site.reap(await site.spare("failed"))
    assert not site.orders and len(rig.events("B")) == len(rig.files_at("B")) == 2


async def test_an_absent_reader_gives_way_to_another_and_then_to_a_copy(site_of):
    site = await site_of()
    rig, first = site.rig, site.server
    await site.start("B")
    await site.trial()
    await site.stop(first)
    await site.reap(await site.spare())
    assert len(site.orders) == 1 and not rig.events("B")
    await site.stop(site.server)
    await site.reap(await site.spare("g"))
    assert set(rig.on_disk("f")) == set(rig.on_disk("g")) == {"B"} and len(rig.events("B")) == 1
    await site.trial()
    assert all("Check that it runs" in problem for problem in rig.store("B").reader_tests.values())


async def test_an_answer_to_another_order_proves_nothing(site_of):
    site = await site_of()
    file, find = await site.spare(), site.reader._find
    site.reader._find = lambda order: find(msgspec.structs.replace(order, nonce="an earlier one"))
    await site.reap(file)
    assert len(site.rig.events("B")) == 1


async def test_bytes_from_a_cache_prove_nothing(site_of, monkeypatch):
    site, header = await site_of(), Message.header
    file = await site.spare()
    monkeypatch.setattr(Message, "header", lambda self, name: "12" if name == "age" else header(self, name))
    await site.reap(file)
    assert len(site.orders) == len(site.rig.events("B")) == 1


async def test_a_long_reading_is_kept_alive(site_of, monkeypatch):
    site = await site_of(B={"stream_rate": 10_000})
    path = site.rig.sites["B"].plant("old/f", data := os.urandom(30_000))
    monkeypatch.setattr(reader, "PULSE", 0.05)
    monkeypatch.setattr(readers, "SILENCE", 2)
    assert path and await site.rig.context.readers.vouch(site.rig.store("B"), "old/f", Sums(30_000, zlib.adler32(data)))


@pytest.mark.parametrize("kind", ["xrootd", "dcache"])
async def test_a_sites_file_on_a_bare_mount_point_is_no_witness(site_of, kind):
    site = await site_of(B={"kind": kind})
    rig, vouch = site.rig, site.rig.context.readers.vouch
    rig.sites["B"].plant("old/f", LARGE)
    assert await vouch(rig.store("B"), "old/f", SUMS)
    (rig.sites["B"].root / rig.store("B").marker).rmdir()
    if kind == "xrootd":  # Whose doors may differ, so the reader looks at its own.
        assert await vouch(rig.store("B"), "old/f", SUMS) is None
    else:
        with pytest.raises(StorageError, match="lacks its marker"):
            await vouch(rig.store("B"), "old/f", SUMS)


async def test_a_reader_obeys_only_its_cluster_and_reads_only_its_stores(site_of, tmp_path):
    site = await site_of()
    own, other = (site.rig.store(name).url for name in "BA")

    async def status(identity, body):
        http = Http(str(site.tls.ca_file))
        if identity:
            http.tls.load_cert_chain(identity.cert_file, identity.key_file)
        try:
            body = body if isinstance(body, bytes) else msgspec.json.encode(body)
            with await http.send("POST", site.url + "/read", {}, 20, body) as reply:
                await reply.read(1000)
                return reply.status
        finally:
            await http.close()

    for stranger in None, Authority(tmp_path / "another").issue(tmp_path / "stranger"):
        with pytest.raises(HttpError):
            await status(stranger, Order("n", own + "f"))
    for url in other + "f", own + "../f", own + "%2e%2e/f", own + "f HTTP/1.1", own[:-1] + "x/f", "":
        assert await status(site.tls, Order("n", url)) == 403
    assert await status(site.tls, Order("n", own + "f", marker=other + "m")) == 403
    assert [await status(site.tls, body) for body in (b"{", b'{"nonce": "\xff"}', bytes(70_000))] == [400, 400, 413]
    assert not site.orders and await status(site.tls, Order("n", own + "f")) == 200


async def test_scrubbing_and_md5s_go_through_it(site_of, monkeypatch):
    site = await site_of()
    rig, md5s = site.rig, Md5s(site.rig.context)
    file = await rig.upload("f", "B", LARGE)
    await verifier.Verifier(rig.context).probe(Doubts(rig).task("probe", "B", file), file.id)
    assert (await rig.file("f")).replicas[0].read_at > file.seen_at and not rig.events("B")
    sent, known = noting(rig, monkeypatch), [hashlib.md5(data).digest() for data in (LARGE, b"other")]

    async def wanted(_):
        return known.pop(0)

    md5s.wanted = wanted
    assert await md5s.fault(file, *file.replicas) is None and "GET" not in sent
    assert await md5s.fault(file, *file.replicas) == OTHER_MD5 and "GET" in sent  # Only our own reading says no.
    assert [order.md5 for order in site.orders] == [False, True, True]


async def test_a_tapes_reader_must_have_passed_at_a_disk(site_of):
    site = await site_of("T", T=TAPE)
    assert "must also read a disk" in site.rig.store("T").reader_tests[site.url]
    await site.start("T", "B")
    await site.trial()
    assert site.rig.store("T").sound_readers == [site.url] and not site.rig.files_at("T")


async def test_a_store_that_moves_must_have_its_readers_tried_again(site_of):
    site = await site_of()
    await site.rig.change("B", kind="storm")
    assert not site.rig.store("B").sound_readers
    for url in "http://host:1", "https://host:1/path", "https://host:99999", "local":
        with pytest.raises(InvalidObject, match="reader"):
            await site.rig.change("B", readers=[url])


@pytest.mark.parametrize(
    ("given", "message"),
    [
        ({"CALLERS": ""}, "needs KESTREL_CALLERS"),
        ({"STORE_URLS": "LYON"}, "takes the URLs"),
        ({"LISTEN": "80"}, "port"),
    ],
)
def test_a_wrong_environment_is_explained(given, message):
    right = {"STORE_URLS": "https://a/", "CALLERS": "ca", "TLS_CERT": "cert", "TLS_KEY": "key"}
    with pytest.raises(InvalidObject, match=message):
        ReaderConfig.from_environment({f"KESTREL_{key}": value for key, value in (right | given).items()})
